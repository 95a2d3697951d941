#include "registry/records/marks.h"

#include <absl/strings/str_split.h>

#include "base/ids.h"
#include "base/number.h"
#include "registry/calls/inventory.h"
#include "registry/records/keys.h"

namespace caravan {
namespace {

std::string uid_of(const records::Vm& vm) { return std::to_string(vm.uid()); }

// In place of a generation, under keys::overruled.
constexpr const char* kForGood = "deleted";

}  // namespace

// A record that its host has not confirmed since etcd lost data may be of a VM that has moved on,
// to a host that has yet to speak. That host gets no tombstone, so its copy is overruled.
std::vector<Write> marks_of_deletion(const records::Vm& vm, const Hearing& host, bool disputed) {
  std::vector<Write> marks = {
      {keys::tombstone(vm.host(), uid_of(vm)), fmt::format("{}\n{}", vm.name(), vm.epoch())}};
  if (host.generation != GenerationId::kNone && (!host.spoken || disputed))
    marks.push_back(overruling_of(vm, host.generation));
  return marks;
}

// Release 0.1.0 wrote a signature after the name and the epoch.
std::optional<uint64_t> tombstone_in(const Snapshot& snapshot, const records::Vm& vm) {
  const Snapshot::Entry* const entry = snapshot.find(keys::tombstone(vm.host(), uid_of(vm)));
  if (entry == nullptr) return std::nullopt;
  const std::vector<std::string> lines = absl::StrSplit(entry->value, absl::MaxSplits('\n', 2));
  return lines.size() > 1 ? parse_number<uint64_t>(lines[1]).value_or(0) : 0;
}

std::vector<KeyRange> marks_against(std::span<const records::Vm> copies) {
  std::vector<KeyRange> ranges;
  for (const records::Vm& vm : copies) {
    const std::string uid = uid_of(vm);
    for (const std::string& key : {keys::displaced(uid), keys::overruled(uid + "/" + vm.name()),
                                   keys::bequest(vm.host(), uid), keys::guessed(uid)})
      ranges.push_back(KeyRange::only(key));
  }
  return ranges;
}

Write displacement_by(const records::Vm& revived) {
  return {keys::displaced(uid_of(revived)),
          fmt::format("{} {}", revived.epoch() - 1, revived.name())};
}

// Release 0.1.0 wrote two other words in place of the name.
uint64_t displaced_up_to(const Snapshot& snapshot, const records::Vm& vm) {
  const std::vector<std::string> words =
      absl::StrSplit(snapshot.value_of(keys::displaced(uid_of(vm))), absl::MaxSplits(' ', 2));
  if (words.size() < 2 || (words.size() == 2 && words[1] != vm.name())) return 0;
  return parse_number<uint64_t>(words[0]).value_or(0);
}

bool is_displaced(const Snapshot& snapshot, const records::Vm& copy) {
  const uint64_t latest = displaced_up_to(snapshot, copy);
  return latest != 0 && latest >= copy.epoch();
}

Write overruling_of(const records::Vm& vm, GenerationId generation) {
  return {keys::overruled(uid_of(vm) + "/" + vm.name()), std::to_string(raw(generation))};
}

bool is_overruled(const Snapshot& snapshot, const records::Vm& copy, GenerationId generation,
                  bool exists) {
  const Write mark = overruling_of(copy, generation);
  return exists ? snapshot.value_of(mark.key) == mark.value : snapshot.has(mark.key);
}

Status note_deleted_for_good(Store& store, std::span<const records::Vm> vms) {
  std::vector<Transaction> parts;
  for (const records::Vm& vm : vms) {
    parts.push_back({.conditions = {Condition::absent(KeyRange::only(keys::vm(vm.name())))},
                     .writes = {{overruling_of(vm, GenerationId::kNone).key, kForGood}}});
  }
  if (parts.empty()) return ok();
  Transaction all;
  all.add_parts(std::move(parts));
  return store.transact(all).status();
}

bool is_deleted_for_good(const Snapshot& snapshot, const records::Vm& copy) {
  return snapshot.has(overruling_of(copy, GenerationId::kNone).key, kForGood);
}

Write giving_up_of(const records::Vm& vm) {
  return {keys::overruled(uid_of(vm) + "/~"), std::to_string(vm.epoch())};
}

// A copy that the VM's last move left behind is one epoch earlier.
Result<bool> was_outdated_when_given_up(Store& store, const records::Vm& copy) {
  const std::string key = giving_up_of(copy).key;
  ASSIGN_OR_RETURN(const Snapshot mark, store.read({KeyRange::only(key)}));
  return parse_number<uint64_t>(mark.value_of(key)).value_or(0) > copy.epoch() + 1;
}

Result<std::vector<records::Vm>> unrecorded_copies(Store& store,
                                                   std::span<const records::Vm> named) {
  ASSIGN_OR_RETURN(const Findings findings, read_findings(store, named));
  std::vector<records::Vm> copies;
  for (const auto& [name, by_host] : findings) {
    for (const auto& [host, finding] : by_host) {
      if (!finding.has_copy()) continue;
      const records::Vm& copy = finding.copy();
      const std::vector traces = {KeyRange::only(keys::vm(name)),
                                  KeyRange::only(keys::tombstone(host, uid_of(copy))),
                                  KeyRange::only(overruling_of(copy, GenerationId::kNone).key)};
      ASSIGN_OR_RETURN(const Snapshot known, store.read(traces));
      if (known.entries.empty()) copies.push_back(copy);
    }
  }
  return copies;
}

std::string describe_unrecorded(const records::Vm& copy) {
  return fmt::format(
      "etcd has no record of it, but {0} has a copy; see `caravan host show {0}`, and revive or "
      "discard one that is in quarantine",
      copy.host());
}

// Release 0.1.0 wrote a signature in place of the epoch.
bool is_bequeathed(const Snapshot& snapshot, const records::Vm& copy) {
  const Snapshot::Entry* const bequest = snapshot.find(keys::bequest(copy.host(), uid_of(copy)));
  return bequest != nullptr &&
         parse_number<uint64_t>(bequest->value).value_or(copy.epoch()) == copy.epoch();
}

Write guess_of(const records::Vm& record) {
  return {keys::guessed(uid_of(record)), record.SerializeAsString()};
}

bool is_guess(const Snapshot& snapshot, const records::Vm& record) {
  const Write mark = guess_of(record);
  return snapshot.value_of(mark.key) == mark.value;
}

}  // namespace caravan
