#include "agent/vms/vm_factory.h"

#include <algorithm>

#include "agent/disks/vm_disks.h"
#include "agent/vms/unmade_vms.h"
#include "agent/vms/vms.h"
#include "base/random.h"

namespace caravan {
namespace {

// The VMs of one request, until they are delivered.  It is destroyed with the lock.
class VmBatch {
 public:
  VmBatch(Host& host, const api::CreateVmsRequest& request) : host_(host), request_(request) {}
  VmBatch(const VmBatch&) = delete;
  VmBatch& operator=(const VmBatch&) = delete;
  ~VmBatch() {
    for (const auto& vm : vms_) host_.hypervisor.destroy(*vm);
    if (!vms_.empty()) wait_for_frames(host_);
  }

  Result<std::vector<records::Vm>> make(const std::function<bool()>& called_off)
      REQUIRES(host_lock) {
    RETURN_IF_ERROR(request_.has_clone_of() ? fork_parent() : map_template());
    const GuestMemory& first = vms_.front()->memory();
    if (!request_.has_clone_of()) {
      RETURN_IF_ERROR(check_sharable(first, "template " + request_.template_name()));
      RETURN_IF_ERROR(give_disk(nullptr));
    }
    while (std::cmp_less(vms_.size(), request_.guests_size())) {
      RETURN_IF_ERROR(
          add(first.memory_pages(), [&](PageNumber page) { return first.identify(page); }));
      RETURN_IF_ERROR(vms_.back()->execution().inherit(vms_.front()->execution()));
      RETURN_IF_ERROR(give_disk(vms_.front().get()));
    }
    RETURN_IF_ERROR(merge_pages());
    RETURN_IF_ERROR(prepare(called_off));
    for (const auto& vm : vms_) {
      if (vm->disk() != nullptr) RETURN_IF_ERROR(host_.disks->make_lasting(*vm));
    }
    std::vector<records::Vm> records;
    for (const auto& vm : vms_) records.push_back(host_.record_of(*vm));
    RETURN_IF_ERROR(record_owners(records));
    for (const auto& vm : vms_) {
      vm->set_paused(request_.paused());
      vm->become(copy_state::Resident{});  // From here on the next agent would run it.
      vm->execution().enter_service();
      vm->activity = Activity::kNone;
    }
    vms_.clear();
    return records;
  }

 private:
  static Status check_sharable(const GuestMemory& memory, const std::string& origin) {
    const Status fits = memory.check_sharable();
    if (fits.ok()) return ok();
    return error(fits.code(), "no VM can be made from {}: {}", origin, message_of(fits));
  }

  // Adds the next VM, with each page sharing the frame that `origin` gives.
  Status add(uint32_t pages, absl::FunctionRef<Result<FrameId>(PageNumber)> origin)
      REQUIRES(host_lock) {
    const api::CreateVmsRequest::Guest& guest = request_.guests(static_cast<int>(vms_.size()));
    ASSIGN_OR_RETURN(const FrameId last, origin(PageNumber{pages - 1}));
    const bool is_default =
        (guest.boot().empty() || guest.boot_is_default()) && guest.merged_pages().empty();
    ASSIGN_OR_RETURN(const std::string boot, host_.hypervisor.backend().boot_for(
                                                 host_.store().arena().read(last),
                                                 {guest.boot(), is_default, guest.init(), pages}));
    ASSIGN_OR_RETURN(const std::shared_ptr<Vm> vm,
                     host_.hypervisor.create({guest.name(), VmId{host_.platform.fresh_seed()},
                                              Epoch{1}, pages, boot, Standing::kCreating}));
    vm->activity = Activity::kCreating;
    vm->provenance().template_name = template_name_;
    vms_.push_back(vm);
    for (uint32_t page = 0; page < pages; ++page) {
      if (page % kSliceEntries == 0) host_.lock.yield();
      ASSIGN_OR_RETURN(const FrameId frame, origin(PageNumber{page}));
      vm->memory().map(PageNumber{page}, frame);
    }
    return ok();
  }

  // To the newest, if it is of a kind that has one.
  Status give_disk(const Vm* origin, const std::function<Status()>& progress = ok)
      REQUIRES(host_lock) {
    return vms_.back()->disk() != nullptr ? host_.disks->provide(vms_.back(), origin, progress)
                                          : ok();
  }

  Status map_template() REQUIRES(host_lock) {
    const TemplateIndex& index = host_.store().templates();
    const std::optional<TemplateSlot> slot = index.held_as(request_.template_name());
    if (!slot) return no_template();
    const TemplateIndex::Entry& entry = index.entries().at(*slot);
    const TemplateIdentity identity = entry.identity;
    return add(identity.pages, [&](PageNumber page) -> Result<FrameId> {
      if (raw(page) % kSliceEntries == 0 && (!index.held(*slot) || entry.identity != identity))
        return no_template();
      return entry.frames[page];
    });
  }

  Status no_template() const {
    return error(Code::kNotFound, "template '{1}' has just been deleted from host {0}; try again",
                 host_.name(), request_.template_name());
  }

  Status fork_parent() REQUIRES(host_lock) {
    return with_vm_stopped(
        host_, request_.clone_of(), Activity::kCloning, [&](Vm& parent) REQUIRES(host_lock) {
          template_name_ = parent.provenance().template_name.str();
          GuestMemory& memory = parent.memory();
          memory.settle();
          RETURN_IF_ERROR(check_sharable(memory, "VM " + parent.name()));
          Instant lapses_at = prolong_stop(host_, parent);
          const auto renew = [&]() REQUIRES(host_lock) {
            if (host_.lock.now() >= lapses_at || !parent.stopped()) {
              return error(Code::kAborted, "VM {} ran on while it was being cloned; try again",
                           parent.name());
            }
            lapses_at = prolong_stop(host_, parent);
            return ok();
          };
          const auto share = [&](PageNumber page) REQUIRES(host_lock) -> Result<FrameId> {
            if (raw(page) % kSliceEntries == 0) {
              RETURN_IF_ERROR(renew());
              RETURN_IF_ERROR(
                  memory.gather(page, std::min(kSliceEntries, memory.memory_pages() - raw(page))));
            }
            return memory.share(page);
          };
          RETURN_IF_ERROR(add(memory.memory_pages(), share));
          RETURN_IF_ERROR(vms_.back()->execution().inherit(parent.execution()));
          RETURN_IF_ERROR(give_disk(&parent, renew));
          return renew();
        });
  }

  Status merge_pages() REQUIRES(host_lock) {
    const api::CreateVmsRequest::Pool& wanted = request_.pool();
    const GuestMemory& origin = vms_.front()->memory();
    const Arena& arena = host_.store().arena();
    Reservation reservation(host_.store());
    if (!reservation.grow_to(wanted.frames()))
      return host_.out_of_memory("the merged pages", wanted.frames(), reservation.frames());
    Pins pool(host_.store());
    while (pool.size() < wanted.frames()) {
      const uint64_t seed = mix(wanted.seed(), pool.size());
      const std::optional<FrameId> fresh = [&] {
        const FramesLocked locked(host_.store());
        return pool.add_new(reservation);
      }();
      if (!fresh) return host_.out_of_memory("the merged pages", wanted.frames(), pool.size());
      const MutablePageView frame = arena.write(*fresh);
      const FrameId model =
          origin.identify(static_cast<PageNumber>(to_range(seed, origin.memory_pages())));
      host_.lock.unlocked([&] {
        if (wanted.from_origin()) {
          copy_page(arena.read(model), frame.data());
        } else {
          fill_with_noise(frame, seed);
        }
      });
    }

    for (size_t i = 0; const api::CreateVmsRequest::Guest& guest : request_.guests()) {
      GuestMemory& memory = vms_[i++]->memory();
      for (int n = 0; n < guest.merged_pages_size(); ++n) {
        if (n >= guest.merged_frames_size() || guest.merged_pages(n) >= memory.memory_pages() ||
            guest.merged_frames(n) >= pool.size()) {
          return invalid("a merged page of {} is outside its memory or the pool", guest.name());
        }
        memory.map(PageNumber{guest.merged_pages(n)}, pool[guest.merged_frames(n)]);
        if (n % kSliceEntries == 0) host_.lock.yield();
      }
    }
    return ok();
  }

  Status prepare(const std::function<bool()>& called_off) REQUIRES(host_lock) {
    for (const auto& vm : vms_) {
      RETURN_IF_ERROR(host_.hypervisor.launch(vm));
      vm->start();
    }
    const auto failed = [](const auto& vm) { return !vm->alive() || vm->waiting_for_memory(); };
    const auto prepared = [](const auto& vm) { return vm->execution().prepared(); };
    const auto over = [&] {
      return std::ranges::any_of(vms_, failed) || std::ranges::all_of(vms_, prepared);
    };
    const auto progress = [&] {
      uint64_t sum = 0;
      for (const auto& vm : vms_)
        sum += vm->memory().pages_dirtied() + vm->execution().steps() +
               (vm->execution().booted() ? 1 : 0) + (prepared(vm) ? 1 : 0);
      return sum;
    };
    // Until then they can be neither deleted nor drained, so they go if their caller does. Looks
    // are counted, and not time, since the whole host may have stood still.
    constexpr int kMostIdleLooks = 15;
    uint64_t last = progress();
    for (int idle_looks = 0; !host_.lock.wait_until(over, 1s);) {
      if (called_off && called_off()) return error(Code::kCancelled, "its caller has gone");
      const uint64_t before = std::exchange(last, progress());
      idle_looks = last == before ? idle_looks + 1 : 0;
      const auto stuck = std::ranges::find_if_not(vms_, prepared);
      if (idle_looks < kMostIdleLooks || stuck == vms_.end()) continue;
      return error(Code::kAborted,
                   "the process of VM {} has stood still for {} s as it started, so no VM was made",
                   (*stuck)->name(), kMostIdleLooks);
    }
    const auto failure = std::ranges::find_if(vms_, failed);
    if (failure == vms_.end()) return ok();
    if ((*failure)->alive())
      return host_.out_of_memory(fmt::format("the private pages of {}", (*failure)->name()), 0,
                                 private_pages());
    const std::string why = (*failure)->execution().last_words();
    return error(Code::kInternal, "VM {} exited as it started{}{}; see {}", (*failure)->name(),
                 why.empty() ? "" : ": ", why, host_.guest_log.string());
  }

  uint64_t private_pages() const REQUIRES(host_lock) {
    uint64_t pages = 0;
    for (const auto& vm : vms_) {
      std::vector<FrameId> frames(vm->memory().memory_pages());
      vm->memory().identify(PageNumber{0}, frames);
      pages += std::ranges::count(frames, kPrivatePage);
      host_.lock.yield();
    }
    return pages;
  }

  Status record_owners(const std::vector<records::Vm>& records) {
    Status added;
    host_.lock.unlocked([&] {
      // A drain that ended before these VMs were there to be seen has left the host cordoned.
      added = host_.check_open();
      if (!added.ok()) return;
      added = host_.registry.add_vms(records);
      if (added.code() != Code::kUnavailable && added.code() != Code::kAborted) return;
      if (const Status taken = take_back_records(host_, records); !taken.ok()) {
        added = error(Code::kUnavailable,
                      "{}; no VM was made, but if one is listed as lost later, delete it ({})",
                      message_of(added), message_of(taken));
      }
    });
    return added;
  }

  Host& host_;
  const api::CreateVmsRequest& request_;
  std::string template_name_ = request_.template_name();
  std::vector<std::shared_ptr<Vm>> vms_;
};

}  // namespace

Result<std::vector<records::Vm>> create_vms(Host& host, const api::CreateVmsRequest& request,
                                            const std::function<bool()>& called_off) {
  if (request.guests().empty() || std::cmp_greater(request.guests_size(), kMaxGroup)) {
    return invalid("1 to {} VMs can be made at a time, not {}", kMaxGroup, request.guests_size());
  }
  RETURN_IF_ERROR(host.check_open());
  const Locked locked(host.lock);
  return VmBatch(host, request).make(called_off);
}

}  // namespace caravan
