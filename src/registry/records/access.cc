#include "registry/records/access.h"

#include <algorithm>

#include "registry/records/keys.h"

namespace caravan {

std::vector<std::string> names_under(const Snapshot& snapshot, const std::string& prefix) {
  std::vector<std::string> names;
  for (const auto& [key, entry] : snapshot.within(KeyRange::under(prefix))) {
    std::string name = key.substr(prefix.size(), key.find('/', prefix.size()) - prefix.size());
    if (check_name("key", name).ok()) names.push_back(std::move(name));
  }
  std::ranges::sort(names);  // As keys, "a-b/" comes before "a/".
  names.erase(std::unique(names.begin(), names.end()), names.end());
  return names;
}

Condition is_current(const Incarnation& self) {
  return Condition::equals(keys::incarnation(self.host), std::to_string(self.number));
}

Status check_current(const Incarnation& self, const Snapshot& snapshot) {
  const Snapshot::Entry* const latest = snapshot.find(keys::incarnation(self.host));
  if (latest == nullptr) return unknown_host(self.host);
  if (latest->value == std::to_string(self.number)) return ok();
  return error(
      Code::kAborted,
      "another agent has taken over host '{}', or it has been deleted (incarnation {}, not {})",
      self.host, printable(latest->value), self.number);
}

Status unknown_host(const std::string& host) {
  return error(Code::kFailedPrecondition, "etcd has no record of host '{}'", host);
}

Status unknown_migration(const std::string& id) {
  return error(Code::kNotFound, "no migration has the id '{}'; see `caravan migration list`", id);
}

Status forgotten(const std::string& host, const std::string& id) {
  return error(Code::kDataLoss, "etcd has forgotten migration {} of host {}", id, host);
}

Transaction plan_erasure(const records::Vm& recorded) {
  const std::string key = keys::vm(recorded.name());
  return {
      .conditions = {Condition::equals(key, recorded.SerializeAsString())},
      .writes = {Write::erase(key), Write::erase(keys::vm_on(recorded.host(), recorded.name()))}};
}

Status until_applied(const std::function<Result<bool>()>& attempt) {
  // Each loss is another writer's gain, so only a crowd on the same keys can use these up.
  constexpr int kMaxAttempts = 64;
  for (int i = 0; i < kMaxAttempts; ++i) {
    ASSIGN_OR_RETURN(const bool applied, attempt());
    if (applied) return ok();
  }
  return error(Code::kUnavailable,
               "other writers changed the same keys in etcd {} times in a row; try again",
               kMaxAttempts);
}

Result<bool> try_write(Store& store, const Transaction& transaction) {
  ASSIGN_OR_RETURN(const Store::Reply reply, store.transact(transaction));
  return reply.applied;
}

Result<Snapshot> read_as(Store& store, const Incarnation& self, std::vector<KeyRange> ranges) {
  ranges.push_back(KeyRange::only(keys::incarnation(self.host)));
  ASSIGN_OR_RETURN(Snapshot snapshot, store.read(ranges));
  RETURN_IF_ERROR(check_current(self, snapshot));
  return snapshot;
}

Status add_as(Store& store, const Incarnation& self, const std::vector<KeyRange>& ranges,
              const std::function<Result<Transaction>(const Snapshot&)>& plan) {
  return until_applied([&]() -> Result<bool> {
    ASSIGN_OR_RETURN(const Snapshot snapshot, read_as(store, self, ranges));
    ASSIGN_OR_RETURN(Transaction write, plan(snapshot));
    write.conditions.push_back(is_current(self));
    write.conditions.push_back(
        Condition::not_written_since(KeyRange::only(keys::removals(self.host)), snapshot.revision));
    return try_write(store, write);
  });
}

}  // namespace caravan
