#include "agent/daemon/going_down.h"

#include "agent/saves/saving.h"
#include "migration/protocol/timing.h"
#include "registry/records/entries.h"

namespace caravan {
namespace {

// A destination that is silent may have lost its power already, and the VMs with it. So the copies
// that wait for its word go into quarantine, from where they can be saved.
void save_what_is_here(Migrations& migrations, Saves& saves, const std::string& reason) {
  for (const api::Migration& migration : migrations.history().latest) {
    if (migration.source() == saves.site().host.name() && !is_final(migration))
      migrations.cancel(migration.id(), reason).IgnoreError();  // It may have ended just now.
  }
  save_all_that_can_be(saves);
  name_what_is_unsaved(saves);
}

}  // namespace

// A takeover waits for the registry without limit, and must not hold up the other VMs' save.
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
