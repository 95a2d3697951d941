#include "hypervisor/disk/overlay.h"

#include <fcntl.h>
#include <unistd.h>

#include <random>

#include "base/check.h"
#include "base/testing.h"
#include "hypervisor/disk/testing.h"

// In place of the C library's, so that a test knows what is durable at each moment.
extern "C" int fdatasync(int fd) {
  return !caravan::disk::on_sync || std::function(caravan::disk::on_sync)(fd) ? 0 : -1;
}
extern "C" int fsync(int fd) { return fdatasync(fd); }

namespace caravan::disk {
namespace {

constexpr uint64_t kBytes = 8 * kChunkBytes;
constexpr uint64_t kSectorBytes = 512;

std::string path_of(const Fd& file) { return fmt::format("/proc/self/fd/{}", file.get()); }
std::string contents_of(const Fd& file) { return *read_file(path_of(file), 2 * kBytes); }

Fd file_with(const std::string& bytes) {
  Fd file = *create_memory_file("test", 0);
  CHECK(write_at(file, 0, std::as_bytes(std::span(bytes))).ok());
  return file;
}

std::string contents_of(const Overlay& disk) {
  std::string bytes(kBytes, '?');
  CHECK(disk.read(0, std::as_writable_bytes(std::span(bytes))).ok());
  return bytes;
}

Status fill(Overlay& disk, uint64_t offset, size_t length, char value) {
  const std::string bytes(length, value);
  return disk.write(offset, std::as_bytes(std::span(bytes)));
}

class OverlayTest : public testing::Test {
 protected:
  OverlayTest() { CHECK(Overlay::format(file_, kBytes).ok()); }
  ~OverlayTest() override { on_sync = nullptr; }

  Result<Overlay> open(const Fd& file) const {
    return Overlay::open(*open_file(path_of(base_), O_RDONLY), *open_file(path_of(file), O_RDWR));
  }

  const Fd base_ = file_with(std::string(kBytes, 1));
  const Fd file_ = file_with("");
};

// Each write has a higher value than the last, so a byte tells how old it is.
TEST_F(OverlayTest, APowerCutAtAnyMomentKeepsWhatWasFlushed) {
  std::mt19937 random(1);
  Overlay disk = *open(file_);
  std::string written(kBytes, 1);
  std::string flushed = written;
  std::string durable = contents_of(file_);
  const auto cut_power = [&] {
    const std::string cached = contents_of(file_);
    std::string left = durable;
    for (size_t at = 0; at < left.size(); at += kPageBytes) {
      if (random() % 2 == 0) left.replace(at, kPageBytes, cached, at, kPageBytes);
    }
    const std::string found = contents_of(*open(file_with(left)));
    for (size_t at = 0; at < kBytes; at += kSectorBytes) {
      ASSERT_GE(found[at], flushed[at]) << at;
      ASSERT_LE(found[at], written[at]) << at;
    }
  };
  on_sync = [&](int) {
    cut_power();
    durable = contents_of(file_);
    return true;
  };
  for (char value = 2; value < 120 && !HasFailure(); ++value) {
    const uint64_t offset = random() % (kBytes / kSectorBytes) * kSectorBytes;
    const size_t length = std::min((1 + random() % 24) * kSectorBytes, kBytes - offset);
    must(fill(disk, offset, length, value));
    written.replace(offset, length, length, value);
    ASSERT_TRUE(contents_of(disk) == written);
    if (random() % 3 == 0) {
      must(disk.flush());
      flushed = written;
    }
    cut_power();
  }
}

TEST_F(OverlayTest, NoFlushSucceedsAfterOneHasFailed) {
  Overlay disk = *open(file_);
  must(fill(disk, 0, kPageBytes, 2));
  on_sync = [](int) { return false; };
  EXPECT_FALSE(disk.flush().ok());
  on_sync = nullptr;
  EXPECT_FALSE(disk.flush().ok());
}

TEST_F(OverlayTest, NothingPastTheEndReachesTheBitmap) {
  Overlay disk = *open(file_);
  EXPECT_FALSE(fill(disk, kBytes - 1, 2, 2).ok());
  EXPECT_FALSE(fill(disk, UINT64_MAX, 2, 2).ok());
  std::array<std::byte, 1> byte{};
  EXPECT_FALSE(disk.read(kBytes, byte).ok());
}

TEST_F(OverlayTest, HasOneWriterAndMustFitItsBase) {
  const Overlay first = *open(file_);
  EXPECT_EQ(open(file_).status().code(), Code::kFailedPrecondition);
  EXPECT_EQ(open(file_with(std::string(kBytes, 0))).status().code(), Code::kDataLoss);
}

}  // namespace
}  // namespace caravan::disk
