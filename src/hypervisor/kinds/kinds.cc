#include "hypervisor/kinds/kinds.h"

#include "hypervisor/qemu/abi/machine.h"
#include "hypervisor/qemu/kind.h"
#include "hypervisor/simulated/backend.h"

namespace caravan {

GuestKinds all_kinds(const std::string& bridge) { return {qemu::kind(bridge), simulated_kind()}; }

std::optional<disk::Base> base_named_by(PageView last_page) {
  const qemu::Label label = qemu::Label::in(last_page).value_or(qemu::Label{});
  if (!label.machine.has_disk()) return std::nullopt;
  return disk::Base{label.machine.disk_digest.str(), label.disk_bytes};
}

}  // namespace caravan
