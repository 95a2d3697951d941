#include "migration/evidence/evidence.h"

#include "migration/evidence/states.h"

namespace caravan {

using api::Migration;

// A copy outweighs the destination's word. Until the end, the source may yet prove to have one, so
// it is too early to call a VM lost.
Fate fate_of(const Evidence& evidence, Migration::State state) {
  if (evidence.quarantined) return Fate::kQuarantined;
  if (evidence.resolved) return Fate::kResolved;
  if (evidence.lacking) return is_final(state) ? Fate::kLost : Fate::kUnknown;
  if (evidence.committed) return Fate::kMoved;
  if (is_final(state)) return Fate::kAtHome;
  const bool unheard = state == Migration::UNCONFIRMED || state == Migration::UNKNOWN;
  return unheard ? Fate::kUnknown : Fate::kMoving;
}

GroupEvidence::GroupEvidence(const Migration& status) {
  GroupEvidence& all = *this;
  for (const std::string& vm : status.vms()) all[vm] = {};
  for (const std::string& vm : status.committed_vms()) all[vm].committed = true;
  for (const std::string& vm : status.missing_vms()) all[vm].lacking = true;
  for (const std::string& vm : status.quarantined_vms()) all[vm].quarantined = true;
  for (const std::string& vm : status.resolved_vms()) all[vm].resolved = true;
}

Evidence& GroupEvidence::operator[](const std::string& vm) {
  const auto [place, fresh] = places_.try_emplace(vm, vms_.size());
  if (fresh) vms_.emplace_back(vm, Evidence());
  return vms_[place->second].second;
}

void GroupEvidence::write_to(Migration& status) const {
  status.clear_committed_vms();
  status.clear_quarantined_vms();
  status.clear_resolved_vms();
  status.clear_missing_vms();
  for (const auto& [vm, evidence] : vms_) {
    const Fate fate = fate_of(evidence, status.state());
    if (evidence.committed && fate != Fate::kUnknown) status.add_committed_vms(vm);
    if (fate == Fate::kQuarantined) status.add_quarantined_vms(vm);
    if (fate == Fate::kResolved) status.add_resolved_vms(vm);
    if (fate == Fate::kLost) status.add_missing_vms(vm);
  }
}

Migration with_only_arrived(Migration status) {
  GroupEvidence all(status);
  status.clear_committed_vms();
  for (const auto& [vm, evidence] : all) {
    if (fate_of(evidence, status.state()) == Fate::kMoved) status.add_committed_vms(vm);
  }
  return status;
}

}  // namespace caravan
