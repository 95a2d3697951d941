#include "lab/bench/sharing_check.h"

#include <gmock/gmock.h>

namespace caravan {
namespace {

using testing::AllOf;
using testing::HasSubstr;

struct Page {
  uint32_t before;
  uint32_t after;
  bool written = false;
};
constexpr bool kWritten = true;

PageHistory image(std::string name, std::initializer_list<Page> pages) {
  PageHistory history{std::move(name)};
  for (const Page& page : pages) {
    history.before.push_back(FrameId{page.before});
    history.after.push_back(FrameId{page.after});
    history.written.push_back(page.written);
  }
  return history;
}

PageHistory guest(std::string name, std::initializer_list<Page> pages) {
  PageHistory history = image(std::move(name), pages);
  history.may_be_about_to_write = true;
  return history;
}

std::string verdict(const std::vector<PageHistory>& histories) {
  const Result<uint64_t> frames = check_sharing(histories);
  return frames.ok() ? fmt::format("{} frames", *frames) : message_of(frames.status());
}

TEST(SharingCheck, AcceptsTheSameStructureUnderOtherNumbers) {
  EXPECT_EQ(verdict({guest("a", {{1, 9}, {2, 8}, {0, 0}, {1, 9}}),
                     guest("b", {{1, 9}, {2, 7, kWritten}, {0, 6, kWritten}, {3, 5}})}),
            "5 frames");
}

TEST(SharingCheck, CatchesPagesThatWereApart) {
  EXPECT_THAT(verdict({guest("a", {{1, 9}}), guest("b", {{3, 8}, {2, 9}})}),
              AllOf(HasSubstr("false share"), HasSubstr("page 0 of a and page 1 of b")));
}

TEST(SharingCheck, CatchesAWrittenPageThatStillShares) {
  EXPECT_THAT(verdict({guest("a", {{1, 9, kWritten}}), guest("b", {{1, 9}})}),
              HasSubstr("false share"));
  EXPECT_THAT(verdict({guest("a", {{1, 9}}), guest("b", {{1, 9, kWritten}})}),
              HasSubstr("false share"));
}

TEST(SharingCheck, KnowsTheZeroFrame) {
  EXPECT_THAT(verdict({guest("a", {{1, 0}})}), HasSubstr("false share"));
  EXPECT_THAT(verdict({guest("a", {{0, 0, kWritten}})}), HasSubstr("false share"));
  EXPECT_THAT(verdict({guest("a", {{0, 9}}), guest("b", {{0, 9}})}), HasSubstr("lost share"));
}

TEST(SharingCheck, CatchesAFrameThatArrivedTwice) {
  EXPECT_THAT(verdict({guest("a", {{1, 9}}), guest("b", {{1, 9}}), guest("c", {{1, 8}}),
                       guest("d", {{1, 8}})}),
              AllOf(HasSubstr("lost share"), HasSubstr("page 0 of a and page 0 of c")));
}

TEST(SharingCheck, ExcusesOnePageOfAGuestAndNoMore) {
  const PageHistory kept = guest("kept", {{1, 9}, {1, 9}, {2, 8}, {2, 8}});
  EXPECT_EQ(verdict({guest("a", {{1, 7}, {2, 8}}), kept}), "3 frames");
  EXPECT_THAT(verdict({guest("a", {{1, 7}, {2, 6}}), kept}), HasSubstr("lost share"));
  EXPECT_THAT(verdict({guest("a", {{1, 7}, {0, 6}}), kept}), HasSubstr("lost share"));
}

TEST(SharingCheck, EitherOfTwoSharersMayBeTheOneThatLeft) {
  const PageHistory a = guest("a", {{1, 9}, {2, 8}, {3, 7}});
  EXPECT_EQ(verdict({a, guest("b", {{1, 6}, {2, 5}, {3, 7}})}), "5 frames");
  EXPECT_THAT(verdict({a, guest("b", {{1, 6}, {2, 5}, {3, 4}})}), HasSubstr("lost share"));
}

TEST(SharingCheck, CatchesATemplateThatWasCopiedAndNotLinked) {
  const PageHistory held = image("template", {{1, 9}, {2, 8}});
  EXPECT_EQ(verdict({guest("a", {{1, 9}, {2, 8}}), held}), "2 frames");
  EXPECT_THAT(verdict({guest("a", {{1, 7}, {2, 6}}), held}), HasSubstr("lost share"));
  EXPECT_THAT(verdict({guest("a", {{1, 7}}), guest("b", {{1, 7}}), held}), HasSubstr("lost share"));
}

}  // namespace
}  // namespace caravan
