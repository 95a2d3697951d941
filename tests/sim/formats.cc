#include "sim/formats.h"

#include <algorithm>

#include "registry/access.h"
#include "registry/keys.h"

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

std::optional<Word> word_in(Etcd& etcd, const Move& move, const std::string& round,
                            const Machine& speaker) {
  const auto arrivals = read<records::Arrivals>(etcd, keys::arrivals(round));
  if (&speaker != move.destination || !arrivals || !arrivals->answered()) return std::nullopt;
  Word word{&speaker, {}, {arrivals->missing().begin(), arrivals->missing().end()}};
  for (const std::string& name : arrivals->vms()) {
    if (std::ranges::count(arrivals->lost(), name) + std::ranges::count(word.refused, name) == 0)
      word.alive.push_back(name);
  }
  return word;
}

std::optional<Word> word_in(const Crossing& crossing, const Move& move) {
  if (!crossing.header.has_confirmed()) return std::nullopt;
  return Word{move.destination, names_of(crossing.header.confirmed().guests(), move)};
}

bool voids_leave(const Crossing& crossing, const std::string& round) {
  const wire::Header& header = crossing.header;
  return !crossing.forward &&
         (header.has_abort() || (header.has_declined() &&
                                 round_id(crossing.migration, header.declined().round()) == round));
}

bool is_step_of_commit(const Crossing& crossing) {
  const wire::Header& header = crossing.header;
  return header.has_leave() || header.has_declined() || header.has_confirmed() ||
         header.has_failing() || header.has_abort();
}

}  // namespace caravan::sim
