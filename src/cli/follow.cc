#include "cli/follow.h"

#include "cli/migration_views.h"
#include "cli/progress.h"

namespace caravan {
namespace {

using api::Migration;

Migration with_progress(const std::function<Migration(const OnStatus&)>& wait) {
  catch_interrupts();
  Progress progress = Progress::for_standard_error();
  Migration last = wait([&](const Migration& status) {
    tell(progress.update(status, Clock::now()));
    return !stopped_waiting;
  });
  tell(progress.finish());
  return last;
}

}  // namespace

std::atomic<bool> stopped_waiting = false;

void catch_interrupts() {
  on_interrupt([](int) { stopped_waiting = true; });
}

Migration follow(const Client& client, const Migration& last, std::optional<Instant> deadline) {
  return with_progress(
      [&](const OnStatus& show) { return await_end(client, last, {deadline}, show); });
}

Migration cancel_and_follow(const Client& client, const Migration& last) {
  return with_progress([&](const OnStatus& show) { return cancel_and_await(client, last, show); });
}

Exit exit_for(const Migration& status) {
  switch (verdict_on(status)) {
    case Resolution::kDone:
      return Exit::kDone;
    case Resolution::kRefused:
      return Exit::kRefused;
    case Resolution::kAborted:
      return Exit::kAborted;
    case Resolution::kDamaged:
      return Exit::kFailed;
    case Resolution::kUnsettled:
      break;
  }
  return Exit::kUnsettled;
}

Report report_outcome(const Migration& status) {
  return {as_json(status), format_outcome(status), exit_for(status)};
}

}  // namespace caravan
