// What `vm delete` says must be true, whatever becomes of its write to etcd.

#include "sim/stage.h"

namespace caravan::sim {
namespace {

using Deletion = Stage;

TEST_F(Deletion, WhoseReplyIsLostSaysThatItMayHaveBeenMade) {
  const std::string vm = make_guests(1)[0];
  const auto oracle = world.etcd.on_change;
  world.etcd.on_change = [&](const Etcd::Caller& caller) {
    oracle(caller);
    if (!world.etcd.truth().vm(vm).ok()) etcd_cuts(source) = 1;
  };
  const Status outcome = remove(source, vm);
  world.etcd.on_change = oracle;
  etcd_cuts(source) = 0;
  EXPECT_THAT(message_of(outcome), testing::HasSubstr("may have been deleted"));
  EXPECT_TRUE(world.await([&] { return !copy(vm, source).alive(); }, 1min, 100ms));
}

}  // namespace
}  // namespace caravan::sim
