#include "control/client/sightings.h"

#include "registry/records/keys.h"
#include "registry/registry_testing.h"

namespace caravan {
namespace {

TEST(Sightings, PromiseNoNameToANamesakeWhoseHostDoesNotAnswer) {
  const Client client(std::make_shared<MemoryStore>(), nullptr);
  const Incarnation a = must(client.registry().register_host(host_at("a", "127.0.0.1:1")));
  const Incarnation b = must(client.registry().register_host(host_at("b", "127.0.0.1:1")));
  const std::vector<records::Vm> recorded = group_on(a, 1);
  must(client.registry().add_vms(a, recorded));
  records::Finding lacks;
  *lacks.mutable_record() = recorded[0];
  lacks.set_word(records::Finding::LACKS);
  records::Finding has;
  *has.mutable_copy() = group_on(b, 1, "vm", 99)[0];
  must(client.store().transact({.writes = {{keys::finding("vm0", "a"), lacks.SerializeAsString()},
                                           {keys::finding("vm0", "b"), has.SerializeAsString()}}}));
  ASSERT_TRUE(must(client.registry().is_alive("b")));

  const api::Vm seen = must(look_for(client, recorded)).at(0).vm;
  EXPECT_EQ(seen.state(), api::Vm::UNKNOWN);
  EXPECT_THAT(seen.note(), testing::HasSubstr("may pass"));
}

}  // namespace
}  // namespace caravan
