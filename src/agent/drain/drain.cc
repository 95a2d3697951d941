#include "agent/drain/drain.h"

#include <algorithm>

#include "agent/drain/site.h"
#include "agent/vms/census.h"
#include "agent/vms/quarantine.h"
#include "plan/fate.h"
#include "plan/leg_ids.h"
#include "plan/placement.h"

namespace caravan {
namespace {

using api::Migration;
using Refusal = SiteView::Refusal;

constexpr Duration kPollInterval = 20ms;
constexpr Duration kRetryInterval = 250ms;
constexpr Duration kCommitPatience = 1s;
constexpr Duration kWordPatience = 3s;

// One that is suspended has no guests to show until it has been admitted.
bool is_unanswered(const Migration& leg) {
  return leg.state() == Migration::ADMITTING ||
         (!is_final(leg) && leg.waits_for() == Migration::LINK && leg.guests().empty());
}

void show_as_split(const std::vector<Leg>& legs, api::Placement& placement) {
  placement.clear_split();
  for (const Leg& leg : legs) {
    api::Placement::Group& group = *placement.add_split();
    group.set_destination(leg.host);
    group.mutable_vms()->Assign(leg.vms.begin(), leg.vms.end());
    group.set_need_bytes(leg.need_bytes);
    group.set_tight(leg.tight);
  }
}

void rule_out_all(SiteView& site, const api::Census& group, const std::string& reason) {
  site.pardon_silent();
  for (const api::Host& host : site.open_to(group, Refusal::kOfTheWhole))
    site.note_refusal(host.name(), Refusal::kOfAnything, group, reason);
}

bool is_known_dead(Host& host, const std::string& other) {
  const Result<bool> alive = host.registry.is_alive(other);
  return alive.ok() && !*alive;
}

// An outage between two legs is borne for as long as one of a link. Returns whether it is over.
bool await_registry(Host& host, const api::DrainOrder& order,
                    const std::function<bool()>& stopped) {
  const Instant limit = host.lock.now() + resume_within(order.options());
  do {
    host.platform.sleep(kRetryInterval);
    if (host.registry.is_alive(host.name()).ok()) return true;
  } while (host.lock.now() < limit && !stopped());
  return false;
}

}  // namespace

Drain::Drain(Host& host, Migrations& migrations, Saves& saves, api::DrainOrder order,
             std::string operator_name, Listener on_leg)
    : host_(host),
      migrations_(migrations),
      saves_(saves),
      order_(std::move(order)),
      operator_name_(std::move(operator_name)),
      legs_(host, migrations, order_, operator_name_, std::move(on_leg)) {}

Status Drain::begin() {
  const auto start_first = [&]() -> Status {
    if (!is_one_migration(order_)) {
      close_host();
      if (order_.to_disk()) disk_.emplace(saves_, order_, operator_name_);
      RETURN_IF_ERROR(look_around());
      plan();
      if (due_.size() > 1 || disk_) RETURN_IF_ERROR(check_none_moves());
      while (legs_.empty() && !due_.empty()) RETURN_IF_ERROR(start_due());
      if (!legs_.empty() || !waiting_.empty() || disk_) return ok();
    }
    return start({.host = order_.destination(), .only_choice = true, .options = order_.options()});
  };
  Status status = start_first();
  if (!status.ok()) open_host();
  if (status.ok() && legs_.empty()) disk_ ? void(use_disk(/*moves_over=*/true)) : refuse_the_rest();
  publish(/*last_leg_started=*/is_one_migration(order_));
  return status;
}

void Drain::run() {
  if (is_one_migration(order_)) return;
  for (;; host_.platform.sleep(kPollInterval)) {
    if (punctuality_) punctuality_->observe(host_);
    for (Started& started : legs_) follow(started);
    if (!why_stopped())
      legs_.trim_refused([&](const std::string& vm) { return disk_ || waiting_.contains(vm); });
    start_what_may();
    const bool moves_over = std::ranges::all_of(legs_, &Started::over);
    if (!use_disk(moves_over) && moves_over) break;
    publish(/*last_leg_started=*/false);
  }
  refuse_the_rest();
  open_host();
  publish(/*last_leg_started=*/true);
}

Status Drain::look_around() {
  ASSIGN_OR_RETURN(site_, view_site(host_, order_));
  const VmNames staying(order_.staying().begin(), order_.staying().end());
  const Locked locked(host_.lock);
  for (const std::string& name : staying) RETURN_IF_ERROR(host_.owned(name).status());
  const auto vms = host_.hypervisor.select([&](const Vm& vm) REQUIRES(host_lock) {
    const bool unsavable = vm.saved || is_quarantined(vm);
    return host_.owned(vm.name()).ok() && !staying.contains(vm.name()) && !(disk_ && unsavable);
  });
  if (only_saves(order_)) {  // Nothing is placed, and a save has a survey of its own.
    for (const auto& vm : vms) group_.add_guests()->set_name(vm->name());
  } else {
    group_ = survey(host_.hypervisor, vms);
  }
  waiting_ = names_in(group_);
  if (order_.deadline_ms() > 0) punctuality_.emplace(order_, group_, *site_, legs_.ordered_at());
  return ok();
}

// A leg checks this for its own VMs, but by then the others would have started.
Status Drain::check_none_moves() const {
  const Locked locked(host_.lock);
  for (const std::string& name : waiting_) {
    const std::shared_ptr<Vm> vm = host_.hypervisor.find(name);
    if (!vm || vm->observer == nullptr) continue;
    const std::string id = migration_of(vm->metadata().migration.str());
    if (const auto outbound = migrations_.find(id); outbound.ok() && (*outbound)->dry_run())
      continue;
    return error(Code::kFailedPrecondition, "VM {} is in migration {}; try again when that is over",
                 name, id);
  }
  return ok();
}

// Under a deadline, what is on its way in is safer where it comes from.
void Drain::close_host() {
  if (order_.options().dry_run()) return;
  const Locked locked(host_.lock);
  host_.drains.insert(order_.id());
  closed_ = true;
  if (order_.deadline_ms() > 0) host_.turn_arrivals_away(host_.name() + " has a deadline");
}

void Drain::open_host() {
  if (disk_) saves_made_ = disk_->statuses();
  disk_.reset();
  const Locked locked(host_.lock);
  if (std::exchange(closed_, false)) host_.drains.erase(host_.drains.find(order_.id()));
}

void Drain::follow(Started& started) {
  if (started.over) return;
  const int confirmed = started.last.committed_vms_size();
  const Migration& leg = started.last = started.outbound->status();
  if (leg.committed_vms_size() != confirmed) started.committing_since.reset();
  started.over = is_final(leg) || awaits_operator(leg);
  if (punctuality_) punctuality_->follow(leg, host_.lock.now());
  if (leg.state() == Migration::REFUSED || (started.over && started.outbound->found_it_crowded())) {
    started.last.set_state(Migration::REFUSED);
    started.answered = true;
    return note_refusal(started);
  }
  if (!is_unanswered(leg) && !std::exchange(started.answered, true)) {
    if (leg.destination_free_bytes() > 0)
      site_->note_room(started.leg.host, leg.destination_free_bytes());
    site_->note_arrival(started.leg.host, part_of(group_, vms_of(leg)));
  }
  if (started.overtaken && leg.state() == Migration::COMMITTED) {  // Its host was only slow.
    second_round_ = false;
    must_plan_ |= due_.empty();
  }
  if (leg.state() == Migration::ABORTED || (punctuality_ && awaits_operator(leg)))
    return note_abort(started);
  if (leg.state() != Migration::COMMITTING && leg.state() != Migration::UNCONFIRMED)
    return started.committing_since.reset();
  if (!started.committing_since) started.committing_since = host_.lock.now();
  if (host_.lock.now() - *started.committing_since >= kCommitPatience) note_slow_commit(started);
}

// A destination that dies between its list and its word holds all later VMs of the leg. A cancel
// frees those, and the word still lifts the quarantine of the others.
void Drain::note_slow_commit(Started& started) {
  const Migration& leg = started.last;
  const auto is_held = [](const auto& guest) { return guest.phase() < Migration::Guest::KEPT; };
  if (punctuality_ && leg.state() == Migration::UNCONFIRMED &&
      host_.lock.now() - *started.committing_since >= kWordPatience &&
      std::ranges::any_of(leg.guests(), is_held)) {
    migrations_.cancel(leg.id(), "its commit is unconfirmed, and the other VMs have a deadline")
        .IgnoreError();
    started.committing_since.reset();
  }
  if (due_.empty() || std::exchange(started.overtaken, true)) return;
  site_->note_refusal(started.leg.host, Refusal::kSilent, part_of(group_, vms_of(leg)),
                      fmt::format("it has not confirmed migration {}", leg.id()));
  must_plan_ = true;
}

// Only a destination that has weighed the offer says how much room it has. If that is news, the
// plan was made from old figures, and the host may yet take less.
void Drain::note_refusal(const Started& started) {
  const Migration& leg = started.last;
  const std::string& host = started.leg.host;
  // Only the registry's answer to the first leg shows whether the order has been called off. A
  // later one is forbidden if the rules have changed, or the command has gone with its turns.
  const bool is_first = leg.id() == order_.id();
  const bool unrecorded = !started.outbound->is_on_record();
  if (unrecorded && (is_first || started.outbound->was_forbidden())) {
    const Bindings bound = site_->bindings_of(part_of(group_, vms_of(leg)));
    take_back(leg);
    if (is_first || bound.empty())
      return disk_ ? rule_out_all(*site_, group_, leg.reason()) : stop(leg.reason());
    for (const Binding& binding : bound) {
      waiting_.erase(binding.vm);
      if (disk_) for_disk_.insert(binding.vm);
    }
    return;
  }
  if (unrecorded && !is_known_dead(host_, host) && !disk_) {
    take_back(leg);
    if (!await_registry(host_, order_, [this] { return why_stopped().has_value(); }))
      stop(leg.reason());
    return;
  }
  const uint64_t found = leg.destination_free_bytes();
  const uint64_t believed = room_bytes(site_->host(host));
  if (found > 0 && found < believed - believed / 8) {
    site_->note_room(host, found);
  } else {
    const bool whole = leg.vms_size() == group_.guests_size();
    site_->note_refusal(host,
                        leg.waits_for() == Migration::LINK ? Refusal::kSilent
                        : found > 0 && whole               ? Refusal::kOfTheWhole
                                                           : Refusal::kOfAnything,
                        part_of(group_, vms_of(leg)), "it refused: " + leg.reason());
  }
  take_back(leg);
}

// Another neighbour is tried only if the failure may be this one's, and nothing needs an operator.
// A deadline leaves no time for one, so the VMs that are sound go on.
void Drain::note_abort(const Started& started) {
  const Migration& leg = started.last;
  const auto is_sound = [&](const auto& vm) {
    const Locked locked(host_.lock);
    return vm.second == api::Drain::MOVED ||
           (vm.second == api::Drain::AT_HOME && host_.owned(vm.first).ok());
  };
  const bool harmless =
      leg.mismatches().empty() && std::ranges::all_of(fates_of({&leg, 1}), is_sound);
  if (order_.options().dry_run() || (!harmless && !punctuality_))
    return stop(fmt::format("migration {} has aborted: {}", leg.id(), leg.reason()));
  if (leg.destination_free_bytes() > 0 && !order_.no_cordon()) {
    const Result<HostEntry> self = host_.registry.host(host_.name());
    if (self.ok() && !self->cordoned) return stop("its cordon has been lifted");
  }
  site_->note_refusal(started.leg.host, Refusal::kOfAnything, part_of(group_, vms_of(leg)),
                      fmt::format("migration {} to it has aborted", leg.id()));
  take_back(leg);
}

void Drain::take_back(const Migration& leg) {
  for (const auto& [vm, fate] : fates_of({&leg, 1})) {
    const Locked locked(host_.lock);
    if (fate == api::Drain::AT_HOME || (fate == api::Drain::UNKNOWN && host_.idle(vm).ok()))
      waiting_.insert(vm);
  }
  must_plan_ = true;
}

// A plan waits for the answers to the last, and the others of a plan for the first to be on record.
bool Drain::may_start() const {
  if (waiting_.empty() || why_stopped() || (disk_ && !must_plan_ && due_.empty())) return false;
  return std::ranges::none_of(legs_, [&](const Started& each) {
    if (each.over) return false;
    if (one_by_one_) return !each.overtaken && each.last.state() != Migration::RELEASING;
    return !each.answered &&
           (must_plan_ || (legs_.offers() == 1 && !each.outbound->is_on_record()));
  });
}

void Drain::plan() {
  const api::Census rest = part_of(group_, waiting_);
  if (punctuality_) punctuality_->observe(host_);
  const GrowthRates growth = punctuality_ ? punctuality_->growth() : GrowthRates();
  DrainPlan plan = plan_drain(order_, rest, *site_, growth);
  patient_ = plan.legs.empty() && !second_round_ && site_->pardon_silent();
  if (patient_) {
    second_round_ = true;
    plan = plan_drain(order_, rest, *site_, growth);
  }
  due_.assign(plan.legs.begin(), plan.legs.end());
  if (waiting_.empty()) due_.clear();
  one_by_one_ = plan.one_by_one;
  if (!waiting_.empty()) placement_ = std::move(plan.placement);
  must_plan_ = false;
  if (punctuality_) punctuality_->expect(plan.legs, *site_);
}

void Drain::start_what_may() {
  while (may_start()) {
    if (must_plan_) plan();
    if (due_.empty()) break;
    const Status status = start_due();
    if (status.ok()) continue;
    if (disk_) {
      due_.clear();
    } else if (absl::IsUnavailable(status) &&
               await_registry(host_, order_, [this] { return why_stopped().has_value(); })) {
      must_plan_ = true;
    } else {
      stop(message_of(status));
    }
  }
}

// It passes over the VMs that have gone since the survey.
Status Drain::start_due() {
  Leg leg = std::move(due_.front());
  due_.pop_front();
  leg.only_choice = patient_ || (leg.only_choice && !second_round_);
  while (true) {
    const size_t gone = std::erase_if(leg.vms, [&](const std::string& vm) {
      const Locked locked(host_.lock);
      return !host_.owned(vm).ok() && waiting_.erase(vm) > 0;
    });
    if (leg.vms.empty()) return ok();
    Status status = start(leg);
    if (!absl::IsNotFound(status)) return status;
    if (const auto entry = host_.registry.host(leg.host); absl::IsNotFound(entry.status())) {
      site_->note_refusal(leg.host, Refusal::kOfAnything, group_, "it has been deleted");
      must_plan_ = true;
      return ok();
    }
    const Locked locked(host_.lock);
    const auto is_here = [&](const auto& vm) REQUIRES(host_lock) { return host_.owned(vm).ok(); };
    if (gone == 0 && std::ranges::all_of(leg.vms, is_here)) return status;
  }
}

Status Drain::start(Leg leg) {
  const bool all =
      leg.vms.empty() || (std::ssize(leg.vms) == group_.guests_size() && !punctuality_ && !disk_);
  ASSIGN_OR_RETURN(const VmNames taken, legs_.start(std::move(leg), all));
  for (const std::string& vm : taken) waiting_.erase(vm);
  return ok();
}

// Returns whether the disk has work. The first leg is always made, since it closes the host.
bool Drain::use_disk(bool moves_over) {
  if (!disk_) return false;
  const std::optional<std::string> stopped = why_stopped();
  if (stopped) disk_->cancel(*stopped);
  publish(/*last_leg_started=*/false, /*judges=*/moves_over);
  const VmNames chosen = plan_save(order_, status(), moves_over, legs_.age());
  for (const std::string& vm : chosen) {
    const bool is_free = waiting_.erase(vm) > 0 || order_.options().dry_run();
    if (is_free && given_to_disk_.insert(vm).second) for_disk_.insert(vm);
    must_plan_ |= is_free && !due_.empty();
  }
  for (const Started& started : legs_) {
    const auto is_chosen = [&](const std::string& vm) { return chosen.contains(vm); };
    if (!started.over && std::ranges::any_of(started.last.vms(), is_chosen))
      started.outbound->cancel("it would miss the deadline, so its VMs are saved");
  }
  if (disk_->busy()) return true;
  if (stopped) waiting_.merge(for_disk_);
  const bool closes =
      moves_over && disk_->statuses().empty() && (legs_.empty() || !order_.options().dry_run());
  if (stopped || (for_disk_.empty() && !closes)) return false;
  disk_->start(legs_.take_id(), std::exchange(for_disk_, {}));
  return true;
}

// For VMs that have been in an aborted leg, that says enough.
void Drain::refuse_the_rest() {
  VmNames vms = std::exchange(waiting_, {});
  for (const Started& started : legs_) {
    for (const std::string& vm : started.last.vms()) vms.erase(vm);
  }
  if (vms.empty()) return;
  legs_.refuse(part_of(group_, vms),
               why_stopped().value_or(why_none_fits(host_.name(), placement_)));
}

std::optional<std::string> Drain::why_stopped() const {
  const Duration limit = order_.options().timeout_ms() * 1ms;
  if (limit > 0s && legs_.age() >= limit) return "the drain has run out of time";
  const MutexLock lock(mutex_);
  return stopped_;
}

void Drain::stop(const std::string& reason) {
  const MutexLock lock(mutex_);
  if (!stopped_) stopped_ = reason;
}

bool Drain::has_leg(const std::string& migration) const {
  return leg_number(order_.id(), migration).has_value();
}

void Drain::publish(bool last_leg_started, bool judges) {
  api::Drain status;
  status.set_id(order_.id());
  status.set_last_leg_started(last_leg_started);
  status.set_has_deadline(order_.deadline_ms() > 0);
  status.set_placed(std::ranges::all_of(legs_, &Started::answered) && !may_start());
  if (last_leg_started) status.set_placed(true);
  status.mutable_waiting_vms()->Assign(waiting_.begin(), waiting_.end());
  *status.mutable_placement() = placement_;
  std::vector<std::shared_ptr<Outbound>> outbounds;
  for (const Started& started : legs_) {
    *status.add_legs() = started.last;
    // Until `follow` has seen a leg's end, it is not known whether another comes of it.
    outbounds.push_back(last_leg_started ? started.outbound : nullptr);
  }
  const std::vector<Leg> admitted = legs_.admitted();
  if (admitted.size() > 1) show_as_split(admitted, *status.mutable_placement());
  const std::vector<Migration> saves = disk_ ? disk_->statuses() : saves_made_;
  status.mutable_saves()->Assign(saves.begin(), saves.end());
  status.mutable_waiting_vms()->Add(for_disk_.begin(), for_disk_.end());
  if (std::ranges::count(saves, Migration::ADMITTING, &Migration::state) > 0)
    status.set_placed(false);
  if (punctuality_)
    punctuality_->judge(admitted, host_.lock.now(), last_leg_started || judges, status);
  const MutexLock lock(mutex_);
  status_ = std::move(status);
  outbounds_ = std::move(outbounds);
}

api::Drain Drain::status() const {
  MutexLock lock(mutex_);
  api::Drain status = status_;
  const auto outbounds = outbounds_;
  lock.unlock();
  for (int i = 0; i < status.legs_size(); ++i) {
    if (outbounds[i]) *status.mutable_legs(i) = outbounds[i]->status();
  }
  for (const auto& [vm, fate] : fates_of(status)) (*status.mutable_fates())[vm] = fate;
  return status;
}

}  // namespace caravan
