#include "control/fleet/deadline_drain.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "base/mutex.h"
#include "control/client/migrations.h"
#include "control/client/parallel.h"
#include "control/client/unsettled.h"
#include "control/fleet/deadline_takeover.h"
#include "control/fleet/placement.h"
#include "migration/policy/tuning.h"

namespace caravan {
namespace {

using api::Migration;

// A host that is short of room is offered this much less, and twice as much less each further time.
constexpr double kFirstCut = 1.0 / 32;
constexpr int kMostAborts = 3;  // By one host.
constexpr int kMostSurveys = 3;
// With another neighbour to turn to, a lost link is not worth the usual wait.
constexpr Duration kResumeWithin = 2s;
constexpr Duration kRestartTime = 1s;
// For a commit to be confirmed, and for a detached drain to be forecast.
constexpr Duration kPatience = 5s;

bool has_failed(const Migration& status) {
  return status.state() == Migration::ABORTED || status.state() == Migration::REFUSED;
}

// An operator has ended it, or it has left something that an operator must see first.
bool is_not_to_be_repeated(const Migration& status) {
  return status.reason().starts_with("cancelled") || status.reason().starts_with("timed out") ||
         !status.suspect_vms().empty();
}

class DeadlineDrain {
 public:
  DeadlineDrain(const Client& client, const DeadlineOrder& order)
      : client_(client), order_(order) {}

  Result<DeadlineStatus> run() {
    for (int surveys = 1; surveys <= kMostSurveys && (surveys == 1 || has_stragglers());
         ++surveys) {
      const Status moved = move_all();
      if (parts_.empty() || is_unsettled(moved)) RETURN_IF_ERROR(moved);
      if (!moved.ok()) order_.warn(message_of(moved));
    }
    if (dry_run() && order_.drain.among.bookings != nullptr) book_room();
    return status();
  }

 private:
  struct Part {
    Migration status;
    uint64_t need_bytes = 0;
    bool followed = true;      // Until its end has been dealt with, or it is left unsettled.
    bool ordinary = false;     // It was adopted, and has no deadline.
    bool unconfirmed = false;  // It has just been left for that.
    TimelyMoves timely;
  };
  struct Record {
    int failures = 0;
    int aborts = 0;
    std::string reason;  // Of the last.
  };

  Status move_all() {
    ASSIGN_OR_RETURN(facts_, gather_facts(client_, order_.drain, order_.warn));
    passed_over_.clear();
    if (parts_.empty() && !dry_run()) RETURN_IF_ERROR(take_over_others());
    surveyed_after_ = parts_.size();
    RETURN_IF_ERROR(start(plan()));
    if (parts_.empty()) RETURN_IF_ERROR(start_without_hope());
    while (std::ranges::any_of(parts_, &Part::followed)) {
      watch();
      bool failed = take_ends();
      if (stopped()) break;
      failed |= free_the_stranded();
      if (failed) make_way();
      if (failed || spread()) {
        RETURN_IF_ERROR(start(plan()));
      } else if (order_.detach) {
        break;
      }
    }
    return ok();
  }

  // If an adopted migration fails, the next survey finds its VMs.
  Status take_over_others() {
    ASSIGN_OR_RETURN(const Takeover takeover,
                     take_over(client_, order_.drain, facts_, order_.ordered_at, order_.warn));
    for (const Migration& status : takeover.adopted) {
      parts_.push_back({.status = status, .ordinary = status.deadline_seconds() == 0});
      passed_over_.insert(status.vms().begin(), status.vms().end());
      spread_weighed_ = true;
    }
    room_is_coming_ = takeover.cancelled_any;
    if (!takeover.cancelled_any) return ok();
    ASSIGN_OR_RETURN(facts_, gather_facts(client_, order_.drain, order_.warn));
    return ok();
  }

  bool stopped() const { return stopped_ || !check_not_given_up(order_.drain.given_up).ok(); }
  bool dry_run() const { return order_.drain.options.dry_run(); }
  double seconds_left() const {
    return to_seconds(order_.ordered_at +
                      Duration(order_.drain.options.deadline().within_ms() * 1ms) - Clock::now());
  }

  // For the VMs that are in no migration, or `afresh` for all that have yet to move.
  DeadlinePlan plan(bool afresh = false) {
    facts_.seconds_left = seconds_left();
    facts_.placed.clear();
    for (const std::string& vm : passed_over_) facts_.placed[vm] = "";
    for (const Part& part : std::span(parts_).subspan(surveyed_after_)) {
      const Migration& status = part.status;
      for (const std::string& vm : afresh || has_failed(status) || awaits_operator(status)
                                       ? status.committed_vms()
                                       : status.vms())
        facts_.placed[vm] = status.destination();
      for (const std::string& vm : status.quarantined_vms())
        facts_.placed[vm] = status.destination();
    }
    return plan_for_deadline(facts_);
  }

  std::string why_left_out(const std::string& name) const {
    const auto vm = std::ranges::find(facts_.group.guests(), name, &api::Census::Guest::name);
    std::string why;
    for (const auto& [host, record] : records_) why = record.reason;
    for (const Refuge& refuge : facts_.refuges) {
      why = why_refused(*vm, refuge.host);
      if (why.empty()) return "there is no room";
    }
    return why.empty() ? "no neighbour takes VMs" : why;
  }

  api::StartMigrationRequest request_for(const DeadlinePlan::Group& group) const {
    api::StartMigrationRequest request;
    request.set_destination(group.destination);
    request.mutable_vms()->Assign(group.vms.begin(), group.vms.end());
    api::MigrationOptions& options = *request.mutable_options() = order_.drain.options;
    if (!options.has_resume_within_ms() && facts_.refuges.size() > 1 && !order_.detach)
      options.set_resume_within_ms(kResumeWithin / 1ms);
    api::Deadline& deadline = *options.mutable_deadline();
    deadline.set_spent_ms((Clock::now() - order_.ordered_at) / 1ms);
    deadline.mutable_priorities()->insert(facts_.priorities.begin(), facts_.priorities.end());
    deadline.set_own_link(facts_.refuges.front().bytes_per_s > 0);
    for (const auto& [vm, why] : refused_) deadline.add_vms_refused(vm);
    return request;
  }

  Status start(const DeadlinePlan& plan) {
    refused_.clear();
    for (const std::string& vm : plan.left_out) refused_.emplace_back(vm, why_left_out(vm));
    std::ranges::reverse(refused_);
    const auto started = map_in_parallel(plan.groups, [&](const DeadlinePlan::Group& group) {
      return start_migration(client_, order_.drain.source, request_for(group),
                             order_.drain.ignore_rules, order_.drain.given_up);
    });
    Status failure;
    for (size_t i = 0; i < started.size(); ++i) {
      if (started[i].ok()) parts_.push_back({*started[i], plan.groups[i].need_bytes});
      failure.Update(started[i].status());
      for (const std::string& vm : plan.groups[i].vms) {
        if (!started[i].ok() || std::ranges::count(started[i]->vms(), vm) == 0)
          passed_over_.insert(vm);
      }
    }
    if (failure.ok() || std::ranges::none_of(parts_, &Part::followed)) return failure;
    order_.warn(message_of(failure));
    return ok();
  }

  // So that the end is on record like any other, and a refusal has the destination's own figures.
  Status start_without_hope() {
    if (!facts_.refuges.empty() && !refused_.empty()) {
      DeadlinePlan only_first = plan();
      only_first.groups = {{facts_.refuges.front().host.name(), {only_first.left_out.front()}}};
      only_first.left_out.erase(only_first.left_out.begin());
      return start(only_first);
    }
    DrainOrder ordinary = order_.drain;
    ordinary.options.clear_deadline();
    ASSIGN_OR_RETURN(const PlacedDrain placed, place_drain(client_, ordinary));
    for (const Migration& status : placed.migrations) parts_.push_back({status});
    return ok();
  }

  // Until all have ended, or there is something to decide.
  void watch() {
    std::vector<Part*> followed;
    for (Part& part : parts_) {
      if (part.followed) followed.push_back(&part);
    }
    Mutex mutex;
    const Instant began = Clock::now();
    const auto calls_for_a_decision = [&] {
      const auto awaited = [](const Part* part) {
        return !is_final(part->status) && !has_forecast(part->status);
      };
      if (order_.detach && Clock::now() - began > kPatience) return true;
      return stopped() ||
             ((order_.detach || !spread_weighed_) && std::ranges::none_of(followed, awaited)) ||
             std::ranges::any_of(followed, has_failed, &Part::status);
    };
    map_in_parallel(followed, [&](Part* part) {
      Instant confirmed_at = Clock::now();
      const Result<Migration> last =
          watch_migration(client_, part->status, [&](const Migration& now) {
            const MutexLock lock(mutex);
            if (now.state() != Migration::UNCONFIRMED ||
                now.committed_vms_size() != part->status.committed_vms_size())
              confirmed_at = Clock::now();
            part->status = now;
            if (part->ordinary) add_forecast(part->status, seconds_left());
            part->timely.follow(part->status, seconds_left());
            part->unconfirmed = Clock::now() - confirmed_at >= kPatience && !awaits_operator(now);
            part->followed = !part->unconfirmed && !awaits_operator(now);
            order_.on_status(status());
            return part->followed && !calls_for_a_decision();
          });
      const MutexLock lock(mutex);
      if (!last.ok()) part->status.mutable_reason()->append(", and the outcome is not known");
      stopped_ |= !last.ok();
      return 0;
    });
  }

  // Returns whether any has failed. Its host is then offered less, and after the others.
  bool take_ends() {
    bool failed = false;
    for (Part& part : parts_) {
      const Migration& status = part.status;
      if (!is_final(status) || !std::exchange(part.followed, false) || !has_failed(status))
        continue;
      failed = true;
      stopped_ |=
          is_not_to_be_repeated(status) || (!has_figures(status) && !answers(status.source()));
      const auto refuge = std::ranges::find(facts_.refuges, status.destination(),
                                            [](const Refuge& each) { return each.host.name(); });
      if (refuge == facts_.refuges.end()) continue;
      if (!has_figures(status) && !stopped_) await_release(client_, status);
      if (status.state() == Migration::REFUSED && !status.short_of_room() &&
          !order_.drain.ignore_rules && learn_rules(client_, status, facts_))
        continue;
      Record& record = records_[status.destination()];
      record.reason = status.reason();
      const double kept = 1 - kFirstCut * (1U << record.failures++);
      const bool aborted = status.state() == Migration::ABORTED;
      if (kept <= 0 || !status.mismatches().empty() ||
          (aborted ? ++record.aborts >= kMostAborts : !status.short_of_room())) {
        facts_.refuges.erase(refuge);
        continue;
      }
      const uint64_t too_much =
          aborted ? refuge->room_bytes : std::min(part.need_bytes, refuge->room_bytes);
      refuge->room_bytes = static_cast<uint64_t>(kept * static_cast<double>(too_much));
      if (!aborted && status.destination_free_bytes() > 0) {  // Another drain may have come first.
        const uint64_t lacking =
            status.footprint_bytes() -
            std::min(status.footprint_bytes(), status.destination_free_bytes());
        refuge->room_bytes = std::min(refuge->room_bytes, too_much - std::min(too_much, lacking));
      }
      std::rotate(refuge, refuge + 1, facts_.refuges.end());
    }
    return failed;
  }

  bool answers(const std::string& host) const {
    const Result<AgentClient> agent = client_.agent(host);
    return agent.ok() && agent->get_host().ok();
  }

  // A destination that has died without its word holds up the VMs of all later waves. A cancel
  // frees them, and puts only that wave's copies in quarantine, until the word comes.
  bool free_the_stranded() {
    bool freed = false;
    for (Part& part : parts_) {
      if (!std::exchange(part.unconfirmed, false)) continue;
      const std::string host = part.status.destination();
      const Result<HostEntry> entry = client_.registry().host(host);
      if (!entry.ok() || (entry->alive && answers(host))) continue;
      std::erase_if(facts_.refuges, [&](const Refuge& each) { return each.host.name() == host; });
      records_[host].reason = fmt::format("host {} does not answer", host);
      if (facts_.refuges.empty()) continue;
      cancel(part);
      freed = true;
    }
    return freed;
  }

  void cancel(Part& part) {
    const Result<AgentClient> source = client_.agent(order_.drain.source);
    if (!source.ok() || !source->cancel_migration(part.status.id()).ok()) return;
    const Instant began = Clock::now();
    const auto take = [&](const Migration& now) {
      part.status = now;
      return Clock::now() - began < kPatience;
    };
    watch_migration(client_, part.status, take).IgnoreError();
    part.followed &= !is_final(part.status);
  }

  // Ends the migrations that are under way, so that their VMs can be planned for afresh.
  void call_off() {
    for (Part& part : parts_) {
      if (part.followed) cancel(part);
    }
    if (dry_run()) parts_.clear();
  }

  // After a failure, VMs of lower priority may hold the room that others now lack.
  void make_way() {
    const auto priorities_left_out = [&](bool afresh) {
      std::vector<int64_t> priorities;
      for (const std::string& vm : plan(afresh).left_out)
        priorities.push_back(facts_.priority_of(vm));
      return priorities;
    };
    if (priorities_left_out(/*afresh=*/true) < priorities_left_out(/*afresh=*/false)) call_off();
  }

  // Once, as soon as VMs are known to be late: whether several links would save more. A limit on
  // the bandwidth holds for all of them together.
  bool spread() {
    if (std::exchange(spread_weighed_, true)) return false;
    const DeadlineStatus now = status();
    const Migration& first = now.migrations.front();
    if (now.migrations.size() > 1 || first.vms_in_time_size() == first.vms_size() ||
        order_.drain.options.bandwidth_bits_per_s() > 0)
      return false;
    const Result<AgentClient> source = client_.agent(order_.drain.source);
    if (!source.ok()) return false;
    std::vector<Refuge> others = find_own_links(*source, first, facts_.refuges);
    if (others.empty()) return false;

    std::swap(facts_.refuges, others);
    const DeadlinePlan wide = plan(/*afresh=*/true);
    const double allowed_s = policy::kSteadyShare * (seconds_left() - to_seconds(kRestartTime));
    const auto in_time = [&](const std::string& vm) {
      return facts_.placed.contains(vm) ||
             (wide.sent_s.contains(vm) && wide.sent_s.at(vm) < allowed_s);
    };
    const bool helps = wide.left_out.size() <= refused_.size() &&
                       std::ranges::all_of(first.vms_in_time(), in_time) &&
                       std::ranges::count_if(first.vms(), in_time) > first.vms_in_time_size();
    if (helps) call_off();
    if (!helps) std::swap(facts_.refuges, others);
    return helps;
  }

  void book_room() const {
    for (const Part& part : parts_) {
      if (part.status.state() != Migration::FITS) continue;
      api::Census group = facts_.group;
      group.clear_guests();
      for (const api::Census::Guest& vm : facts_.group.guests()) {
        if (std::ranges::count(part.status.vms(), vm.name()) > 0) *group.add_guests() = vm;
      }
      order_.drain.among.bookings->groups.emplace_back(part.status.destination(), std::move(group));
    }
  }

  // VMs that were busy, have come since the survey, or may have room by now.
  bool has_stragglers() const {
    if (stopped() || dry_run() || !is_final(status().as_one())) return false;
    const Result<AgentClient> source = client_.agent(order_.drain.source);
    const Result<AgentClient::Vms> left = source.ok() ? source->list_vms() : source.status();
    return left.ok() && std::ranges::any_of(*left, [&](const api::Vm& vm) {
             const bool surveyed = std::ranges::count(facts_.group.guests(), vm.name(),
                                                      &api::Census::Guest::name) > 0;
             return vm.migration().empty() &&
                    std::ranges::count(order_.drain.staying, vm.name()) == 0 &&
                    (!surveyed || room_is_coming_ || passed_over_.contains(vm.name()));
           });
  }

  // A refusal has left no trace, so it is told only if there is nothing else to tell.
  DeadlineStatus status() const {
    DeadlineStatus status{.refused = refused_};
    for (const Part& part : parts_) {
      if (part.status.state() != Migration::REFUSED) status.migrations.push_back(part.status);
    }
    if (status.migrations.empty()) status.migrations.push_back(parts_.back().status);
    return status;
  }

  const Client& client_;
  const DeadlineOrder& order_;
  DeadlineFacts facts_;
  std::vector<Part> parts_;
  size_t surveyed_after_ = 0;              // So many of them had ended by the survey in `facts_`.
  std::map<std::string, Record> records_;  // By host.
  std::set<std::string> passed_over_;      // By the source, as busy or gone.
  std::vector<std::pair<std::string, std::string>> refused_;
  bool room_is_coming_ = false;  // A cancelled migration's destination may yet have to free it.
  bool spread_weighed_ = false;
  bool stopped_ = false;
};

}  // namespace

Result<DeadlineStatus> drain_by_deadline(const Client& client, const DeadlineOrder& order) {
  return DeadlineDrain(client, order).run();
}

}  // namespace caravan
