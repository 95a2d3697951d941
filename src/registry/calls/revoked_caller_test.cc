#include "registry/calls/server.h"
#include "registry/records/keys.h"
#include "registry/store/etcd_store.h"
#include "registry/store/memory_store.h"
#include "security/testing.h"

namespace caravan {
namespace {

// Has `list` published just before a write to its key lands.
class OvertakingStore final : public Store {
 public:
  explicit OvertakingStore(std::string list) : list_(std::move(list)) {}

  Result<Reply> transact(const Transaction& transaction) override {
    const MutexLock lock(mutex_);
    if (std::ranges::count(transaction.writes, keys::revocations(), &Write::key) > 0)
      must(inner_.transact({.writes = {{keys::revocations(), list_}}}));
    return inner_.transact(transaction);
  }
  Result<LeaseId> grant_lease(std::chrono::seconds) override { return absl::UnavailableError(""); }
  Result<bool> renew_lease(LeaseId) override { return false; }
  Status revoke_lease(LeaseId) override { return ok(); }

 private:
  const std::string list_;
  Mutex mutex_;
  MemoryStore inner_ GUARDED_BY(mutex_);
};

TEST(RevokedCaller, CannotEraseTheListByACallThatWasUnderWay) {
  const TestAuthority authority;
  const Security member = authority.of_member();
  const Security thief = authority.of_operator();
  const auto store = std::make_shared<OvertakingStore>(authority.revoke(thief));
  std::filesystem::remove(revocations_file(authority.path()));  // The member would read it.
  RegistryServer server(store, member);
  must(server.listen(must(Endpoint::parse("127.0.0.1:0"))));

  const auto registry = must(connect_to_etcd("https://" + server.address().to_string(), thief));
  registry->transact({.writes = {Write::erase(keys::revocations())}}).IgnoreError();
  EXPECT_THAT(registry->read({KeyRange::only(keys::revocations())}),
              FailsWith(Code::kPermissionDenied, "revoked"));
}

}  // namespace
}  // namespace caravan
