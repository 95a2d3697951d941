#include "control/placement/site.h"

#include "registry/records/keys.h"
#include "registry/registry_testing.h"
#include "registry/store/memory_store.h"

namespace caravan {
namespace {

using testing::ElementsAre;
using testing::Key;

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

  Fleet around_a() { return must(read_neighbourhood(client_, "a")); }

  std::shared_ptr<MemoryStore> store_ = std::make_shared<MemoryStore>();
  Client client_{store_, nullptr};
};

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
