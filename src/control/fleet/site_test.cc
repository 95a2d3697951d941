#include "control/fleet/site.h"

#include "proto/store.pb.h"
#include "registry/keys.h"
#include "registry/memory_store.h"
#include "registry/registry_testing.h"

namespace caravan {
namespace {

using testing::ElementsAre;
using testing::Key;

class CountingStore : public Store {
 public:
  Result<Reply> transact(const Transaction& transaction) override {
    Result<Reply> reply = inner_.transact(transaction);
    if (reply.ok()) keys_read += reply->entries.size();
    return reply;
  }
  Result<store::Page> list(const store::Query& query) override {
    Result<store::Page> page = inner_.list(query);
    if (page.ok()) keys_read += page->keys().entries_size();
    return page;
  }
  Result<LeaseId> grant_lease(std::chrono::seconds ttl) override { return inner_.grant_lease(ttl); }
  Result<bool> renew_lease(LeaseId lease) override { return inner_.renew_lease(lease); }
  Status revoke_lease(LeaseId lease) override { return inner_.revoke_lease(lease); }

  size_t keys_read = 0;

 private:
  MemoryStore inner_;
};

class Sites : public testing::Test {
 protected:
  static records::Host record(const std::string& name, const std::string& site) {
    records::Host host = host_at(name, "127.0.0.1:1");
    (*host.mutable_labels())["site"] = site;
    return host;
  }

  void join(const std::string& name, const std::string& site) {
    must(client_.registry().register_host(record(name, site)));
  }

  Fleet around_a() {
    store_->keys_read = 0;
    return must(read_neighbourhood(client_, "a"));
  }

  std::shared_ptr<CountingStore> store_ = std::make_shared<CountingStore>();
  Client client_{store_, nullptr};
};

TEST_F(Sites, ReadingOneCostsNoMoreInALargerFleet) {
  for (const char* name : {"a", "b"}) join(name, "oslo");
  around_a();
  around_a();
  const size_t alone = store_->keys_read;
  ASSERT_GT(alone, 0);
  for (int i = 0; i < 200; ++i) join(fmt::format("h{}", i), fmt::format("oslo/{}", i / 4));
  EXPECT_THAT(around_a(), ElementsAre(Key("a"), Key("b")));
  EXPECT_EQ(store_->keys_read, alone);
}

TEST_F(Sites, HaveTheHostsOfAnEarlierReleaseAndFollowAChangeOfLabel) {
  must(store_->transact(
      {.writes = {{keys::host_record("old"), record("old", "oslo").SerializeAsString()}}}));
  for (const char* name : {"a", "b"}) join(name, "oslo");
  join("c", "lima");
  EXPECT_THAT(around_a(), ElementsAre(Key("a"), Key("b"), Key("old")));
  join("b", "lima");
  join("c", "oslo");
  EXPECT_THAT(around_a(), ElementsAre(Key("a"), Key("c"), Key("old")));
}

}  // namespace
}  // namespace caravan
