#include "agent/drain/legs.h"

#include <algorithm>

#include "agent/drain/site.h"
#include "plan/leg_ids.h"
#include "plan/placement.h"

namespace caravan {

using api::Migration;

Result<VmNames> Legs::start(Leg leg, bool all) {
  const api::StartMigrationRequest request = request_for(leg, all);
  ASSIGN_OR_RETURN(Migration status, migrations_.start(request, operator_name_,
                                                       {leg.least_room_bytes,
                                                        /*in_order=*/order_.deadline_ms() > 0}));
  ++offers_;
  on_leg_(status, request.options());
  const std::shared_ptr<Outbound> outbound = migrations_.find(status.id()).value_or(nullptr);
  started_.push_back({std::move(leg), outbound, std::move(status), !outbound, !outbound});
  return vms_of(started_.back().last);
}

api::StartMigrationRequest Legs::request_for(const Leg& leg, bool all) const {
  api::StartMigrationRequest request;
  request.set_id(leg_id(order_.id(), offers_));
  request.set_destination(leg.host);
  request.set_skip_if_silent(!leg.only_choice);
  request.set_cordoned(order_.no_cordon());
  request.set_drain(all);
  request.set_part_of_drain(!all);
  if (all) {
    *request.mutable_vms() = order_.staying();
  } else {
    request.mutable_vms()->Assign(leg.vms.begin(), leg.vms.end());
  }
  *request.mutable_options() = leg.options;
  if (const auto limit = static_cast<int64_t>(leg.options.timeout_ms()); limit > 0 && offers_ > 0)
    request.mutable_options()->set_timeout_ms(std::max<int64_t>(1, limit - age() / 1ms));
  *request.mutable_provisos() = provisos_for(order_, host_.name(), leg, /*first=*/offers_ == 0);
  return request;
}

std::string Legs::take_id() { return leg_id(order_.id(), offers_++); }

void Legs::refuse(const api::Census& vms, const std::string& reason) {
  Migration status;
  status.set_id(take_id());
  status.set_state(Migration::REFUSED);
  status.set_reason(tidy_text(reason));
  status.set_source(host_.name());
  status.set_mode(order_.options().mode());
  status.set_started_by(operator_name_);
  status.set_started_unix_ms(unix_ms());
  status.set_footprint_bytes(need_bytes(vms, api::Host()));
  for (const api::Census::Guest& guest : vms.guests()) {
    status.add_vms(guest.name());
    status.set_unshared_bytes(status.unshared_bytes() + guest.pages() * kPageBytes);
  }
  if (!order_.options().dry_run())
    host_.registry.close_migration(status, /*overwrite=*/false).IgnoreError();
  on_leg_(status, order_.options());
  started_.push_back({.last = std::move(status), .answered = true, .over = true});
}

void Legs::trim_refused(const std::function<bool(const std::string&)>& offered_again) {
  for (Started& each : started_) {
    if (!each.over || each.last.state() != Migration::REFUSED ||
        std::exchange(each.leg.host, "").empty())
      continue;
    VmNames left = vms_of(each.last);
    std::erase_if(left, offered_again);
    each.last.mutable_vms()->Assign(left.begin(), left.end());
    each.outbound.reset();
  }
  std::erase_if(started_, [](const Started& each) {
    return !each.leg.vms.empty() && each.last.vms().empty() &&
           each.last.state() == Migration::REFUSED;
  });
}

std::vector<Leg> Legs::admitted() const {
  std::vector<Leg> legs;
  for (const Started& each : started_) {
    const Migration::State state = each.last.state();
    if (each.answered && state != Migration::REFUSED && state != Migration::ABORTED)
      legs.push_back(each.leg);
  }
  return legs;
}

}  // namespace caravan
