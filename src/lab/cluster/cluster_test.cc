#include "lab/cluster/cluster.h"

#include <csignal>
#include <fstream>

#include "base/process.h"
#include "base/testing.h"

namespace caravan {
namespace {

std::filesystem::path programs() { return own_program().parent_path().parent_path() / "bin"; }

TEST(Cluster, OutlivesItsStarterUntilItIsDestroyed) {
  const ScratchFolder folder;
  const ClusterOptions options{.directory = folder.path() / "cluster", .other_build = programs()};
  auto cluster = must(Cluster::start(options));
  const pid_t etcd = cluster->etcd().pid();
  must(cluster->detach());
  cluster.reset();

  EXPECT_THAT(Cluster::start(options), FailsWith(Code::kAlreadyExists, "caravan down"));
  const Client client = must(Client::connect(must(complete_settings({}, options.directory))));
  EXPECT_TRUE(client.registry().hosts().ok());

  EXPECT_TRUE(must(Cluster::destroy(options.directory)));
  EXPECT_NE(::kill(etcd, 0), 0);
  EXPECT_FALSE(must(Cluster::destroy(options.directory)));
}

TEST(Cluster, QuotesAnAgentThatFailsAndLeavesNothingBehind) {
  const ScratchFolder folder;
  std::ofstream(folder.path() / "operator.toml") << "left by a cluster that died";
  auto cluster = must(
      Cluster::start({.directory = folder.path(), .insecure = true, .other_build = programs()}));
  const Launch broken{.command_prefix = {"sh", "-c", "echo out of cheese"}};
  EXPECT_THAT(cluster->add_hosts({{"h1", 4096, broken}}), FailsWith(Code::kAborted, "cheese"));
  cluster.reset();
  EXPECT_FALSE(exists(folder.path()));
}

}  // namespace
}  // namespace caravan
