#include "hypervisor/hypervisor.h"

#include <algorithm>
#include <set>

namespace caravan {
namespace {

bool owned_here(const Vm& vm) {
  return vm.is<copy_state::Resident, copy_state::Creating, copy_state::Ahead>();
}

}  // namespace

std::shared_ptr<Vm> Hypervisor::find(std::string_view name) const {
  const auto found = vms_.find(name);
  return found == vms_.end() ? nullptr : found->second;
}

Result<std::shared_ptr<Vm>> Hypervisor::create(const GuestSpec& spec, Vm* replaced) {
  RETURN_IF_ERROR(check_name("VM", spec.name));
  if (const std::shared_ptr<Vm> namesake = find(spec.name);
      namesake && namesake.get() != replaced) {
    return error(Code::kAlreadyExists, "this host already has a VM named '{}'", spec.name);
  }
  ASSIGN_OR_RETURN(std::unique_ptr<GuestInstance> instance, backend_.create(*this, spec));
  Metadata& metadata = instance->metadata();
  metadata.name = spec.name;
  metadata.id = spec.id;
  metadata.epoch = spec.epoch;
  metadata.standing = spec.standing;
  if (replaced != nullptr) destroy(*replaced);
  return adopt(std::move(instance));
}

// All the guests of a round bear its name before any is put in doubt, and one leave is for them
// all.
void Hypervisor::finish_noting_leave() {
  std::set<std::string> rounds;
  for (const auto& [name, vm] : vms_) {
    if (vm->is<copy_state::InDoubt>()) rounds.insert(vm->metadata().migration.str());
  }
  for (const auto& [name, vm] : vms_) {
    if (!vm->is<copy_state::Arriving>() || !rounds.contains(vm->metadata().migration.str()))
      continue;
    vm->become(copy_state::InDoubt{});
    const FramesLocked locked(*store_);
    for (uint32_t page = 0; page < vm->frames().pages_held(); ++page)
      store_->templates().accept_claim(vm->frames().frame_held(PageNumber{page}));
  }
}

void Hypervisor::finish_adoption() {
  finish_noting_leave();
  store_->finish_recovery();
  for (const auto& vm : copies()) {
    if (vm->metadata().standing == Standing::kResident) {
      vm->execution().enter_service();  // The last agent may have died just as it made the VM.
      vm->take_residence();
    }
    if (vm->is<copy_state::Ahead>()) vm->start();
    // The last agent may have died between the mark and the stop.
    if (vm->is<copy_state::Quarantined, copy_state::Saved>()) vm->execution().pause();
    if (vm->metadata().standing == Standing::kInDoubt) vm->execution().set_expiry(kNever);
    if (vm->metadata().standing == Standing::kArriving) destroy(*vm);
  }
}

std::shared_ptr<Vm> Hypervisor::adopt(std::unique_ptr<GuestInstance> instance) {
  auto vm = std::make_shared<Vm>(std::move(instance));
  vm->on_resume = [this](Vm& resumed) { guest_signalled(resumed); };
  CHECK(vms_.emplace(vm->name(), vm).second);
  return vm;
}

Status Hypervisor::launch(const std::shared_ptr<Vm>& vm) {
  RETURN_IF_ERROR(backend_.launch(vm));
  if (vm->metadata().standing == Standing::kGone) vm->execution().kill();
  return ok();
}

void Hypervisor::destroy(Vm& vm) {
  retire(vm);
  vm.execution().kill();
}

void Hypervisor::retire(Vm& vm) {
  if (vm.metadata().standing == Standing::kGone) return;
  // A successor ignores a guest that is gone, so it must be stopped before it is called that.
  vm.execution().pause();
  vm.execution().set_expiry(environment_.now() + kRedirectFor);
  vm.output().redirect_now();
  vm.become(copy_state::Gone{});
  vm.execution().retire();
  vm.observer = nullptr;
  vm.awaits_process = false;
  gone_.push_back(std::move(vms_.extract(vm.name()).mapped()));
}

void Hypervisor::guest_signalled(Vm& vm) {
  if (owned_here(vm)) serve_faults(vm);
  if (vm.observer != nullptr) vm.observer->guest_signalled(vm);
}

void Hypervisor::guest_exited(Vm& vm) {
  if (vm.execution().booted()) vm.relaunches = 0;
  // A process that never booted has left the copy as whole as it found it.
  vm.awaits_process |= vm.relaunches > 0 && vm.metadata().standing != Standing::kGone;
  if (vm.observer != nullptr) vm.observer->guest_exited(vm);
  if (vm.outlives_process()) relaunch_if_due(find(vm.name()));
}

void Hypervisor::relaunch_if_due(const std::shared_ptr<Vm>& vm) {
  constexpr uint32_t kQuickRelaunches = 5;
  if (vm->alive() || !vm->outlives_process() || environment_.now() < vm->relaunch_at) return;
  if (++vm->relaunches >= kQuickRelaunches) vm->relaunch_at = environment_.now() + 1s;
  // It may come home meanwhile, and is still whole if the new process dies before it is let go.
  const Vm::Stop stop(*vm);
  if (launch(vm).ok()) vm->awaits_process &= vm->execution().dying();
}

void Hypervisor::serve_faults(Vm& vm) {
  Reservation unreserved(*store_);
  const auto resolve = [&](PageNumber page, Access access) {
    return access == Access::kRead || vm.allow_write(page, access, unreserved);
  };
  while (!vm.serve_faults(resolve) && owned_here(vm) &&
         vm.metadata().standing != Standing::kCreating && make_room()) {
  }
}

// Returns whether there is room now. If not, there may be once `tidy_some` has run.
bool Hypervisor::make_room() {
  // If the cap is not what stood in the way, then the arena's file system is full.
  const bool at_cap = store_->available() == 0;
  if (at_cap && std::ranges::any_of(reclaimables_, &Reclaimable::spare_frames)) return true;
  if (!dismantling() && !reclaim_idle_frames())
    (void)std::ranges::any_of(reclaimables_, &Reclaimable::give_way);
  return at_cap && store_->available() > 0;
}

uint64_t Hypervisor::table_entries() const {
  uint64_t entries = 0;
  for (const Reclaimable* const migration : reclaimables_) entries += migration->table_entries();
  for (const auto& [name, vm] : vms_) {
    if (vm->metadata().standing != Standing::kArriving) entries += vm->memory().memory_pages();
  }
  return entries;
}

std::vector<Delivery> Hypervisor::deliveries_of(const TemplateIdentity& identity) const {
  std::vector<Delivery> deliveries;
  for (const Reclaimable* const migration : reclaimables_) {
    if (const std::optional<Delivery> delivery = migration->delivery_of(identity))
      deliveries.push_back(*delivery);
  }
  return deliveries;
}

uint64_t Hypervisor::idle_frames() const {
  uint64_t frames = 0;
  for (const Reclaimable* migration : reclaimables_) frames += migration->idle_frames();
  return frames;
}

bool Hypervisor::reclaim_idle_frames() {
  const auto idle = std::ranges::find_if(
      reclaimables_, [](const Reclaimable* migration) { return migration->idle_frames() > 0; });
  if (idle == reclaimables_.end()) return false;
  (*idle)->give_way();
  return true;
}

void Hypervisor::tick() {
  {
    const FramesLocked locked(*store_);
    store_->free_list().age();
  }
  const auto is_lost = [](const Vm& vm) {
    return !vm.whole() && (vm.idle() || vm.activity == Activity::kQuarantined);
  };
  const bool unprotects = !unprotector_.rests(environment_.now());
  std::vector<std::shared_ptr<Vm>> to_merge;
  std::vector<std::shared_ptr<Vm>> to_unprotect;
  std::vector<std::shared_ptr<Vm>> troubled;
  // Each look at a VM is several misses in the cache. So there is only one, and a crowd takes turns
  // with others at the lock.
  constexpr int kVmsInATurn = 128;
  for (auto next = vms_.begin(); next != vms_.end();) {
    const Instant now = environment_.now();
    for (int seen = 0; seen < kVmsInATurn && next != vms_.end(); ++seen) {
      const std::shared_ptr<Vm>& vm = next++->second;
      vm->sample(now);
      if (TemplateMerger::is_due(*vm)) to_merge.push_back(vm);
      if (unprotects && unprotector_.is_due(*vm)) to_unprotect.push_back(vm);
      if (!vm->alive() || vm->waiting_for_memory()) troubled.push_back(vm);
    }
    if (next == vms_.end()) break;
    const std::string name = next->first;
    environment_.yield();
    next = vms_.lower_bound(name);
  }
  merger_.take_on(to_merge);
  if (unprotects) unprotector_.take_on(to_unprotect, environment_.now());
  std::erase_if(troubled, [&](const auto& vm) { return find(vm->name()) != vm; });
  for (const auto& vm : troubled) {
    if (!is_lost(*vm)) continue;
    if (vm->idle()) deaths_.push_back(vm->metadata().id);
    destroy(*vm);
  }
  for (const auto& vm : troubled) {
    if (vm->waiting_for_memory() && vm->metadata().standing != Standing::kGone)
      guest_signalled(*vm);
  }
  for (const auto& vm : troubled) relaunch_if_due(vm);
}

void Hypervisor::serve_starved() {
  for (const auto& vm : select(&Vm::waiting_for_memory)) guest_signalled(*vm);
}

std::vector<std::shared_ptr<Vm>> Hypervisor::select(
    const std::function<bool(const Vm&)>& wanted) const {
  std::vector<std::shared_ptr<Vm>> selected;
  for (const auto& [name, vm] : vms_) {
    if (wanted(*vm)) selected.push_back(vm);
  }
  return selected;
}

std::vector<std::shared_ptr<Vm>> Hypervisor::copies() const {
  std::vector<std::shared_ptr<Vm>> all = select([](const Vm&) { return true; });
  all.insert(all.end(), gone_.begin(), gone_.end());
  return all;
}

bool Hypervisor::tidy_some() {
  const auto next = std::ranges::find_if(gone_, &Vm::inert);
  if (next == gone_.end()) return merger_.merge_some() || unprotector_.unprotect_some();

  const bool was_full = store_->available() == 0;
  if (!(*next)->frames().release_some(kSliceEntries)) gone_.erase(next);
  if (was_full && store_->available() > 0) serve_starved();
  return true;
}

}  // namespace caravan
