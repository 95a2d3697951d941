#include "hypervisor/disk/base.h"

#include <fstream>

#include "base/testing.h"

namespace caravan::disk {
namespace {

namespace fs = std::filesystem;

Chunk chunk(uint64_t number, char value) {
  return {number * kChunkBytes, std::string(kChunkBytes, value)};
}

ChunkSource source_of(std::vector<Chunk> chunks) {
  return [chunks, next = size_t{0}]() mutable {
    return next < chunks.size() ? chunks[next++] : Chunk{};
  };
}

class BasesTest : public testing::Test {
 protected:
  void sweep(const std::set<std::string>& wanted = {}) {
    bases_.keep_only([&] { return wanted; });
  }

  const ScratchFolder scratch_;
  const fs::path& root_ = scratch_.path();
  Bases bases_{root_ / "disks"};
  const std::vector<Chunk> chunks_ = {chunk(0, 'a'), chunk(9000, 'b')};
  const Base base_{*digest_of(kGiB, source_of(chunks_)), kGiB};
};

TEST_F(BasesTest, TakesOnlyTheBytesThatHaveTheDigest) {
  for (const Chunk& second :
       {chunk(9000, 'c'), chunk(9001, 'b'), chunk(0, 'b'), chunk(1 << 20, 'b'), Chunk{}})
    EXPECT_EQ(bases_.receive(base_, source_of({chunks_[0], second})).code(), Code::kDataLoss);
  EXPECT_EQ(bases_.receive({"../name", kGiB}, source_of({})).code(), Code::kInvalidArgument);
  EXPECT_TRUE(fs::is_empty(root_ / "disks"));

  must(bases_.receive(base_, source_of(chunks_)));
  must(bases_.check(base_, ok));
  const fs::path file = root_ / "disks" / base_.digest;
  fs::permissions(file, fs::perms::owner_all);
  std::fstream(file).seekp(kMiB) << 'x';
  EXPECT_EQ(bases_.check(base_, ok).code(), Code::kDataLoss);
}

TEST_F(BasesTest, KeepsWhatIsHeldWantedOrUsed) {
  Bases::Hold hold = bases_.hold(base_.digest);
  must(bases_.receive(base_, [&, next = source_of(chunks_)] {
    sweep();
    return next();
  }));
  bases_.keep_only([&] {
    hold.reset();  // Its template has been written, too late for this answer.
    return std::set<std::string>();
  });
  sweep({base_.digest});
  Bases(root_ / "disks").keep_only([] { return std::set<std::string>(); });
  must(bases_.link(base_.digest, root_ / "vm"));
  sweep();
  EXPECT_TRUE(bases_.has(base_));
  fs::remove(root_ / "vm");
  sweep();
  EXPECT_FALSE(bases_.has(base_));
}

}  // namespace
}  // namespace caravan::disk
