#include "registry/records/saves.h"

#include "registry/records/access.h"
#include "registry/records/keys.h"
#include "registry/records/ownership.h"
#include "registry/recovery/generation.h"

namespace caravan {

Result<std::vector<records::Vm>> spend_saves(Store& store, const Incarnation& self,
                                             std::span<const records::Vm> vms) {
  RETURN_IF_ERROR(check_group(self.host, vms));
  std::vector<records::Vm> raised;
  RETURN_IF_ERROR(until_applied([&]() -> Result<bool> {
    RETURN_IF_ERROR(read_as(store, self, {}).status());
    ASSIGN_OR_RETURN(const Ownership ownership, Ownership::read(store, own_keys(vms)));
    RETURN_IF_ERROR(ownership.settle(store, vms));
    raised.clear();
    std::vector<Transaction> parts;
    for (const records::Vm& vm : vms) {
      const records::Vm* const recorded = ownership.find(vm);
      if (recorded == nullptr || recorded->host() != vm.host()) continue;
      records::Vm next = *recorded;
      next.set_epoch(vm.epoch() + 1);
      if (same_place(*recorded, vm)) parts.push_back(plan_replacement(*recorded, next));
      if (same_place(*recorded, next)) raised.push_back(next);
    }
    if (parts.empty()) return true;
    // The record may be a snapshot's, and the VM may since have resumed and gone to such a host.
    RETURN_IF_ERROR(check_nobody_awaited(store, "clear a save"));
    // A commit gives a VM away without touching its key.
    Transaction all{.conditions = {is_current(self), nobody_awaited(),
                                   Condition::not_written_since(KeyRange::under(keys::moving()),
                                                                ownership.revision())}};
    all.add_parts(std::move(parts));
    RETURN_IF_ERROR(try_write(store, all).status());
    return false;  // Each part may have failed alone, so the records are read again.
  }));
  return raised;
}

}  // namespace caravan
