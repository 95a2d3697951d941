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

void make_files(const std::filesystem::path& folder, std::initializer_list<const char*> files) {
  for (const char* const file : files) {
    create_directories((folder / file).parent_path());
    std::ofstream(folder / file) << "0";
  }
}

TEST(Cluster, LeavesAFolderAloneThatItDidNotMake) {
  const ScratchFolder folder;
  make_files(folder.path(), {"certs/ca.key", "operator.toml", "etcd/log", "etcd/pid"});
  EXPECT_THAT(Cluster::start({.directory = folder.path(), .other_build = programs()}),
              FailsWith(Code::kInvalidArgument, "no local cluster has made"));
  EXPECT_FALSE(must(Cluster::destroy(folder.path())));
  EXPECT_TRUE(exists(folder.path() / "certs/ca.key"));
}

TEST(Cluster, OneOfTheFirstReleaseGoesButNotWhatWasPutBesideIt) {
  const ScratchFolder folder;
  make_files(folder.path(), {"certs/ca.key", "operator.toml", "etcd/log", "etcd/pid", "host-h1/log",
                             "host-h1/pid", "host-notes.txt"});
  EXPECT_TRUE(must(Cluster::destroy(folder.path())));
  const std::vector<std::filesystem::path> left(std::filesystem::directory_iterator(folder.path()),
                                                {});
  EXPECT_EQ(left, std::vector{folder.path() / "host-notes.txt"});
}

TEST(Cluster, TakesThePlaceOfOneThatHasDied) {
  const ScratchFolder folder;
  make_files(folder.path(), {"made-by-caravan", "certs/ca.key", "operator.toml", "notes.txt"});
  must(Cluster::start({.directory = folder.path(), .other_build = programs()})).reset();
  EXPECT_FALSE(exists(folder.path() / "operator.toml"));
  EXPECT_TRUE(exists(folder.path() / "notes.txt"));
}

TEST(Cluster, QuotesAnAgentThatFailsAndLeavesNothingBehind) {
  const ScratchFolder folder;
  auto cluster = must(
      Cluster::start({.directory = folder.path(), .insecure = true, .other_build = programs()}));
  const Launch broken{.command_prefix = {"sh", "-c", "echo out of cheese"}};
  EXPECT_THAT(cluster->add_hosts({{"h1", 4096, broken}}), FailsWith(Code::kAborted, "cheese"));
  cluster.reset();
  EXPECT_FALSE(exists(folder.path()));
}

}  // namespace
}  // namespace caravan
