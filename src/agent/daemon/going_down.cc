#include "agent/daemon/going_down.h"

#include <set>

#include "agent/saves/saving.h"
#include "migration/protocol/timing.h"
#include "registry/records/entries.h"

namespace caravan {
namespace {

// Whatever a migration still has by now, it has for want of the registry. A copy with a disk would
// not be saved in quarantine, so it is better off waiting.
void wait_no_longer(Migrations& migrations, Host& host, const std::string& reason)
    REQUIRES(host_lock) {
  std::set<std::string> ids;
  for (const auto& [name, vm] : host.hypervisor.vms()) {
    if (vm->observer != nullptr && !(awaits_outcome(*vm) && vm->disk() != nullptr))
      ids.insert(migration_of(vm->metadata().migration.str()));
  }
  for (const std::string& id : ids) migrations.leave_unsettled(id, reason);
}

// A destination that is silent may have lost its power already, and the VMs with it. So the copies
// that wait for its word go into quarantine, from where they can be saved.
void save_what_is_here(Migrations& migrations, Saves& saves, const std::string& reason) {
  for (const api::Migration& migration : migrations.history().latest) {
    if (migration.source() == saves.site().host.name() && !is_final(migration))
      migrations.cancel(migration.id(), reason).IgnoreError();  // It may have ended just now.
  }
  save_all_that_can_be(
      saves, [&]() REQUIRES(host_lock) { wait_no_longer(migrations, saves.site().host, reason); });
  name_what_is_unsaved(saves);
}

}  // namespace

// A takeover waits for the registry until the other VMs are saved, and must not hold them up.
void save_before_going_down(Migrations& migrations, Saves& saves) {
  constexpr Duration kPatience = 2 * (kSilenceLimit + kLeaseWait);
  Host& host = saves.site().host;
  const std::string reason = fmt::format("host {} is going down", host.name());
  const BackgroundCall<bool> ended(host.platform, [&] {
    migrations.cancel_all(reason);
    return true;
  });
  if (!ended.result(kPatience)) {
    save_what_is_here(migrations, saves, reason);
    while (!ended.result(1h)) continue;
  }
  save_what_is_here(migrations, saves, reason);
}

}  // namespace caravan
