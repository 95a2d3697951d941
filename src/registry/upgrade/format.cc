#include "registry/upgrade/format.h"

#include "registry/records/keys.h"
#include "registry/records/validation.h"

namespace caravan {
namespace {

constexpr const char* kKey = "/caravan-format";
constexpr const char* kFormat = "2";
constexpr const char* kUpgraded = "/caravan-upgraded";
constexpr const char* kDropped = "/caravan-dropped";  // Followed by a key.

class UntilMarked final : public Store {
 public:
  explicit UntilMarked(Store& store) : store_(store) {}

  Result<Reply> transact(const Transaction& transaction) override {
    if (transaction.writes.empty()) return store_.transact(transaction);
    Transaction guarded = transaction;
    guarded.conditions.push_back(Condition::absent(KeyRange::only(kKey)));
    for (const Write& write : transaction.writes) {
      if (!write.value) guarded.writes.push_back({kDropped + write.key, ""});
    }
    return store_.transact(guarded);
  }
  Result<LeaseId> grant_lease(std::chrono::seconds ttl) override { return store_.grant_lease(ttl); }
  Result<bool> renew_lease(LeaseId lease) override { return store_.renew_lease(lease); }
  Status revoke_lease(LeaseId lease) override { return store_.revoke_lease(lease); }

 private:
  Store& store_;
};

Result<bool> has_format(Store& store) {
  ASSIGN_OR_RETURN(const Snapshot found, store.glance({KeyRange::only(kKey)}));
  if (!found.has(kKey) || found.has(kKey, kFormat)) return found.has(kKey);
  return error(Code::kUnimplemented,
               "etcd's data is in format {}, of a later release; upgrade this member",
               printable(found.value_of(kKey)));
}

}  // namespace

Status check_format(Store& store) {
  ASSIGN_OR_RETURN(const bool marked, has_format(store));
  if (marked) return ok();
  ASSIGN_OR_RETURN(const Store::Reply reply,
                   store.transact({.conditions = {Condition::absent(KeyRange::under(keys::all()))},
                                   .writes = {{kKey, kFormat}},
                                   .reads = {{KeyRange::only(kKey)}}}));
  return reply.has(kKey, kFormat) ? ok() : awaits_upgrade();
}

Result<Upgrade> upgrade_format(Store& store, const std::function<Status(Store&)>& check) {
  ASSIGN_OR_RETURN(const bool marked, has_format(store));
  if (!marked) {
    UntilMarked guarded(store);
    RETURN_IF_ERROR(check(guarded));
    RETURN_IF_ERROR(guarded.transact({.writes = {{kKey, kFormat}, {kUpgraded, ""}}}).status());
  }
  ASSIGN_OR_RETURN(const Snapshot notes,
                   store.read({KeyRange::under(kDropped), KeyRange::only(kUpgraded)}));
  if (!notes.has(kUpgraded)) {
    return error(Code::kFailedPrecondition,
                 "these members began with empty folders, and have no data of release 0.1.0; stop "
                 "them all, and give each the `data_dir` that its etcd had");
  }
  Upgrade upgrade{.needed = !marked};
  for (const auto& [key, note] : notes.within(KeyRange::under(kDropped)))
    upgrade.dropped.push_back(printable(key.substr(std::string_view(kDropped).size())));
  return upgrade;
}

Status awaits_upgrade() {
  return error(Code::kUnimplemented,
               "etcd's data is that of Caravan 0.1.0; once every member runs under `caravan etcd "
               "serve`, an operator must run `caravan etcd upgrade`");
}

}  // namespace caravan
