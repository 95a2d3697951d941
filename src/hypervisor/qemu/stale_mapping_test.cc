// This process plays a QEMU that never drops a page which it has once mapped.

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

#include "base/testing.h"
#include "hypervisor/process/instance.h"
#include "hypervisor/qemu/abi/annex.h"
#include "hypervisor/qemu/kind.h"

namespace caravan::qemu {
namespace {

// The villain and the victim share one page. Then the villain's is replaced, as by a checkpoint,
// which leaves that frame to the victim.
class StaleMappingTest : public testing::Test, Environment {
 protected:
  static constexpr PageNumber kPage{0};
  static constexpr std::array kPages = {kPage};

  class NoProcesses final : public ProcessBackend {
    using ProcessBackend::ProcessBackend;
    Result<std::unique_ptr<GuestProcess>> start_process(const std::shared_ptr<Vm>&) override {
      return nullptr;
    }
  };

  StaleMappingTest() {
    const std::array frames = {frame_};
    std::ranges::fill(store_.arena().write(frame_), std::byte{1});
    villain_->memory().map(kPage, frames);
    victim_->memory().map(kPage, frames);
    store_.release(frame_);
    ::madvise(stale_, kPageBytes, MADV_POPULATE_READ);
    must(villain_->memory().forget(kPages, reservation_));
  }
  ~StaleMappingTest() override { ::munmap(stale_, kPageBytes); }

  Instant now() const override { return {}; }
  void unlocked(absl::FunctionRef<void()> work) override { work(); }
  void yield() override {}

  std::unique_ptr<ProcessGuest> new_guest() {
    constexpr uint32_t kAll = 1 + kOverheadPages;
    return kind_.reopen(host_, must(GuestRegion::create(kAll, "", Annex::bytes_for(kAll))));
  }

  // In QEMU, a page that is not mapped faults to the keeper, which would not put this frame there.
  bool villain_sees_frame() const {
    uint64_t entry = 0;
    const off_t at = reinterpret_cast<off_t>(stale_) / off_t{kPageBytes / sizeof entry};
    CHECK(::pread(must(open_file("/proc/self/pagemap", O_RDONLY)).get(), &entry, 8, at) == 8);
    return entry >> 63 != 0;
  }
  void expect_hidden_in(ProcessGuest& guest) const {
    EXPECT_EQ(guest.frames().at(kPage).frame, frame_);
    EXPECT_FALSE(villain_sees_frame());
  }

  const Kind kind_{"", ""};
  NoProcesses backend_{{&kind_}};
  Hypervisor host_{*this, must(FrameStore::create(4)), backend_};
  FrameStore& store_ = host_.store();
  Reservation reservation_{store_};
  const FrameId frame_ = reservation_.allocate().value_or(kZeroFrame);
  void* const stale_ = ::mmap(nullptr, kPageBytes, PROT_READ, MAP_PRIVATE,
                              store_.arena().frames_file().fd(), raw(frame_) * off_t{kPageBytes});
  std::unique_ptr<ProcessGuest> villain_ = new_guest();
  std::unique_ptr<ProcessGuest> victim_ = new_guest();
};

TEST_F(StaleMappingTest, ItLastsWhileTheFrameKeepsItsBytes) { EXPECT_TRUE(villain_sees_frame()); }

TEST_F(StaleMappingTest, ItEndsBeforeAFreedFrameIsReused) {
  victim_.reset();
  const std::unique_ptr<ProcessGuest> newcomer = new_guest();
  must(newcomer->memory().install(kPages, reservation_));
  expect_hidden_in(*newcomer);
}

TEST_F(StaleMappingTest, ItEndsBeforeOtherBytesArriveInPlace) {
  must(victim_->memory().install(kPages, reservation_));
  expect_hidden_in(*victim_);
}

TEST_F(StaleMappingTest, ItEndsBeforeAForkWritesAPrivatePageInPlace) {
  const std::vector<std::byte> secret(kPageBytes, std::byte{2});
  const Annex annex(victim_->region());
  annex->qemu_pid = ::getpid();
  annex->ram_address = reinterpret_cast<uint64_t>(secret.data());
  annex[kPage].place = Place::kSplitting;
  must(victim_->memory().share(kPage));
  expect_hidden_in(*victim_);
  EXPECT_EQ(store_.arena().read(frame_)[0], secret[0]);
}

}  // namespace
}  // namespace caravan::qemu
