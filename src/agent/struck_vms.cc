#include "agent/struck_vms.h"

#include <spdlog/spdlog.h>

namespace caravan {
namespace {

// A host can be out of an operator's reach without a gap in its signs of life.
constexpr Duration kLookInterval = 30s;

}  // namespace

void StruckVms::attend() {
  const Instant now = Clock::now();
  if (now - std::exchange(last_call_, now) > 2 * Registry::kAliveInterval) next_look_ = now;
  if (now >= next_look_ && end_all()) next_look_ = now + kLookInterval;
}

bool StruckVms::end_all() {
  const Result<std::vector<VmId>> struck = host_.registry.vms_struck_from(host_.name());
  if (!struck.ok()) return false;

  std::vector<VmId> ended = *struck;
  {
    const Locked locked(host_.lock);
    const auto is_struck = [&](const Vm& vm) {
      return std::ranges::count(*struck, vm.notes().id) > 0;
    };
    for (const auto& vm : host_.hypervisor.select(is_struck)) {
      if (vm->busy.empty()) {
        spdlog::warn("guest {} is ended, because it was deleted with --force", vm->name());
        host_.hypervisor.destroy(*vm);
      } else {
        std::erase(ended, vm->notes().id);  // Its migration, or whatever has it, ends first.
      }
    }
  }
  return host_.registry.forget_struck_vms(host_.name(), ended).ok() &&
         ended.size() == struck->size();
}

}  // namespace caravan
