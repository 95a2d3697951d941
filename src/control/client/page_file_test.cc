#include "control/client/page_file.h"

#include <algorithm>
#include <fstream>

#include "base/testing.h"

namespace caravan {
namespace {

std::string template_from(const std::string& file_bytes, const TemplateSpec& spec) {
  const ScratchFolder folder;
  std::ofstream(folder.path() / "image") << file_bytes;
  const PageFile file = must(PageFile::open(folder.path() / "image"));
  const AgentClient::PageSource source = file.source_for(spec);
  std::string bytes;
  for (std::string piece = must(source()); !piece.empty(); piece = must(source())) bytes += piece;
  return bytes;
}

TEST(PageFile, PadsItsLastPageAndStartsOver) {
  const std::string first(kPageBytes, 'a');
  const std::string second = "b" + std::string(kPageBytes - 1, '\0');
  EXPECT_EQ(template_from(first + "b", {.pages = 3}), first + second + first);
}

TEST(PageFile, ZeroesTheShareAskedFor) {
  const std::string bytes =
      template_from(std::string(300 * kPageBytes, 'a'), {.pages = 1000, .zero_fraction = 0.25});
  EXPECT_EQ(bytes.size(), 1000 * kPageBytes);
  EXPECT_EQ(std::ranges::count(bytes, '\0'), 250 * kPageBytes);
}

TEST(PageFile, RefusesWhatHasNoPages) {
  const ScratchFolder folder;
  std::ofstream(folder.path() / "image").close();
  EXPECT_THAT(PageFile::open(folder.path() / "image"), FailsWith(Code::kInvalidArgument, "empty"));
  EXPECT_THAT(PageFile::open(folder.path()), FailsWith(Code::kInvalidArgument, "regular file"));
}

}  // namespace
}  // namespace caravan
