#include "cli/deadline.h"

#include <absl/strings/str_join.h>

#include <algorithm>
#include <set>

#include "cli/deadline_views.h"
#include "cli/follow.h"
#include "cli/migration_views.h"
#include "cli/progress.h"
#include "control/client/migrations.h"
#include "control/fleet/deadline_drain.h"

namespace caravan {
namespace {

using api::Migration;

// A VM on the edge must not fill the screen.
constexpr Duration kForecastInterval = 2s;

std::string format_refused(const DeadlineStatus& drain) {
  std::map<std::string, std::vector<std::string>> by_reason;
  for (const auto& [vm, reason] : drain.refused) by_reason[reason].push_back(vm);
  std::string text;
  for (const auto& [reason, vms] : by_reason)
    text += fmt::format("No place for {}: {}.\n", absl::StrJoin(vms, ", "), reason);
  return text;
}

// Tells each piece of news once, above the line of progress.
class Commentary {
 public:
  explicit Commentary(const MoveFlags& flags)
      : silent_(flags.dry_run || flags.detach || !flags.shows_progress) {}
  ~Commentary() { tell(progress_.finish()); }

  void update(const DeadlineStatus& drain) {
    if (silent_) return;
    std::string news = if_new(format_refused(drain), refused_);
    for (const Migration& part : drain.migrations) {
      if (part.state() == Migration::ADMITTING || part.state() == Migration::REFUSED ||
          !announced_.insert(part.id()).second)
        continue;
      news += fmt::format("Migration {}: {} to {}\n", part.id(), part.source(), part.destination());
    }
    const Migration whole = drain.as_one();
    const Instant now = Clock::now();
    if (!is_final(whole) && (forecast_.empty() || now - forecast_at_ > kForecastInterval)) {
      news += if_new(format_forecast(whole), forecast_);
      forecast_at_ = now;
    }
    if (!news.empty()) tell(progress_.finish() + news);
    tell(progress_.update(whole, now));
  }

 private:
  static std::string if_new(const std::string& text, std::string& last) {
    return std::exchange(last, text) == text ? "" : text;
  }

  const bool silent_;
  Progress progress_ = Progress::for_standard_error();
  std::set<std::string> announced_;
  std::string refused_;
  std::string forecast_;
  Instant forecast_at_;
};

Exit exit_of(const DeadlineStatus& drain, const Migration& whole, const MoveFlags& flags) {
  if (is_final(whole)) {
    const bool troubled =
        std::ranges::count(drain.migrations, Exit::kFailed,
                           [](const Migration& part) { return exit_for(part); }) > 0;
    return std::max(exit_for(whole), troubled ? Exit::kFailed : Exit::kDone);
  }
  if (flags.dry_run) return Exit::kFailed;
  return flags.detach && !stopped_waiting ? Exit::kDone : exit_for(whole);
}

}  // namespace

Result<Report> move_by_deadline(const Client& client, const MoveFlags& flags,
                                const GivenUp& given_up, Instant ordered_at) {
  if (flags.source == flags.destination) {
    return invalid("{} is both the source and the destination: name another host with --to",
                   flags.source);
  }
  DrainOrder order{.source = flags.source,
                   .staying = flags.vms,
                   .options = flags.options,
                   .ignore_rules = flags.ignore_rules,
                   .given_up = given_up,
                   .destination = flags.destination,
                   .among = flags.among};
  order.options.set_dry_run(flags.dry_run);
  catch_interrupts();
  Commentary commentary(flags);
  ASSIGN_OR_RETURN(const DeadlineStatus drain,
                   drain_by_deadline(client, {order, ordered_at, flags.detach,
                                              [](const std::string& warning) { warn(warning); },
                                              std::bind_front(&Commentary::update, &commentary)}));
  const Migration whole = drain.as_one();
  Json json = as_json(whole);
  json["groups"] = as_json(drain.migrations);
  std::string text;
  for (const Migration& part : drain.migrations) text += format_outcome(part);
  text += format_refused(drain) + format_forecast(whole);
  return Report{std::move(json), std::move(text), exit_of(drain, whole, flags)};
}

}  // namespace caravan
