// This process plays a QEMU that never drops a page which it has once mapped.

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

#include <functional>

#include "base/testing.h"
#include "hypervisor/process/instance.h"
#include "hypervisor/qemu/abi/annex.h"
#include "hypervisor/qemu/abi/machine.h"
#include "hypervisor/qemu/kind.h"
#include "hypervisor/qemu/lending.h"

namespace caravan::qemu {
namespace {

// The villain and the victim share one page. Then the villain's is replaced, as by a migration,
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
  void unlocked(absl::FunctionRef<void()> work) override {
    work();
    meanwhile_();
  }
  void yield() override {}

  std::unique_ptr<ProcessGuest> new_guest() {
    constexpr uint32_t kAll = 1 + kOverheadPages;
    return kind_->reopen(host_, must(GuestRegion::create(kAll, "", Annex::bytes_for(kAll))));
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

  std::function<void()> meanwhile_ = [] {};  // Whenever the lock has been released.
  const std::shared_ptr<const GuestKind> kind_ = kind("");
  NoProcesses backend_{{kind_}};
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

// The victim has written its page, which this process holds for it.
class ForkTest : public StaleMappingTest {
 protected:
  ForkTest() {
    annex_->qemu_pid = ::getpid();
    annex_->ram_address = reinterpret_cast<uint64_t>(written_.data());
    annex_[kPage] = Place::kSplit;
  }

  const std::vector<std::byte> written_{kPageBytes, std::byte{2}};
  const Annex annex_{victim_->region()};
  GuestMemory& memory_ = victim_->memory();
};

TEST_F(ForkTest, ItSharesWhatQemuHasWrittenInAFrameThatNobodyElseMaps) {
  must(memory_.gather(kPage, 1));
  EXPECT_EQ(must(memory_.share(kPage)), frame_);
  expect_hidden_in(*victim_);
  EXPECT_EQ(store_.arena().read(frame_)[0], written_[0]);
  EXPECT_TRUE(annex_->forked);
}

TEST_F(ForkTest, APageStaysPrivateIfTheStopLapsesWhileItIsCopied) {
  meanwhile_ = [&] { EXPECT_TRUE(step(annex_[kPage], Place::kCopying, Place::kInQemu)); };
  must(memory_.gather(kPage, 1));
  EXPECT_TRUE(absl::IsAborted(memory_.share(kPage).status()));
  EXPECT_EQ(memory_.identify(kPage), kPrivatePage);
}

TEST_F(ForkTest, APageStaysPrivateIfTheStopHasLapsed) {
  victim_->execution().resume();
  must(memory_.gather(kPage, 1));
  EXPECT_TRUE(absl::IsAborted(memory_.share(kPage).status()));
  EXPECT_EQ(memory_.identify(kPage), kPrivatePage);
}

TEST_F(ForkTest, APageThatHasDiedWithItsQemuIsNeverShared) {
  annex_->ram_address = 0;
  EXPECT_FALSE(memory_.gather(kPage, 1).ok());
  EXPECT_EQ(memory_.identify(kPage), kPrivatePage);
}

class LoanTest : public ForkTest {
 protected:
  static std::byte first_byte(const PageReader& reader) {
    std::array<std::byte, kPageBytes> bytes{};
    reader.copy_to(bytes);
    return bytes[0];
  }

  caravan::Lending& lending_ = *victim_->lending();
};

TEST_F(LoanTest, TheAuditSeesWhatWasHandedOverAndACheckpointWhatWasWritten) {
  lending_.begin(0);
  for (const Place place : {Place::kSplit, Place::kTaken}) {
    annex_[kPage] = place;
    EXPECT_EQ(first_byte(*memory_.read(kPages)), std::byte{1});
    EXPECT_EQ(first_byte(*memory_.read_written(kPages)), written_[0]);
  }
  lending_.end();
  EXPECT_EQ(first_byte(*memory_.read(kPages)), written_[0]);
}

TEST_F(LoanTest, ACheckpointIsNeverReadFromTheQemuOfTheNextLoan) {
  lending_.begin(0);
  annex_->qemu_pid = 0;
  const std::unique_ptr<PageReader> reader = memory_.read_written(kPages);
  annex_->qemu_pid = ::getpid();
  first_byte(*reader);
  EXPECT_TRUE(reader->failed());
}

TEST_F(LoanTest, TheNextAgentFinishesACheckpointWhosePlacesWereNotSet) {
  const StateHeader header;
  const auto state = std::string(reinterpret_cast<const char*>(&header), sizeof header) + "devices";
  const std::unique_ptr<StagedCheckpoint> staged =
      must(lending_.stage(kPages, state, {}, reservation_));
  staged->fill(std::vector(kPageBytes, std::byte{3}));
  staged->apply();
  EXPECT_EQ(first_byte(*memory_.read(kPages)), std::byte{3});
  EXPECT_EQ(victim_->execution().save_state(), state);

  annex_[kPage] = Place::kSplit;
  annex_->applying = annex_.state_number();
  const Lending next(store_, victim_->region(), victim_->execution(),
                     dynamic_cast<Memory&>(memory_));
  EXPECT_EQ(first_byte(*memory_.read(kPages)), std::byte{3});
}

}  // namespace
}  // namespace caravan::qemu
