#include "plan/drain_plan.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/units.h"
#include "plan/placement.h"
#include "plan/split.h"
#include "plan/waves.h"

namespace caravan {
namespace {

using Refusal = SiteView::Refusal;

// Under a deadline, another neighbour is tried rather than a silent one waited for any longer.
constexpr uint64_t kHurriedResumeWithinMs = 1500;

// Those that can take the whole group, the best first. All are added to `placement`.
std::vector<api::Host> find_fitting(const api::Census& group, const SiteView& site,
                                    api::Placement& placement) {
  const Bindings bound = site.bindings_of(group);
  std::vector<api::Host> fitting;
  std::vector<api::Placement::Candidate> open;
  std::vector<api::Placement::Candidate> closed;
  for (api::Host& host : site.open_to(group)) {
    if (const std::string why = site.rules().why_barred(bound, host.name()); !why.empty()) {
      closed.push_back(ruled_out(group, host, why));
    } else if (open.emplace_back(assess(group, host)).fits()) {
      fitting.push_back(std::move(host));
    }
  }
  std::ranges::copy(site.refusers(), std::back_inserter(closed));
  if (fitting.empty()) std::swap(open, closed);  // Then they say best what is in the way.
  for (const auto* const some : {&open, &closed})
    placement.mutable_candidates()->Add(some->begin(), some->end());
  return fitting;
}

// Several parts, or none. As a last resort, it gives one to a host that found the whole too large.
Split divide(const api::Census& group, const SiteView& site, bool last_resort) {
  const Bindings bound = site.bindings_of(group);
  Split split = propose_split(group, site.open_to(group), bound, site.rules());
  if (split.empty() && last_resort && site.has(Refusal::kOfTheWhole))
    split = propose_split(group, site.open_to(group, Refusal::kOfTheWhole), bound, site.rules());
  return split.size() > 1 ? split : Split();
}

// Only a clear difference is worth a second offer, and none is if the VMs can still grow in full.
uint64_t least_room(const api::Census& group, const api::Host& best, const api::Host& next) {
  const uint64_t need = need_bytes(group, best);
  const uint64_t as_next =
      std::min(room_bytes(best), need + headroom_with(group, next).spare_bytes);
  return std::min(as_next / 4 * 3, need + headroom_with(group, best).growth_bytes);
}

Leg leg_for_all(const api::Census& group, const std::vector<api::Host>& fitting) {
  const VmNames vms = names_in(group);
  const api::Host& best = fitting.front();
  return {.host = best.name(),
          .vms = {vms.begin(), vms.end()},
          .need_bytes = need_bytes(group, best),
          .tight = headroom_with(group, best).is_tight(),
          .least_room_bytes = fitting.size() > 1 ? least_room(group, best, fitting[1]) : 0};
}

std::vector<Leg> legs_of(const Split& split) {
  std::vector<Leg> legs;
  for (const api::Placement::Group& part : split) {
    legs.push_back({part.destination(),
                    {part.vms().begin(), part.vms().end()},
                    part.need_bytes(),
                    part.tight()});
  }
  return legs;
}

}  // namespace

bool is_one_migration(const api::DrainOrder& order) {
  return !order.destination().empty() && order.deadline_ms() == 0 && !order.to_disk();
}

bool only_saves(const api::DrainOrder& order) {
  return order.to_disk() && order.destination().empty() && !order.split() &&
         order.deadline_ms() == 0;
}

bool goes_by_priority(const api::DrainOrder& order) {
  return order.deadline_ms() > 0 || order.to_disk();
}

bool may_be_called_off(const api::DrainOrder& order) {
  return order.deadline_ms() == 0 && !order.to_disk() && !order.options().dry_run();
}

DrainPlan plan_drain(const api::DrainOrder& order, const api::Census& all, const SiteView& site,
                     const GrowthRates& growth) {
  VmNames movable = names_in(all);
  for (const std::string& vm : order.held()) movable.erase(vm);
  if (order.to_disk() && (only_saves(order) || movable.empty())) return {};
  const api::Census rest = order.held().empty() ? all : part_of(all, movable);
  const bool hurried = order.deadline_ms() > 0;
  const bool dry_run = order.options().dry_run();
  const bool may_split = order.split() || hurried;
  // Dry runs that share the link would each measure a part of it.
  DrainPlan plan{.one_by_one = hurried || dry_run || order.sparing()};
  const std::vector<api::Host> fitting = find_fitting(rest, site, plan.placement);
  Split proposal;
  const double enough = order.sparing() ? 0 : may_split || dry_run ? 1 : kExpectedGrowth;
  if (fitting.empty() || headroom_with(rest, fitting.front()).cover() < enough)
    proposal = divide(rest, site, /*last_resort=*/fitting.empty());
  plan.placement.mutable_split()->Add(proposal.begin(), proposal.end());

  if (may_split && !proposal.empty()) {
    plan.legs = legs_of(proposal);
  } else if (!fitting.empty()) {
    plan.legs = {leg_for_all(rest, fitting)};
    plan.legs[0].only_choice =
        (!order.split() || order.sparing()) && fitting.size() == 1 && !site.has(Refusal::kSilent);
  } else if (hurried || order.to_disk()) {
    plan.legs = place_what_fits(rest, order.priorities(), site, /*rest_is_safe=*/order.to_disk());
  }
  const bool has_choice = std::ranges::count_if(site.open_to(rest), takes_vms) > 1;
  if (hurried && !dry_run) plan.legs = cut_into_waves(plan.legs, rest, order, growth);
  for (Leg& leg : plan.legs) {
    leg.options = order.options();
    if (!hurried) continue;
    leg.options.set_commit_each(true);
    if (has_choice && !leg.options.has_resume_within_ms())
      leg.options.set_resume_within_ms(kHurriedResumeWithinMs);
  }
  return plan;
}

VmNames plan_save(const api::DrainOrder& order, const api::Drain& status, bool moves_over,
                  Duration elapsed) {
  if (!order.to_disk()) return {};
  VmNames vms(status.waiting_vms().begin(), status.waiting_vms().end());
  if (moves_over && order.options().dry_run())
    vms.insert(status.vms_late().begin(), status.vms_late().end());
  if (moves_over) return vms;
  // A link takes a moment to show its rate. One that has not by then is not counted on. A far
  // deadline can spare more, since a busy host's first seconds are a poor guide to the rest.
  const Duration deadline = order.deadline_ms() * 1ms;
  const Duration trial = std::clamp<Duration>(2s, deadline / 15, deadline / 4);
  if (order.deadline_ms() == 0 || order.options().dry_run() || elapsed < trial) return {};
  for (const auto& [vm, fate] : status.fates()) {
    if (fate == api::Drain::MOVING) vms.insert(vm);
  }
  for (const std::string& vm : status.vms_in_time()) vms.erase(vm);
  return vms;
}

// A roll gives these reasons too, so they name each command in full.
std::string why_none_fits(const std::string& source, const api::Placement& placement) {
  const std::string command = "caravan drain " + source;
  const auto& candidates = placement.candidates();
  const std::string by_name = fmt::format("name a host with `{} --to HOST`", command);
  if (candidates.empty()) {
    return fmt::format(
        "no other host has the site of {}; give it and its neighbours the same `site` label, or {}",
        source, by_name);
  }
  const api::Placement::Candidate& nearest = candidates[0];
  return fmt::format(
      "no single neighbour of {} can take the group: on the nearest, {}, it needs {} ({} bytes), "
      "{} ({} bytes) are free, and {}; {}",
      source, nearest.host(), format_bytes(nearest.need_bytes()), nearest.need_bytes(),
      format_bytes(nearest.free_bytes()), nearest.free_bytes(), nearest.reason(),
      placement.split().empty() ? "make room, uncordon a neighbour, or " + by_name
                                : fmt::format("`{} --split` would move it as {} groups", command,
                                              placement.split_size()));
}

}  // namespace caravan
