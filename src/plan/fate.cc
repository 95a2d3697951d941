#include "plan/fate.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "migration/evidence/evidence.h"
#include "registry/records/entries.h"

namespace caravan {
namespace {

using api::Drain;
using api::Migration;

Drain::Fate as_shown(Fate fate) {
  switch (fate) {
    case Fate::kAtHome:
      return Drain::AT_HOME;
    case Fate::kMoving:
      return Drain::MOVING;
    case Fate::kMoved:
      return Drain::MOVED;
    case Fate::kQuarantined:
      return Drain::QUARANTINED;
    case Fate::kLost:
      return Drain::LOST;
    case Fate::kResolved:  // The migration does not know whether its copy was revived or discarded.
    case Fate::kUnknown:
      break;
  }
  return Drain::UNKNOWN;
}

// An abort or a refusal is made good if later legs have all the VMs that it left behind.
bool is_made_good(const Migration& leg, std::span<const Migration> later) {
  const bool refused = leg.state() == Migration::REFUSED && !leg.vms().empty();
  if (leg.state() != Migration::ABORTED && !refused) return false;
  const Fates afterwards = fates_of(later);
  return std::ranges::all_of(fates_of({&leg, 1}), [&](const auto& vm) {
    return vm.second == Drain::MOVED || afterwards.contains(vm.first);
  });
}

void add_figures(Migration& sum, const Migration& leg) {
  sum.set_wire_bytes(sum.wire_bytes() + leg.wire_bytes());
  sum.set_reverse_wire_bytes(sum.reverse_wire_bytes() + leg.reverse_wire_bytes());
  sum.set_shared_frames_sent(sum.shared_frames_sent() + leg.shared_frames_sent());
  sum.set_shared_frames_resent(sum.shared_frames_resent() + leg.shared_frames_resent());
  sum.set_private_pages_sent(sum.private_pages_sent() + leg.private_pages_sent());
  sum.set_pages_dirtied(sum.pages_dirtied() + leg.pages_dirtied());
  sum.set_faults(sum.faults() + leg.faults());
  sum.set_fault_requests(sum.fault_requests() + leg.fault_requests());
  sum.set_checkpoints(sum.checkpoints() + leg.checkpoints());
  sum.set_vms_lent(sum.vms_lent() + leg.vms_lent());
  // Medians cannot be added up, so these are the worst leg's.
  if (leg.stall_ms().max() > sum.stall_ms().max()) *sum.mutable_stall_ms() = leg.stall_ms();
  const double began = static_cast<double>(leg.started_unix_ms() - sum.started_unix_ms()) / 1e3;
  sum.set_seconds(std::max(sum.seconds(), began + leg.seconds()));
  sum.mutable_committed_vms()->MergeFrom(leg.committed_vms());
  sum.mutable_suspect_vms()->MergeFrom(leg.suspect_vms());
  sum.mutable_quarantined_vms()->MergeFrom(leg.quarantined_vms());
  sum.mutable_missing_vms()->MergeFrom(leg.missing_vms());
  sum.mutable_resolved_vms()->MergeFrom(leg.resolved_vms());
  sum.mutable_mismatches()->MergeFrom(leg.mismatches());
  for (const std::string& field : leg.unknown_figures()) {
    if (std::ranges::count(sum.unknown_figures(), field) == 0) sum.add_unknown_figures(field);
  }
}

// These describe the VMs, so a leg whose VMs went again must not count.
void add_sizes(Migration& sum, const Migration& leg) {
  sum.set_footprint_bytes(sum.footprint_bytes() + leg.footprint_bytes());
  sum.set_unshared_bytes(sum.unshared_bytes() + leg.unshared_bytes());
  sum.set_linked_bytes(sum.linked_bytes() + leg.linked_bytes());
  sum.set_remaining_bytes(sum.remaining_bytes() + leg.remaining_bytes());
  sum.set_pages_verified(sum.pages_verified() + leg.pages_verified());
  sum.set_seconds_left(sum.seconds_left() + leg.seconds_left());
}

}  // namespace

Fates fates_of(std::span<const Migration> legs) {
  Fates fates;
  for (const Migration& leg : legs) {
    for (const auto& [vm, evidence] : GroupEvidence(leg))
      fates[vm] = as_shown(fate_of(evidence, leg.state()));
  }
  return fates;
}

Fates fates_of(const Drain& drain) {
  Fates fates = fates_of(std::vector(drain.legs().begin(), drain.legs().end()));
  for (const Migration& save : drain.saves()) {
    for (const std::string& vm : save.vms())
      fates[vm] = save.state() == Migration::COMMITTED ? Drain::SAVED : Drain::AT_HOME;
  }
  for (const std::string& vm : drain.waiting_vms()) fates[vm] = Drain::AT_HOME;
  return fates;
}

Resolution verdict_on(const Migration& status) {
  if (status.state() == Migration::REFUSED) return Resolution::kRefused;
  if (status.state() == Migration::ABORTED) return Resolution::kAborted;
  if (status.quarantined_vms_size() + status.resolved_vms_size() + status.missing_vms_size() > 0)
    return Resolution::kDamaged;
  return is_final(status) ? Resolution::kDone : Resolution::kUnsettled;
}

Migration sum_up(std::span<const Migration> legs) {
  if (legs.size() == 1) return legs.front();
  Migration sum;
  sum.set_started_unix_ms(legs.front().started_unix_ms());
  const Migration* worst = nullptr;
  std::set<std::string> destinations;
  bool began = false;
  for (size_t i = 0; i < legs.size(); ++i) {
    const Migration& leg = legs[i];
    add_figures(sum, leg);
    if (leg.vms().empty() && worst != nullptr) continue;  // It has only closed the host.
    began = began || (leg.state() != Migration::REFUSED && leg.state() != Migration::FITS);
    if (!leg.committed_vms().empty()) destinations.insert(leg.destination());
    if (is_made_good(leg, legs.subspan(i + 1))) continue;
    add_sizes(sum, leg);
    destinations.insert(leg.destination());
    if (worst == nullptr || verdict_on(leg) > verdict_on(*worst)) worst = &leg;
  }
  if (worst == nullptr) worst = &legs.back();
  sum.set_id(worst->id());
  // A refusal means that nothing has moved.
  sum.set_state(began && worst->state() == Migration::REFUSED ? Migration::ABORTED
                                                              : worst->state());
  sum.set_reason(worst->reason());
  sum.set_waits_for(worst->waits_for());
  sum.set_in_doubt(worst->in_doubt());
  sum.set_mode(worst->mode());
  sum.set_source(worst->source());
  sum.set_started_by(worst->started_by());
  if (destinations.size() == 1) sum.set_destination(*destinations.begin());
  for (const auto& [vm, fate] : fates_of(legs)) sum.add_vms(vm);
  return sum;
}

Migration sum_up(const Drain& drain, const std::string& source, Migration::State rest) {
  std::vector<Migration> legs(drain.legs().begin(), drain.legs().end());
  legs.insert(legs.end(), drain.saves().begin(), drain.saves().end());
  if (drain.waiting_vms().empty() && !legs.empty()) return sum_up(legs);
  Migration& last = legs.emplace_back();
  last.set_id(drain.id());
  last.set_source(source);
  last.set_state(rest);
  *last.mutable_vms() = drain.waiting_vms();
  if (rest == Migration::UNKNOWN)
    last.set_reason(fmt::format("these VMs had yet to leave when {} was last heard from", source));
  return sum_up(legs);
}

Drain in_sequence(Drain earlier, Drain later) {
  const Fates again = fates_of(later);
  for (const std::string& vm : earlier.vms_in_time()) {
    if (!again.contains(vm)) later.add_vms_in_time(vm);
  }
  for (const std::string& vm : earlier.vms_late()) {
    if (!again.contains(vm)) later.add_vms_late(vm);
  }
  earlier.mutable_legs()->MergeFrom(later.legs());
  later.mutable_legs()->Swap(earlier.mutable_legs());
  return later;
}

}  // namespace caravan
