#include "cli/follow.h"

#include <absl/strings/str_join.h>

#include <algorithm>
#include <thread>

#include "base/units.h"
#include "cli/views/migration_views.h"
#include "cli/views/progress.h"
#include "control/placement/order_status.h"
#include "plan/drain_plan.h"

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

constexpr Duration kPollInterval = 20ms;
constexpr Duration kSilencePatience = 30s;

// A drain as a terminal follows it. What it has seen of a leg's end stands, since that may be from
// the registry.
class DrainWatch {
 public:
  DrainWatch(const Client& client, AgentClient source, const api::DrainOrder& order,
             api::Drain drain, std::optional<Instant> deadline, bool alone)
      : client_(client),
        source_(std::move(source)),
        order_(order),
        drain_(std::move(drain)),
        deadline_(deadline),
        alone_(alone) {}

  api::Drain run() && {
    while (!stopped_waiting) {
      if (std::optional<Migration> leg = next_leg()) {
        follow_leg(*leg);
      } else if (!has_more()) {
        break;
      } else if (!refresh()) {
        if (!may_speak_again()) give_up_on_source();
        std::this_thread::sleep_for(kPollInterval);
      } else if (!next_leg() && has_more()) {
        show_save();
        std::this_thread::sleep_for(kPollInterval);
      }
    }
    tell(save_progress_.finish());
    apply_followed();
    if (!stopped_waiting || silent_ || drain_.last_leg_started()) keep_only_arrivals_in_time();
    return std::move(drain_);
  }

 private:
  void apply_followed() {
    for (Migration& leg : *drain_.mutable_legs()) {
      if (!is_final(leg) && followed_.contains(leg.id())) leg = followed_.at(leg.id());
    }
  }

  // The agent's last forecast has not come true for the others.
  void keep_only_arrivals_in_time() {
    if (order_.options().dry_run()) return;
    const Fates fates = fates_of(drain_);
    for (const std::string& vm : std::exchange(*drain_.mutable_vms_in_time(), {})) {
      const auto fate = fates.find(vm);
      const bool safe = fate != fates.end() &&
                        (fate->second == api::Drain::MOVED || fate->second == api::Drain::SAVED);
      *(safe ? drain_.add_vms_in_time() : drain_.add_vms_late()) = vm;
    }
  }

  // An agent that the registry hears is only busy, or starting, perhaps at a new address.
  bool may_speak_again() {
    if (client_.is_direct() || Clock::now() - heard_at_ > kSilencePatience ||
        !client_.registry().is_alive(source_.host()).value_or(false))
      return false;
    source_ = client_.agent(source_.host()).value_or(source_);
    return true;
  }

  // An agent that only stands still would go on to another neighbour, after the command had said
  // that the drain has aborted.
  void give_up_on_source() {
    silent_ = true;
    if (client_.is_direct() || !add_recorded_legs(client_, source_.host(), drain_).ok()) return;
    apply_followed();
    if (sum_up(drain_, source_.host()).state() != Migration::ABORTED) return;
    if (may_be_called_off(order_)) {
      drain_ = call_off_order(client_, source_.host(), drain_, "its agent has fallen silent")
                   .value_or(drain_);
    }
  }

  std::optional<Migration> next_leg() const {
    const auto found = std::ranges::find_if(drain_.legs(), [&](const Migration& leg) {
      return !is_final(leg) && !followed_.contains(leg.id());
    });
    return found != drain_.legs().end() ? std::optional(*found) : std::nullopt;
  }

  // A leg that stays unsettled is reported as that, once no other VM waits.
  bool has_more() const {
    if (drain_.last_leg_started() || silent_ || (deadline_ && Clock::now() > *deadline_))
      return false;
    return !drain_.waiting_vms().empty() || !fresh_ ||
           std::ranges::all_of(drain_.legs(), [&](const Migration& leg) {
             return is_final(leg) || is_final(followed_.at(leg.id()));
           });
  }

  void follow_leg(const Migration& leg) {
    announce(leg);
    followed_[leg.id()] = with_progress([&](const OnStatus& show) {
      return await_end(client_, leg, {deadline_}, [&](const Migration& status) {
        if (drain_.has_deadline() && !drain_.last_leg_started() && !silent_ &&
            Clock::now() >= next_look_ && status.state() != Migration::UNKNOWN)
          refresh();
        return alone_ ? show(status) : !stopped_waiting;
      });
    });
    fresh_ = false;
    if (is_final(followed_.at(leg.id()))) heard_at_ = Clock::now();
  }

  void show_save() {
    if (!alone_ || drain_.saves().empty() || is_final(*drain_.saves().rbegin())) return;
    tell(save_progress_.update(*drain_.saves().rbegin(), Clock::now()));
  }

  bool refresh() {
    constexpr Duration kLookInterval = 500ms;
    apply_followed();
    Result<api::Drain> now = refresh_order(client_, source_, drain_);
    next_look_ = Clock::now() + (now.ok() ? 1 : 4) * kLookInterval;
    if (!now.ok()) return false;
    drain_ = *std::move(now);
    fresh_ = true;
    heard_at_ = Clock::now();
    const std::string text = format_punctuality(drain_, "will be");
    if (!drain_.last_leg_started() && std::exchange(said_, text) != text && !text.empty())
      tell(alone_ ? text : source_.host() + ": " + text);
    return true;
  }

  const Client& client_;
  AgentClient source_;
  const api::DrainOrder& order_;
  api::Drain drain_;
  const std::optional<Instant> deadline_;
  const bool alone_;
  std::map<std::string, Migration> followed_;
  bool fresh_ = false;  // `drain_` is newer than any of those.
  Instant heard_at_ = Clock::now();
  bool silent_ = false;  // For good.
  Instant next_look_;
  std::string said_;
  Progress save_progress_ = Progress::for_standard_error();
};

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

void announce(const Migration& status) {
  tell(fmt::format("Migration {}: {} to {}\n", status.id(), status.source(), status.destination()));
}

api::Drain follow(const Client& client, const AgentClient& source, const api::DrainOrder& order,
                  api::Drain drain, std::optional<Instant> deadline, bool alone) {
  return DrainWatch(client, source, order, std::move(drain), deadline, alone).run();
}

api::Drain await_last_leg(const AgentClient& source, api::Drain drain,
                          const std::function<bool()>& given_up) {
  while (!drain.last_leg_started() && !given_up()) {
    std::this_thread::sleep_for(kPollInterval);
    Result<api::Drain> now = source.get_drain(drain.id());
    if (!now.ok()) break;
    drain = *std::move(now);
  }
  return drain;
}

std::string format_punctuality(const api::Drain& drain, const char* verb) {
  static constexpr int kMostNamed = 40;
  const auto listed = [](const auto& vms) {
    return absl::StrJoin(vms.begin(), vms.begin() + std::min(vms.size(), kMostNamed), " ") +
           (vms.size() > kMostNamed ? " ..." : "");
  };
  const int all = drain.vms_in_time_size() + drain.vms_late_size();
  if (all == 0) return "";
  if (drain.vms_late().empty()) return fmt::format("All VMs {} in time.\n", verb);
  if (drain.vms_in_time().empty()) return fmt::format("None of the VMs {} in time.\n", verb);
  return fmt::format("{} of {} VMs {} in time: {}\nLate: {}\n", drain.vms_in_time_size(), all, verb,
                     listed(drain.vms_in_time()), listed(drain.vms_late()));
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
  const bool is_save = status.destination().empty() && status.wire_bytes() > 0;
  return {as_json(status), is_save ? format_save(status) : format_outcome(status),
          exit_for(status)};
}

}  // namespace caravan
