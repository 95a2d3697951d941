#include "agent/drain/disk_legs.h"

#include "registry/records/entries.h"

namespace caravan {

using api::Migration;

DiskLegs::DiskLegs(Saves& saves, const api::DrainOrder& order, std::string operator_name)
    : saves_(saves), order_(order), operator_name_(std::move(operator_name)) {
  const Locked locked(host_.lock);
  if (!order.options().dry_run()) hold_.emplace(saves);
}

DiskLegs::~DiskLegs() {
  thread_.reset();
  const Locked locked(host_.lock);
  hold_.reset();
}

void DiskLegs::start(const std::string& id, const VmNames& vms) {
  thread_.reset();
  SaveOrder order{.id = id, .vms = {vms.begin(), vms.end()}, .dry_run = order_.options().dry_run()};
  if (order_.resume_after_ms() > 0) order.resume_after = order_.resume_after_ms() * 1ms;
  if (order_.deadline_ms() > 0) order.trial = 1s;  // Its dry run must answer within 2 s.
  // This reads from the disk, which under a deadline is for the VMs first.
  if (!order.dry_run && order_.deadline_ms() == 0) {
    for (Part* const part : host_.all_parts()) part->expect_emptying();
  }
  {
    const MutexLock lock(mutex_);
    Migration& first = statuses_.emplace_back();
    first.set_id(id);
    first.set_source(host_.name());
    first.mutable_vms()->Assign(vms.begin(), vms.end());
  }
  thread_.emplace(host_.platform, "save-leg", [this, order] {
    note(save_vms(saves_, order, std::bind_front(&DiskLegs::note, this))).IgnoreError();
  });
}

// A refusal leaves the cordon as it was.
Status DiskLegs::note(const Migration& status) {
  const bool admitted =
      status.state() != Migration::ADMITTING && status.state() != Migration::REFUSED;
  if (admitted && !order_.options().dry_run() && !order_.no_cordon() &&
      !std::exchange(cordoned_, true))
    cordon();
  const MutexLock lock(mutex_);
  statuses_.back() = status;
  statuses_.back().set_started_by(operator_name_);
  return cancelled_;
}

// A site that is cut off cannot write its cordon. The host takes no VMs until it has, or else it
// would get some just after its operator was told that it may be switched off.
void DiskLegs::cordon() {
  Locked locked(host_.lock);
  host_.drains.insert(order_.id());
  locked.unlock();
  host_.platform.spawn("cordon", [&host = host_, id = order_.id(), by = operator_name_] {
    while (!host.registry.cordon(by).ok()) host.platform.sleep(1s);
    const Locked again(host.lock);
    host.drains.erase(host.drains.find(id));
  });
}

bool DiskLegs::busy() const {
  const MutexLock lock(mutex_);
  return !statuses_.empty() && !is_final(statuses_.back());
}

std::vector<Migration> DiskLegs::statuses() const {
  const MutexLock lock(mutex_);
  return statuses_;
}

void DiskLegs::cancel(const std::string& reason) {
  const MutexLock lock(mutex_);
  cancelled_.Update({Code::kCancelled, reason});
}

}  // namespace caravan
