#include "member/folder.h"

#include <unistd.h>

#include "base/testing.h"

namespace caravan::member {
namespace {

TEST(MembersFolder, OpensThoughRootHasLeftItsScratchFilesThere) {
  if (::geteuid() != 0) GTEST_SKIP() << "it needs two users";
  constexpr uid_t kNobody = 65534;
  const ScratchFolder data;
  ASSERT_EQ(::chown(data.path().c_str(), kNobody, kNobody), 0);
  must(make_folder(must(Folder::open(data.path())).run() / Folder::kScratchName / "member"));
  ASSERT_EQ(::seteuid(kNobody), 0);
  const Status opened = Folder::open(data.path()).status();
  ASSERT_EQ(::seteuid(0), 0);
  EXPECT_TRUE(opened.ok()) << opened;
}

}  // namespace
}  // namespace caravan::member
