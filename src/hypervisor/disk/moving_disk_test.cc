#include "hypervisor/disk/moving_disk.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <map>
#include <random>

#include "base/check.h"
#include "base/testing.h"
#include "hypervisor/disk/testing.h"

namespace caravan::disk {
namespace {

namespace fs = std::filesystem;

constexpr uint32_t kBlocks = 64;
constexpr uint64_t kBytes = kBlocks * kPageBytes;
constexpr uint64_t kMark = 0x1234'5678'9abc'def1;

std::span<const std::byte> bytes_of(const std::string& text) {
  return std::as_bytes(std::span(text));
}

// A VM's folder, and what its processes share until they lose power.
class Machine {
 public:
  using Files = std::map<std::string, std::string>;

  explicit Machine(Files files = {}) {
    files[kBaseFile] = std::string(kBytes, 'b');
    for (const auto& [name, contents] : files)
      CHECK(write_at(*open_file(folder / name, O_WRONLY | O_CREAT), 0, bytes_of(contents)).ok());
    CHECK(Overlay::format(*open_file(folder / kOverlayFile, O_RDWR | O_CREAT), kBytes).ok());
  }
  ~Machine() { fs::remove_all(folder); }

  MovingDisk open() { return *MovingDisk::open(folder, kBlocks, kMark, state, BlockSet(words_)); }

  std::string contents() {
    std::string bytes(kBytes, '?');
    CHECK(open().overlay().read(0, std::as_writable_bytes(std::span(bytes))).ok());
    return bytes;
  }

  const fs::path folder = *make_unique_folder(testing::TempDir(), "disk-");
  MovingDisk::State state{};

 private:
  std::array<BlockSet::Word, BlockSet::words_for(kBlocks)> words_{};
};

TEST(MovingDisk, PagesTellWrittenZerosFromBlocksOfTheBase) {
  Machine from;
  Machine to;
  const std::string written = std::string(kPageBytes, 0) + std::string(kPageBytes, 'w');
  must(from.open().overlay().write(kPageBytes, bytes_of(written)));
  must(to.open().overlay().write(0, bytes_of("undone")));

  const std::array<uint32_t, 4> blocks = {0, 1, 2, 3};
  std::vector<std::byte> pages(blocks.size() * kPageBytes);
  must(from.open().read_pages(blocks, pages));
  EXPECT_THAT(std::span(pages).first(kPageBytes).size(),
              std::ranges::count(std::span(pages).first(kPageBytes), std::byte{0}));
  must(to.open().write_pages(blocks, pages));
  EXPECT_TRUE(to.contents() == from.contents());
  EXPECT_FALSE(to.open().overlay().has(0));
}

// The source of a guest that is lent again and again. Its power is cut at every sync and after
// every step, which keeps any part of what has not been synced.
class LentDiskTest : public testing::Test {
 protected:
  LentDiskTest() {
    on_sync = [this](int fd) {
      cut_power();
      const std::string name = fs::read_symlink(fmt::format("/proc/self/fd/{}", fd)).filename();
      if (name != machine_.folder.filename()) {
        durable_[name] = cached(name);
      } else if (log_is_listed_ = exists(machine_.folder / "log"); !log_is_listed_) {
        durable_["log"].clear();
      }
      return true;
    };
  }
  ~LentDiskTest() override { on_sync = nullptr; }

  std::string cached(const std::string& name) const {
    return read_file(machine_.folder / name, 8 * kBytes).value_or("");
  }

  void cut_power() {
    const auto watch = std::exchange(on_sync, nullptr);
    Machine::Files left = durable_;
    for (auto& [name, bytes] : left) {
      const std::string newer = cached(name);
      const uint32_t kept_of_four = random_() % 5;
      for (size_t at = 0; at < newer.size(); at += kPageBytes) {
        if (random_() % 4 >= kept_of_four) continue;
        bytes.resize(std::max(bytes.size(), at));
        bytes.replace(at, kPageBytes, newer, at, kPageBytes);
      }
    }
    if (!(random_() % 2 == 0 ? log_is_listed_ : exists(machine_.folder / "log"))) left.erase("log");
    Machine rebooted(left);
    must(rebooted.open().recover());
    const std::string found = rebooted.contents();
    EXPECT_TRUE(found == acknowledged_ || found == next_);
    on_sync = watch;
  }

  Result<uint64_t> log_checkpoint(bool first, bool wanted = true) {
    std::vector<uint32_t> blocks;
    for (uint32_t block = random_() % 8; block < kBlocks; block += 1 + random_() % 16) {
      blocks.push_back(block);
      if (wanted) next_.replace(block * kPageBytes, kPageBytes, kPageBytes, value_);
    }
    const std::string pages(blocks.size() * kPageBytes, value_++);
    return agent_.append(blocks, bytes_of(pages), first, [=] { return wanted; });
  }

  std::mt19937 random_{1};
  Machine machine_;
  MovingDisk agent_ = machine_.open();
  MovingDisk keeper_ = machine_.open();
  Machine::Files durable_ = {{kOverlayFile, cached(kOverlayFile)}, {"log", ""}};
  bool log_is_listed_ = false;
  std::string acknowledged_ = machine_.contents();
  std::string next_ = acknowledged_;
  char value_ = 1;
};

TEST_F(LentDiskTest, APowerCutLeavesTheLastCheckpointWithAReceiptOrTheNext) {
  for (int loan = 0; loan < 12 && !HasFailure(); ++loan) {
    for (int i = 0; i < 5; ++i) {
      machine_.state.applied = *log_checkpoint(/*first=*/i == 0);
      acknowledged_ = next_;
      cut_power();
    }
    if (loan % 2 == 0) must(log_checkpoint(/*first=*/false).status());  // It is never applied.
    must(keeper_.end_log());
    next_ = acknowledged_;
    EXPECT_FALSE(log_checkpoint(/*first=*/false, /*wanted=*/false).ok());
    ASSERT_TRUE(machine_.contents() == acknowledged_);

    const uint64_t offset = random_() % kBytes;
    next_[offset] = '~';
    must(keeper_.overlay().write(offset, bytes_of("~")));
    // The guest may also flush that write only after its handover.
    must(loan % 3 == 0 ? keeper_.flush()
                       : agent_.append({}, {}, /*first=*/true, [] { return true; }).status());
    acknowledged_ = next_;
    cut_power();
  }
}

}  // namespace
}  // namespace caravan::disk
