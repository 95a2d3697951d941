#include "hypervisor/qemu/disk_pages.h"

#include "base/random.h"

namespace caravan::qemu {
namespace {

Status replaced() {
  return error(Code::kFailedPrecondition,
               "the state folder has been replaced under a VM's disk; restart the agent, and let "
               "the VM run, so that its disk is written back");
}

}  // namespace

class DiskPages::Reader final : public PageReader {
 public:
  Reader(std::shared_ptr<DiskPages> disk, Blocks blocks)
      : disk_(std::move(disk)), blocks_(std::move(blocks)) {}

  void visit(absl::FunctionRef<void(size_t, PageView)> see) const override {
    constexpr size_t kAtOnce = 32;
    std::array<std::byte, kAtOnce * kPageBytes> buffer;
    for (size_t first = 0; first < blocks_.size(); first += kAtOnce) {
      const size_t count = std::min(kAtOnce, blocks_.size() - first);
      const std::span bytes = std::span(buffer).first(count * kPageBytes);
      failed_ = failed_ || !disk_->note(read(std::span(blocks_).subspan(first, count), bytes));
      for (size_t i = 0; i < count; ++i) {
        const MutablePageView page = bytes.subspan(i * kPageBytes).first<kPageBytes>();
        if (failed_) fill_with_noise(page, fresh_seed());  // So no audit can pass it.
        see(first + i, page);
      }
    }
  }

  bool failed() const override { return failed_; }

 private:
  Status read(std::span<const uint32_t> blocks, std::span<std::byte> to) const {
    ASSIGN_OR_RETURN(disk::MovingDisk* const files, disk_->files());
    return files->read_pages(blocks, to);
  }

  const std::shared_ptr<DiskPages> disk_;
  const Blocks blocks_;
  mutable bool failed_ = false;
};

// All writers of a block have the same place in the file, so an older one must not come last.
class DiskPages::Writer final : public PageWriter {
 public:
  Writer(std::shared_ptr<DiskPages> disk, Blocks blocks)
      : disk_(std::move(disk)), blocks_(std::move(blocks)) {
    const MutexLock lock(disk_->mutex_);
    for (const uint32_t block : blocks_) {
      disk_->tables_.absent.insert(block);
      disk_->writers_[block] = this;
    }
  }
  ~Writer() override { let_go(/*present=*/false); }

  void fill(std::span<const std::byte> bytes) override { filled_ = disk_->note(write(bytes)); }
  void publish() override { let_go(filled_); }

 private:
  bool is_newest(uint32_t block) const REQUIRES(disk_->mutex_) {
    const auto found = disk_->writers_.find(block);
    return found != disk_->writers_.end() && found->second == this;
  }

  size_t end_of_newest(size_t from) const {
    const MutexLock lock(disk_->mutex_);
    while (from < blocks_.size() && is_newest(blocks_[from])) ++from;
    return from;
  }

  Status write(std::span<const std::byte> bytes) const {
    ASSIGN_OR_RETURN(disk::MovingDisk* const files, disk_->files());
    const MutexLock one_at_a_time(disk_->writing_);
    for (size_t first = 0, end = 0; first < blocks_.size(); first = end + 1) {
      end = end_of_newest(first);
      RETURN_IF_ERROR(
          files->write_pages(std::span(blocks_).subspan(first, end - first),
                             bytes.subspan(first * kPageBytes, (end - first) * kPageBytes)));
    }
    return ok();
  }

  void let_go(bool present) {
    const MutexLock lock(disk_->mutex_);
    for (const uint32_t block : std::exchange(blocks_, {})) {
      if (!is_newest(block)) continue;
      disk_->writers_.erase(block);
      if (present) disk_->tables_.absent.erase(block);
    }
  }

  const std::shared_ptr<DiskPages> disk_;
  Blocks blocks_;
  bool filled_ = false;
};

class DiskPages::Staged final : public StagedCheckpoint {
 public:
  Staged(std::shared_ptr<DiskPages> disk, std::unique_ptr<StagedCheckpoint> memory, Blocks blocks)
      : disk_(std::move(disk)), memory_(std::move(memory)), blocks_(std::move(blocks)) {}

  void fill(std::span<const std::byte> bytes) override {
    const size_t memory_bytes = bytes.size() - blocks_.size() * kPageBytes;
    memory_->fill(bytes.first(memory_bytes));
    const Status logged = log(bytes.subspan(memory_bytes));
    if (logged.ok() || absl::IsCancelled(logged)) return;
    disk_->broken_loan_ = loan_;
    disk_->note(logged);
  }

  bool failed() const override { return !end_; }

  void apply() override {
    for (const uint32_t block : blocks_) disk_->tables_.logged.insert(block);
    disk_->bay_.applying = end_.value_or(0);
    memory_->apply();
  }

 private:
  Status log(std::span<const std::byte> pages) {
    ASSIGN_OR_RETURN(disk::MovingDisk* const files, disk_->files());
    const MutexLock one_at_a_time(disk_->writing_);
    if (disk_->broken_loan_ == loan_) return error(Code::kCancelled, "an earlier one is missing");
    ASSIGN_OR_RETURN(end_, files->append(blocks_, pages, disk_->logged_loan_ < loan_,
                                         [this] { return disk_->loan_ == loan_; }));
    disk_->logged_loan_ = std::max(disk_->logged_loan_.load(), loan_);
    return ok();
  }

  const std::shared_ptr<DiskPages> disk_;
  const std::unique_ptr<StagedCheckpoint> memory_;
  const Blocks blocks_;
  const uint64_t loan_ = disk_->loan_;
  std::optional<uint64_t> end_;
};

DiskPages::DiskPages(std::shared_ptr<const GuestRegion> region, const Boot& boot)
    : region_(std::move(region)),
      size_(boot.disk_pages),
      mark_(boot.disk_mark),
      bay_(Annex(*region_)->drive),
      tables_(Annex(*region_).disk_tables(size_)) {}

Result<disk::MovingDisk*> DiskPages::files() {
  const MutexLock lock(opening_);
  const auto is_the_guests = [this](disk::MovingDisk& files) {
    return bay_.inode == 0 || bay_.inode == files.overlay().inode();
  };
  if (!files_.empty() && is_the_guests(files_.back())) return &files_.back();
  if (!bay_.inserted) return invalid("it has not been made yet");
  ASSIGN_OR_RETURN(disk::MovingDisk opened,
                   disk::MovingDisk::open(bay_.folder.str(), size_, mark_, bay_.disk, tables_.own));
  if (!is_the_guests(opened)) return replaced();
  return &files_.emplace_back(std::move(opened));
}

std::unique_ptr<PageReader> DiskPages::read(Blocks blocks) {
  return std::make_unique<Reader>(shared_from_this(), std::move(blocks));
}

void DiskPages::forget(const Blocks& blocks) {
  const MutexLock lock(mutex_);
  for (const uint32_t block : blocks) {
    tables_.absent.insert(block);
    writers_.erase(block);
  }
}

std::unique_ptr<PageWriter> DiskPages::install(Blocks blocks) {
  return std::make_unique<Writer>(shared_from_this(), std::move(blocks));
}

std::unique_ptr<StagedCheckpoint> DiskPages::stage(std::unique_ptr<StagedCheckpoint> memory,
                                                   Blocks blocks) {
  return std::make_unique<Staged>(shared_from_this(), std::move(memory), std::move(blocks));
}

Status DiskPages::flush() {
  ASSIGN_OR_RETURN(disk::MovingDisk* const opened, files());
  return opened->overlay().is_in(bay_.folder.str()) ? opened->flush() : replaced();
}

Status DiskPages::recover() {
  ASSIGN_OR_RETURN(disk::MovingDisk* const opened, files());
  return opened->recover();
}

bool DiskPages::note(const Status& status) {
  if (status.ok()) return true;
  const MutexLock lock(mutex_);
  failure_ = message_of(status);
  return false;
}

Status DiskPages::take_failure() {
  const MutexLock lock(mutex_);
  return failure_.empty() ? ok() : Status(Code::kInternal, std::exchange(failure_, {}));
}

}  // namespace caravan::qemu
