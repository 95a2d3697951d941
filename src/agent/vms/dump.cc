#include "agent/vms/dump.h"

#include <algorithm>
#include <deque>
#include <optional>
#include <vector>

namespace caravan {
namespace {

constexpr uint32_t kChunkPages = 256;

// The frames of a guest's pages as they once were, which are let go as they are read.
class Fork final : public Reclaimable {
 public:
  explicit Fork(Host& host) REQUIRES(host_lock) : host_(host), hypervisor_(host.hypervisor) {
    hypervisor_.add_reclaimable(*this);
  }
  Fork(const Fork&) = delete;
  Fork& operator=(const Fork&) = delete;
  ~Fork() override {
    for (; !chunks_.empty(); host_.lock.yield()) chunks_.pop_front();
    hypervisor_.remove_reclaimable(*this);
  }

  // The guest must have stopped.
  Status take(Vm& vm) REQUIRES(host_lock) {
    GuestMemory& memory = vm.memory();
    Instant lapses_at = prolong_stop(host_, vm);
    for (uint32_t first = 0; first < memory.memory_pages() && !gave_way_; first += kChunkPages) {
      RETURN_IF_ERROR(add(memory, first));
      // The guest goes on by itself, so this is what shows that the fork is of one moment.
      if (host_.lock.now() >= lapses_at || !vm.stopped())
        return error(Code::kAborted, "VM {} ran on as its dump began; try again", vm.name());
      lapses_at = prolong_stop(host_, vm);
      host_.lock.yield();
    }
    return ok();
  }

  Status stream(const std::string& name, const ChunkWriter& write) REQUIRES(host_lock) {
    for (api::Chunk chunk; !chunks_.empty() && !gave_way_; chunk.clear_data()) {
      std::unique_ptr<Pins> pins = std::move(chunks_.front());
      chunks_.pop_front();
      Status written;
      host_.lock.unlocked([&] {
        chunk.mutable_data()->reserve(pins->size() * kPageBytes);
        host_.store().arena().visit(pins->frames(), [&](size_t, PageView page) {
          chunk.mutable_data()->append(reinterpret_cast<const char*>(page.data()), page.size());
        });
        pins.reset();  // The reader may never take it.
        written = check_written(write(chunk));
      });
      RETURN_IF_ERROR(written);
    }
    if (!gave_way_) return ok();
    return error(Code::kAborted,
                 "the dump is incomplete: host {0} needed the memory that it held; run "
                 "`caravan vm pause {1}` first, and the dump needs none",
                 host_.name(), name);
  }

  // A dump can be begun again at no cost, so it goes before any migration does.
  bool spare_frames() override { return give_way(); }
  bool give_way() override {
    if (chunks_.empty()) return false;
    gave_way_ = true;
    chunks_.clear();
    return true;
  }
  // Those that no VM maps any longer. Of a large VM it takes a sample, since the host's lock is
  // held.
  uint64_t idle_frames() const override {
    constexpr size_t kMostChunks = 64;
    const size_t stride = 1 + chunks_.size() / kMostChunks;
    const FrameStore& store = host_.store();
    const FramesLocked locked(store);
    uint64_t idle = 0;
    for (size_t i = 0; i < chunks_.size(); i += stride) {
      for (const FrameId frame : chunks_[i]->frames())
        idle += frame != kZeroFrame && store.references(frame) == 0 ? stride : 0;
    }
    return idle;
  }

 private:
  Status add(GuestMemory& memory, uint32_t first) {
    std::vector<FrameId> frames(std::min(kChunkPages, memory.memory_pages() - first));
    memory.identify(PageNumber{first}, frames);
    for (uint32_t i = 0; i < frames.size(); ++i) {
      if (frames[i] != kPrivatePage) continue;
      ASSIGN_OR_RETURN(frames[i], memory.share(PageNumber{first + i}));
    }
    Pins& pins = *chunks_.emplace_back(std::make_unique<Pins>(host_.store()));
    pins.reserve(frames.size());
    const FramesLocked locked(host_.store());
    pins.add(frames);
    return ok();
  }

  Host& host_;
  Hypervisor& hypervisor_;
  std::deque<std::unique_ptr<Pins>> chunks_;
  bool gave_way_ = false;
};

// A stopped VM, which is read where it is. This does not hold it, and fails if it changes.
class InPlace {
 public:
  InPlace(Host& host, const std::string& name, Instant lapses_at) REQUIRES(host_lock)
      : host_(host), vm_(host.hypervisor.find(name)), lapses_at_(lapses_at) {}

  Status stream(const ChunkWriter& write) const REQUIRES(host_lock) {
    for (uint32_t next = 0; next < size_;) {
      std::vector<PageNumber> pages(std::min(kChunkPages, size_ - next));
      for (PageNumber& page : pages) page = PageNumber{next++};
      ASSIGN_OR_RETURN(const api::Chunk chunk, read(pages));
      Status written;
      host_.lock.unlocked([&] { written = check_written(write(chunk)); });
      RETURN_IF_ERROR(written);
    }
    return ok();
  }

 private:
  Result<api::Chunk> read(const std::vector<PageNumber>& pages) const REQUIRES(host_lock) {
    RETURN_IF_ERROR(check_unchanged());
    const std::unique_ptr<PageReader> reader = vm_->memory().read(pages);
    api::Chunk chunk;
    host_.lock.unlocked([&] {
      chunk.mutable_data()->resize(pages.size() * kPageBytes);
      reader->copy_to(std::as_writable_bytes(std::span(*chunk.mutable_data())));
    });
    RETURN_IF_ERROR(check_unchanged());
    if (reader->failed())
      return error(Code::kDataLoss, "the process of VM {} has died", vm_->name());
    return chunk;
  }

  Status check_unchanged() const REQUIRES(host_lock) {
    if (host_.lock.now() >= lapses_at_) {
      return error(Code::kAborted,
                   "the dump is incomplete: VM {0} has run on; run `caravan vm pause {0}` first",
                   vm_->name());
    }
    if (vm_->resumptions() == resumptions_ && vm_->metadata().standing == standing_ &&
        host_.hypervisor.find(vm_->name()) == vm_)
      return ok();
    return error(Code::kAborted, "the dump is incomplete: VM {} has been resumed, moved or deleted",
                 vm_->name());
  }

  Host& host_;
  const std::shared_ptr<Vm> vm_;
  const Instant lapses_at_;
  const uint32_t size_ = vm_->memory().ram_pages();
  const uint64_t resumptions_ = vm_->resumptions();
  const Standing standing_ = vm_->metadata().standing;
};

}  // namespace

Status dump_vm(Host& host, const std::string& name, const ChunkWriter& write) {
  const Locked locked(host.lock);
  Fork fork(host);
  std::optional<InPlace> in_place;
  std::optional<Status> streamed;
  std::optional<Thread> streaming;
  RETURN_IF_ERROR(with_vm_stopped(host, name, Activity::kDumping, [&](Vm& vm) REQUIRES(host_lock) {
    const Instant lapses_at = prolong_stop(host, vm);
    if (lapses_at != kNever && !vm.memory().mapped_by_kernel()) return fork.take(vm);
    in_place.emplace(host, name, lapses_at);
    if (lapses_at == kNever) return ok();
    // A running VM is busy only until its stop lapses, however long the reader takes.
    streaming.emplace(host.platform, "dump", [&] {
      const Locked reading(host.lock);
      streamed = in_place->stream(write);
    });
    host.lock.wait_until([&] { return streamed.has_value(); }, lapses_at - host.lock.now());
    return ok();
  }));
  if (!streaming) return in_place ? in_place->stream(write) : fork.stream(name, write);
  host.lock.unlocked([&] { streaming.reset(); });
  return streamed.value_or(ok());
}

}  // namespace caravan
