#include "control/fleet/roll_store.h"

#include <absl/strings/str_split.h>

#include <set>

#include "registry/access.h"
#include "registry/keys.h"

namespace caravan {
namespace {

constexpr const char* kRoll = "/caravan/roll/";
constexpr const char* kHead = "/caravan/roll/head";
constexpr const char* kMembers = "/caravan/roll/members";
constexpr const char* kAlive = "/caravan/roll/alive";
constexpr std::chrono::seconds kRunnerTtl = 5s;

std::string host_key(const std::string& name) { return "/caravan/roll/hosts/" + name; }

Status validate_head(const api::Roll& head, const std::string& /*key*/) {
  if (!head.hosts().empty()) return invalid("it lists hosts");
  return check_name("roll", head.id());
}

Status validate_host(const api::RollHost& host, const std::string& key) {
  if (key != host_key(host.name())) return invalid("it is the record of '{}'", host.name());
  return host.destination().empty() ? ok() : check_name("host", host.destination());
}

Result<api::Roll> head_in(const Snapshot& snapshot) {
  if (snapshot.find(kHead) == nullptr) {
    return error(Code::kNotFound, "there has been no roll; see `caravan fleet roll --help`");
  }
  ASSIGN_OR_RETURN(auto roll, decode<api::Roll>(snapshot, kHead, validate_head));
  // The hook is a script, and is kept as it was written. Its seal vouches for it.
  api::Roll written;
  written.ParseFromString(snapshot.find(kHead)->value);
  roll.mutable_options()->set_exec(written.options().exec());
  roll.set_runner_alive(snapshot.find(kAlive) != nullptr);
  return roll;
}

// In order, each once, and without any line that is not a name.
std::set<std::string> members_in(const Snapshot& snapshot) {
  const Snapshot::Entry* const members = snapshot.find(kMembers);
  if (members == nullptr) return {};
  std::set<std::string> names = absl::StrSplit(members->value, '\n');
  std::erase_if(names, [](const std::string& name) { return !check_name("host", name).ok(); });
  return names;
}

// If its record is damaged, nobody knows whether its hook has run.
api::RollHost host_in(const Snapshot& snapshot, const std::string& roll, const std::string& name) {
  api::RollHost host;
  if (snapshot.has(host_key(name))) {
    const auto stored = decode<api::RollHost>(snapshot, host_key(name), validate_host);
    if (stored.ok() && stored->roll() == roll) return *stored;
    if (!stored.ok()) {
      host.set_step(api::RollHost::INTERRUPTED);
      host.set_reason(std::string(message_of(stored.status())));
    }
  }
  host.set_name(name);
  host.set_roll(roll);
  return host;
}

Condition unchanged(const StoredRoll& stored) {
  return Condition::not_written_since(KeyRange::only(kHead), stored.revision);
}

// A cordon that is somebody else's stays in their name.
Transaction change_of_cordon(const api::Roll& roll, const api::RollHost& host) {
  const std::string key = keys::cordoned(host.name());
  const std::string ours =
      fmt::format("{}{}, for roll {}", keys::kBy, roll.started_by(), roll.id());
  Transaction change{.writes = {{key, host.cordoned() ? ours : keys::kNo}}};
  if (host.was_cordoned()) change.conditions = {Condition::equals(key, keys::kNo)};
  return change;
}

std::vector<Transaction> changes_of_hosts(const api::Roll& before, const api::Roll& after) {
  std::vector<Transaction> parts;
  for (int i = 0; i < after.hosts_size(); ++i) {
    const api::RollHost& host = after.hosts(i);
    std::string value = host.SerializeAsString();
    if (value == before.hosts(i).SerializeAsString()) continue;
    parts.push_back({.writes = {{host_key(host.name()), std::move(value)}}});
    const bool begins = host.step() == api::RollHost::DRAINING;
    if (begins || (host.cordoned() != before.hosts(i).cordoned() && !host.was_cordoned()))
      parts.back().parts.push_back(change_of_cordon(after, host));
  }
  return parts;
}

// The lease under which the key is now written, or kNone if it is another's.
Result<LeaseId> claim_alive(Store& store) {
  ASSIGN_OR_RETURN(const LeaseId lease, store.grant_lease(kRunnerTtl));
  ASSIGN_OR_RETURN(const auto after,
                   store.transact({.conditions = {Condition::absent(KeyRange::only(kAlive))},
                                   .writes = {{kAlive, "", lease}},
                                   .reads = {{KeyRange::only(kAlive)}}}));
  const Snapshot::Entry* const alive = after.find(kAlive);
  return alive != nullptr && alive->lease == lease ? lease : LeaseId::kNone;
}

}  // namespace

Result<StoredRoll> read_roll(Store& store) {
  ASSIGN_OR_RETURN(const Snapshot snapshot, store.read({KeyRange::under(kRoll)}));
  ASSIGN_OR_RETURN(api::Roll roll, head_in(snapshot));
  for (const std::string& name : members_in(snapshot)) {
    *roll.add_hosts() = host_in(snapshot, roll.id(), name);
  }
  return StoredRoll{std::move(roll), snapshot.revision};
}

Result<api::Roll> read_roll_head(Store& store) {
  ASSIGN_OR_RETURN(const Snapshot snapshot,
                   store.read({KeyRange::only(kHead), KeyRange::only(kAlive)}));
  return head_in(snapshot);
}

Result<bool> has_changed(Store& store, const StoredRoll& stored) {
  ASSIGN_OR_RETURN(const bool same, try_write(store, {.conditions = {unchanged(stored)}}));
  return !same;
}

Result<Revision> write_roll(Store& store, const StoredRoll& before, const api::Roll& after) {
  api::Roll head = after;
  head.clear_hosts();
  head.clear_runner_alive();
  Transaction write{.conditions = {unchanged(before)},
                    .writes = {{kHead, head.SerializeAsString()}}};
  if (after.id() == before.roll.id()) {
    write.add_parts(changes_of_hosts(before.roll, after));
  } else {
    std::string names;
    for (const api::RollHost& host : after.hosts()) names += host.name() + '\n';
    write.writes.push_back({kMembers, std::move(names)});
  }
  ASSIGN_OR_RETURN(const Store::Reply reply, store.transact(write));
  return reply.applied ? reply.revision : Revision::kNone;
}

Result<api::Roll> change_roll(Store& store, const std::function<Status(api::Roll&)>& change) {
  api::Roll after;
  RETURN_IF_ERROR(until_applied([&]() -> Result<bool> {
    ASSIGN_OR_RETURN(const StoredRoll before, read_roll(store));
    after = before.roll;
    RETURN_IF_ERROR(change(after));
    ASSIGN_OR_RETURN(const Revision written, write_roll(store, before, after));
    return written != Revision::kNone;
  }));
  return after;
}

Result<std::unique_ptr<RunnerLease>> RunnerLease::acquire(Store& store) {
  ASSIGN_OR_RETURN(const LeaseId lease, claim_alive(store));
  return lease == LeaseId::kNone ? nullptr : std::make_unique<RunnerLease>(store, lease);
}

RunnerLease::RunnerLease(Store& store, LeaseId lease)
    : renewer_([this, &store, lease]() mutable {
        while (ending_.wait(1s)) {
          if (lease != LeaseId::kNone && store.renew_lease(lease).value_or(true)) continue;
          lease = claim_alive(store).value_or(LeaseId::kNone);
        }
        if (lease != LeaseId::kNone) store.revoke_lease(lease).IgnoreError();
      }) {}

RunnerLease::~RunnerLease() { ending_.close(); }

}  // namespace caravan
