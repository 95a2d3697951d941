#include "sim/formats.h"

#include "registry/records/access.h"
#include "registry/records/keys.h"
#include "sim/machine.h"

namespace caravan::sim {
namespace {

template <typename Record>
std::optional<Record> read(Etcd& etcd, const std::string& key) {
  const Snapshot snapshot = etcd.read(key);
  if (snapshot.entries.empty()) return std::nullopt;
  return decode<Record>(snapshot, key).value();
}

Names names_of(const auto& guests, const Move& move) {
  Names names;
  for (const uint32_t guest : guests) names.push_back(move.members.at(guest).life->spec.name);
  return names;
}

}  // namespace

std::map<std::string, std::string> leaves_in(Etcd& etcd, const Move& move) {
  std::map<std::string, std::string> rounds;
  if (!etcd.read(keys::leave(move.id)).entries.empty()) {
    for (const Move::Member& member : move.members) rounds[member.life->spec.name] = move.id;
  }
  for (uint32_t number = 1;; ++number) {
    const std::string round = round_id(move.id, number);
    const auto record = read<records::Migration>(etcd, keys::migration_record(round));
    if (!record) return rounds;
    for (const records::Vm& vm : record->vms()) rounds[vm.name()] = round;
  }
}

uint32_t retractions_in(Etcd& etcd, const std::string& round) {
  uint32_t count = 0;
  while (etcd.read(keys::retracted(round, count)).has(keys::retracted(round, count))) ++count;
  return count;
}

std::optional<Outcome> outcome_in(Etcd& etcd, const std::string& round) {
  const Snapshot snapshot = etcd.read(keys::outcome(round));
  if (snapshot.entries.empty()) return std::nullopt;
  return snapshot.has(keys::outcome(round), keys::kCommit) ? Outcome::kCommit : Outcome::kAbort;
}

std::optional<Names> list_in(Etcd& etcd, const std::string& round) {
  const auto arrivals = read<records::Arrivals>(etcd, keys::arrivals(round));
  if (!arrivals) return std::nullopt;
  return Names(arrivals->vms().begin(), arrivals->vms().end());
}

bool is_reclaimed_in(Etcd& etcd, const std::string& round, const std::string& guest) {
  const std::string key = keys::reclaimed(round, guest);
  return etcd.read(key).has(key);
}

std::optional<Word> word_in(Etcd& etcd, const std::string& round, const Machine& speaker) {
  const auto word = read<records::Word>(etcd, keys::word(round, speaker.name()));
  if (!word) return std::nullopt;
  return Word{&speaker,
              {word->alive().begin(), word->alive().end()},
              {word->refused().begin(), word->refused().end()}};
}

std::optional<Word> word_in(const Crossing& crossing, const Move& move) {
  if (!crossing.header.has_word()) return std::nullopt;
  const wire::Word& word = crossing.header.word();
  return Word{crossing.forward ? move.source : move.destination, names_of(word.alive(), move)};
}

bool voids_leave(const Crossing& crossing, const Move::Member& member) {
  const wire::Header& header = crossing.header;
  return !crossing.forward &&
         (header.has_abort() ||
          (header.has_declined() &&
           round_id(crossing.migration, header.declined().round()) == member.round &&
           header.declined().attempt() == member.attempt));
}

bool is_step_of_commit(const Crossing& crossing) {
  const wire::Header& header = crossing.header;
  return header.has_leave() || header.has_declined() || header.has_word() || header.has_failing() ||
         header.has_abort();
}

}  // namespace caravan::sim
