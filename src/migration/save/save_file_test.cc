#include "migration/save/save_file.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "base/random.h"
#include "migration/save/save_codec.h"

namespace caravan {
namespace {

using Kind = MapRun::Kind;

class FileInMemory final : public SaveFolder::File {
 public:
  explicit FileInMemory(std::vector<std::byte>& bytes) : bytes_(bytes) {}

  Status write(uint64_t offset, std::span<const std::byte> bytes) override {
    bytes_.resize(std::max<uint64_t>(bytes_.size(), offset + bytes.size()));
    std::ranges::copy(bytes, &bytes_[offset]);
    return ok();
  }
  Status read(uint64_t offset, std::span<std::byte> bytes) override {
    std::ranges::copy(std::span(bytes_).subspan(offset, bytes.size()), bytes.begin());
    return ok();
  }
  Status truncate(uint64_t bytes) override { return bytes_.resize(bytes), ok(); }
  Status sync() override { return ok(); }
  uint64_t identity() const override { return 0; }

 private:
  std::vector<std::byte>& bytes_;
};

TEST(SaveFile, APackedBlockComesBackTheSameOrIsCalledDamaged) {
  constexpr uint64_t kSeed = 7;
  std::vector<std::byte> disk;
  SaveFile file(std::make_unique<FileInMemory>(disk));
  SaveFile::Buffers out;
  Payload& pages = out.message.payload;
  pages.resize(4 * kPageBytes);
  std::ranges::fill(pages.bytes(), std::byte{1});
  fill_with_noise(pages.pages(2, 1), kSeed);
  saved::Block block;
  ASSERT_EQ(file.append(out, SaveFile::hash_pages(pages, kSeed), /*pack=*/true, block), ok());
  EXPECT_LT(block.payload().bytes(), 2 * kPageBytes);

  const auto outcome = [&] {
    SaveFile::Buffers in;
    const Status read = file.read(block, kSeed, in);
    EXPECT_TRUE(!read.ok() || std::ranges::equal(in.message.payload.bytes(), pages.bytes()));
    return read.code();
  };
  EXPECT_EQ(outcome(), Code::kOk);
  for (std::byte& byte : std::span(disk).subspan(block.payload().offset())) {
    byte ^= std::byte{4};
    const Code code = outcome();  // A few bits of zstd's frame mean nothing.
    EXPECT_TRUE(code == Code::kDataLoss || code == Code::kOk);
    byte ^= std::byte{4};
  }
}

TEST(SaveCodec, ATableIsStoredAsItAlwaysWas) {
  const std::vector<MapRun> runs = {{Kind::kShares, 0, 3, 100},
                                    {Kind::kPrivate, 3, 2, 0},
                                    {Kind::kShares, 5, 1, 105},
                                    {Kind::kZero, 6, 40, 0},
                                    {Kind::kShares, 46, 2, 7}};
  saved::Image image;
  encode_table(runs, image);
  EXPECT_TRUE(std::ranges::equal(image.codes(), std::vector<uint64_t>{15, 8, 6, 161, 11}));
  EXPECT_TRUE(std::ranges::equal(image.jumps(), std::vector{100, -139}));

  const std::vector<MapRun> decoded = decode_table(image, 48, 106).value();
  const auto fields = [](const MapRun& run) {
    return std::tuple(run.kind, run.first_page, run.pages, run.first_share);
  };
  EXPECT_TRUE(std::ranges::equal(decoded, runs, {}, fields, fields));
  EXPECT_FALSE(decode_table(image, 47, 106).ok());
  EXPECT_FALSE(decode_table(image, 49, 106).ok());
  EXPECT_FALSE(decode_table(image, 48, 105).ok());
}

}  // namespace
}  // namespace caravan
