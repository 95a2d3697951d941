#include "hypervisor/unprotector.h"

#include <algorithm>

#include "base/environment.h"

namespace caravan {
namespace {

constexpr Duration kRestForEachPage = 1us;

}  // namespace

bool Unprotector::is_due(const Vm& vm) const {
  return vm.is_idle_resident() && !vm.memory().mapped_by_kernel() &&
         vm.unprotected_as_of != store_.frames_left_alone();
}

void Unprotector::take_on(const std::vector<std::shared_ptr<Vm>>& vms, Instant now) {
  as_of_ = store_.frames_left_alone();
  due_.assign(vms.begin(), vms.end());
  rests_until_ = now;
  for (const auto& vm : vms) rests_until_ += vm->memory().pages() * kRestForEachPage;
}

bool Unprotector::unprotect_some() {
  if (due_.empty()) return false;
  if (const std::shared_ptr<Vm> vm = due_.front().lock(); vm && vm->is_idle_resident()) {
    unprotect_slice(vm->memory());
    if (next_page_ < vm->memory().pages()) return true;
    vm->unprotected_as_of = as_of_;
  }
  due_.pop_front();
  next_page_ = 0;
  return true;
}

void Unprotector::unprotect_slice(GuestMemory& memory) {
  const uint32_t end = std::min(next_page_ + kSliceEntries, memory.pages());
  std::vector<PageNumber> alone;
  std::vector<FrameId> frames;
  while (next_page_ < end) {
    frames.resize(std::min(kEntriesPerHold, end - next_page_));
    const FramesLocked locked(store_);
    memory.identify(PageNumber{next_page_}, frames);
    for (const FrameId frame : frames) {
      const PageNumber page{next_page_++};
      if (frame != kPrivatePage && frame != kZeroFrame && store_.references(frame) == 1 &&
          !store_.templates().origin_or_claim(frame))
        alone.push_back(page);
    }
  }
  memory.unprotect(alone);
}

}  // namespace caravan
