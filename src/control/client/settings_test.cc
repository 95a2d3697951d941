#include "control/client/settings.h"

#include <sys/fsuid.h>
#include <unistd.h>

#include <fstream>

#include "base/testing.h"

namespace caravan {
namespace {

TEST(Settings, DefaultToTheLocalCluster) {
  const ScratchFolder folder;
  EXPECT_THAT(complete_settings({}, folder.path()),
              FailsWith(Code::kInvalidArgument, "caravan up"));
  must(save_settings({"https://local", "/local/certs"}, folder.path()));
  EXPECT_EQ(must(complete_settings({}, folder.path())).certs, "/local/certs");

  const Settings own_certs = must(complete_settings({.certs = "/mine"}, folder.path()));
  EXPECT_EQ(own_certs.etcd_urls, "https://local");
  EXPECT_EQ(own_certs.certs, "/mine");
}

TEST(Settings, ComeFromTheOperatorsFileOnlyWithoutALocalCluster) {
  const ScratchFolder folder;
  const auto file = folder.path() / "operator.toml";
  std::ofstream(file) << "etcd = 'https://fleet'\ncerts = 'mine'\n";
  const Settings fleet = must(complete_settings({}, folder.path(), file));
  EXPECT_EQ(fleet.etcd_urls, "https://fleet");
  EXPECT_EQ(fleet.certs, folder.path() / "mine");

  std::ofstream(file, std::ios::app) << "cert = 'mine'\n";
  EXPECT_THAT(complete_settings({}, folder.path(), file),
              FailsWith(Code::kInvalidArgument, "line 3: 'cert' is not a key"));
}

TEST(Settings, AreNotGuessedIfThereIsBothALocalClusterAndAFleet) {
  const ScratchFolder folder;
  const auto file = folder.path() / "fleet.toml";
  must(save_settings({"https://local", "/local/certs"}, folder.path()));
  std::ofstream(file) << "#etcd = 'as the package leaves it'\n";
  EXPECT_EQ(must(complete_settings({}, folder.path(), file)).etcd_urls, "https://local");

  std::ofstream(file) << "etcd = 'https://fleet'\ncerts = 'mine'\n";
  for (const Settings& unnamed : {Settings(), Settings{.certs = "/mine"}}) {
    EXPECT_THAT(complete_settings(unnamed, folder.path(), file),
                FailsWith(Code::kInvalidArgument, "caravan down"));
  }
  must(complete_settings({"https://fleet", "/mine"}, folder.path(), file));
}

TEST(Settings, AnOperatorsFileThatCannotBeReadIsNotPassedOver) {
  const ScratchFolder folder;
  must(save_settings({"https://local", "/local/certs"}, folder.path()));
  std::filesystem::create_symlink("nowhere", folder.path() / "dangling");
  std::filesystem::create_symlink("loop", folder.path() / "loop");  // Not even root can look there.
  for (const char* const file : {"dangling", "dangling/operator.toml", "loop/a/operator.toml"})
    EXPECT_FALSE(complete_settings({}, folder.path(), folder.path() / file).ok()) << file;
}

TEST(Settings, AClosedFolderIsPassedOverOnlyIfItIsAnotherUsers) {
  if (::geteuid() != 0) GTEST_SKIP() << "it needs two users";
  constexpr uid_t kNobody = 65534;
  using std::filesystem::perms;
  const ScratchFolder home;
  const auto closed = home.path() / ".config";
  must(save_settings({"https://local", "/local/certs"}, home.path()));
  std::filesystem::create_directories(closed / "caravan");
  permissions(home.path(), perms::all);
  permissions(home.path() / "operator.toml", perms::all);
  permissions(closed, perms::owner_read);
  const auto look = [&](uid_t owner_of_home, uid_t owner_of_closed) {
    EXPECT_EQ(::chown(home.path().c_str(), owner_of_home, 0), 0);
    EXPECT_EQ(::chown(closed.c_str(), owner_of_closed, 0), 0);
    EXPECT_EQ(::seteuid(kNobody), 0);
    Status found = complete_settings({}, home.path(), closed / "caravan/operator.toml").status();
    EXPECT_EQ(::seteuid(0), 0);
    return found;
  };
  EXPECT_EQ(look(0, 0), ok());
  EXPECT_THAT(look(kNobody, 0), FailsWith(Code::kInvalidArgument, "caravan/operator.toml"));
  EXPECT_THAT(look(0, kNobody), FailsWith(Code::kInvalidArgument, "caravan/operator.toml"));

  ::setfsuid(kNobody - 1);  // As NFS treats root, who owns the folder that all homes are in.
  const auto as_root = complete_settings({}, home.path(), closed / "caravan/operator.toml");
  ::setfsuid(0);
  EXPECT_EQ(as_root.status(), ok());
}

TEST(Settings, NeverFallBackToPlainText) {
  const ScratchFolder folder;
  must(save_settings({.etcd_urls = "http://local", .insecure = true}, folder.path()));
  EXPECT_THAT(complete_settings({"http://other"}, folder.path()),
              FailsWith(Code::kInvalidArgument, "--insecure"));
  EXPECT_FALSE(must(complete_settings({.certs = "/mine"}, folder.path())).insecure);
}

}  // namespace
}  // namespace caravan
