#include "cli/follow.h"

#include "cli/migration_views.h"
#include "cli/progress.h"
#include "control/client/migrations.h"

namespace caravan {

using api::Migration;

std::atomic<bool> stopped_waiting = false;

void catch_interrupts() {
  on_interrupt([](int) { stopped_waiting = true; });
}

Migration follow(const Client& client, Migration last, std::optional<Instant> deadline,
                 Duration confirmation_patience) {
  catch_interrupts();
  Progress progress = Progress::for_standard_error();
  Instant unconfirmed_since = Clock::now();
  const Result<Migration> watched = watch_migration(client, last, [&](const Migration& status) {
    const Instant now = Clock::now();
    tell(progress.update(status, now));
    // Each round of `--commit each` has its own time.
    if (status.state() != Migration::UNCONFIRMED || last.state() != Migration::UNCONFIRMED ||
        status.committed_vms_size() != last.committed_vms_size())
      unconfirmed_since = now;
    last = status;
    const bool overdue = deadline && now > *deadline && status.state() != Migration::RELEASING;
    return !stopped_waiting && !overdue && now - unconfirmed_since < confirmation_patience;
  });
  tell(progress.finish());
  if (!watched.ok()) last.set_reason(last.reason() + ", and the outcome is not known");
  return last;
}

Exit exit_for(const Migration& status) {
  if (status.state() == Migration::REFUSED) return Exit::kRefused;
  if (status.state() == Migration::ABORTED) return Exit::kAborted;
  if (status.quarantined_vms_size() + status.resolved_vms_size() + status.missing_vms_size() > 0)
    return Exit::kFailed;
  return is_final(status) ? Exit::kDone : Exit::kUnsettled;
}

Report report_outcome(const Migration& status) {
  return {as_json(status), format_outcome(status), exit_for(status)};
}

}  // namespace caravan
