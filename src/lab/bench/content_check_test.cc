#include "lab/bench/content_check.h"

#include <gmock/gmock.h>
#include <unistd.h>

namespace caravan {
namespace {

using testing::HasSubstr;

constexpr uint32_t kPages = kClientPages + 4;

// A guest that is right, with its pages in reverse order and its last on the zero frame.
class ContentCheck : public testing::Test {
 protected:
  ContentCheck() {
    for (uint32_t page = 0; page < kPages; ++page) {
      map_.push_back(FrameId{kPages - 1 - page});
      std::string bytes = map_[page] == kZeroFrame ? "" : fmt::format("page {}", page);
      if (page < kClientPages) values_[page] = bytes;
      bytes.resize(kPageBytes);
      write(page, 0, bytes);
      digests_.push_back(page < kClientPages ? 0 : hash_text(bytes));
    }
  }

  void write(uint32_t page, size_t offset, std::string_view bytes) {
    const auto at = static_cast<off_t>(raw(map_[page]) * kPageBytes + offset);
    ASSERT_EQ(::pwrite(frames_.get(), bytes.data(), bytes.size(), at), std::ssize(bytes));
  }

  std::string verdict() {
    return message_of(check_contents("a", frames_, map_, digests_, values_));
  }

  Fd frames_ = *create_memory_file("frames", kPages* kPageBytes);
  PageMap map_;
  std::vector<uint64_t> digests_;
  ClientValues values_;
};

TEST_F(ContentCheck, AcceptsAGuestLikeItsTwin) { EXPECT_EQ(verdict(), ""); }

TEST_F(ContentCheck, CatchesOneWrongBit) {
  write(17, kPageBytes - 1, "\x01");
  EXPECT_EQ(verdict(), "a differs from its twin in 1 of 20 pages, first in page 17");
}

TEST_F(ContentCheck, CatchesPagesThatChangedPlaces) {
  std::swap(map_[16], map_[19]);
  EXPECT_THAT(verdict(), HasSubstr("in 2 of 20 pages"));
}

TEST_F(ContentCheck, CatchesALostClientWrite) {
  values_[3] = "a later value";
  EXPECT_THAT(verdict(), HasSubstr("client page 3 of a"));
}

TEST_F(ContentCheck, CatchesLeftoversAfterAClientsValue) {
  write(15, 2000, "old");
  EXPECT_THAT(verdict(), HasSubstr("client page 15 of a"));
}

}  // namespace
}  // namespace caravan
