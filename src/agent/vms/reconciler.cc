#include "agent/vms/reconciler.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "agent/vms/quarantine.h"
#include "registry/calls/judge.h"

namespace caravan {
namespace {

using calls::Copy;
using calls::Verdict;

// It is in a migration that cannot have committed it.
bool is_setting_out(const Vm& vm) {
  const Standing standing = vm.metadata().standing;
  return vm.activity == Activity::kMigrating && vm.observer != nullptr &&
         (standing == Standing::kResident ||
          (standing == Standing::kLent && vm.metadata().before_leave));
}

Copy::State state_of(const Vm& vm) REQUIRES(host_lock) {
  if (is_quarantined(vm)) return Copy::STOPPED;
  if (is_setting_out(vm)) return Copy::LEAVING;
  const bool own =
      vm.is<copy_state::Resident, copy_state::Saved>() && vm.activity != Activity::kMigrating;
  return own ? Copy::RESIDENT : Copy::BUSY;
}

Copy copy_of(const Host& host, const Vm& vm) REQUIRES(host_lock) {
  Copy copy;
  *copy.mutable_vm() = host.record_of(vm);
  copy.set_state(state_of(vm));
  copy.set_migration(vm.metadata().migration.str());
  copy.set_saved(vm.saved.has_value() || vm.powered_off());
  return copy;
}

calls::Inventory take_inventory(const Host& host) REQUIRES(host_lock) {
  calls::Inventory inventory;
  for (const auto& [name, vm] : host.hypervisor.vms()) {
    if (vm->whole() || !vm->idle()) *inventory.add_copies() = copy_of(host, *vm);
  }
  inventory.mutable_ended()->Add(host.ended.begin(), host.ended.end());
  return inventory;
}

// A verdict is on the copy as it was. One that is busy by now is left for the next. Says whether
// the copy has changed.
bool carry_out(Host& host, const Verdict& verdict) REQUIRES(host_lock) {
  const std::shared_ptr<Vm> vm = find_copy(host.hypervisor, verdict.vm());
  if (!vm) return false;
  if (verdict.action() == Verdict::END && (vm->idle() || is_quarantined(*vm))) {
    spdlog::warn("VM {} is ended, because {}", vm->name(), verdict.reason());
    host.ended.insert(verdict.vm().uid());
    host.hypervisor.destroy(*vm);
    return true;
  }
  // A migration can last for ever, so it is called off for a deletion too.
  if (verdict.action() == Verdict::STOP || verdict.action() == Verdict::END)
    return stop_copy(*vm, verdict.reason());
  if (verdict.action() == Verdict::CALL_OFF && vm->observer != nullptr)
    vm->observer->give_up(verdict.reason());
  return false;
}

}  // namespace

bool runs_as_own(const Vm& vm) {
  return vm.whole() && !vm.saved && !vm.powered_off() &&
         (state_of(vm) == Copy::RESIDENT || state_of(vm) == Copy::LEAVING);
}

std::shared_ptr<Vm> find_copy(const Hypervisor& hypervisor, const records::Vm& copy) {
  std::shared_ptr<Vm> vm = hypervisor.find(copy.name());
  if (!vm || raw(vm->metadata().id) != copy.uid() || raw(vm->metadata().epoch) != copy.epoch())
    return nullptr;
  return vm;
}

bool stop_copy(Vm& vm, const std::string& because) {
  if (is_setting_out(vm)) {
    vm.observer->give_up(fmt::format("VM {} must not move, because {}", vm.name(), because));
    return false;
  }
  if (!vm.idle() || !vm.whole() || !vm.is<copy_state::Resident, copy_state::Saved>()) return false;
  vm.quarantine();
  spdlog::warn(
      "VM {0} is stopped and put in quarantine, because {1}; see `caravan vm show {0}`, and then "
      "`caravan vm discard` or `caravan vm revive`",
      vm.name(), because);
  return true;
}

Reconciler::Reconciler(Host& host, SyncLoop& loop, LossListener on_loss)
    : host_(host), loop_(loop), on_loss_(std::move(on_loss)) {
  host.reconciler = this;
  const records::Memo memo = host.registry.membership().memo();
  lost_ = {memo.lost().begin(), memo.lost().end()};
}

Status Reconciler::reconcile() {
  constexpr int kMostRounds = 16;  // The loop goes on from there.
  if (!std::exchange(begun_, true)) {
    loop_.add({.fill = std::bind_front(&Reconciler::fill, this),
               .hear = std::bind_front(&Reconciler::hear, this)});
  }
  for (int round = 0; round < kMostRounds; ++round) {
    RETURN_IF_ERROR(loop_.sync());
    const Locked locked(host_.lock);
    if (concluded_ == inventories_) break;
  }
  return ok();
}

void Reconciler::flush() {
  constexpr Duration kPatience = 500ms;
  const Locked locked(host_.lock);
  if (host_.registry_away || take_inventory(host_).SerializeAsString() == judged_) return;
  const uint64_t before = inventories_;
  stale_ = true;
  loop_.hasten();
  host_.lock.wait_until([&]() REQUIRES(host_lock) { return concluded_ > before; }, kPatience);
}

void Reconciler::fill(calls::Sync& request) {
  const Locked locked(host_.lock);
  for (const VmId id : host_.hypervisor.take_deaths()) {  // The registry may not answer.
    if (lost_.contains(raw(id))) continue;
    ++host_.vms_lost;
    stale_ = true;
  }
  calls::Inventory inventory = take_inventory(host_);
  std::string taken = inventory.SerializeAsString();
  if (!stale_ && taken == taken_ && !last_.wants_inventory())
    return request.set_inventory_digest(last_.inventory_digest());
  taken_ = std::move(taken);
  stale_ = true;
  ++inventories_;
  inventory.set_taken_after(last_.revision());
  inventory.set_generation(last_.revision_in());
  request.mutable_inventory()->MergeFrom(inventory);
}

void Reconciler::hear(const calls::Sync& sent, const calls::Synced& answer) {
  const Locked locked(host_.lock);
  last_ = answer;
  if (!sent.inventory().has_taken_after()) {
    if (answer.wants_inventory()) loop_.hasten();
    return;
  }
  stale_ = false;
  for (const std::string& name : answer.recorded())
    spdlog::warn("VM {} is recorded again, because etcd had forgotten that it is here", name);
  bool changed = answer.again();
  for (const Verdict& verdict : answer.verdicts()) changed |= carry_out(host_, verdict);
  if (changed) return loop_.hasten();
  for (const uint64_t uid : sent.inventory().ended()) host_.ended.erase(uid);
  judged_ = taken_;
  concluded_ = inventories_;
  take_note(answer);
}

void Reconciler::take_note(const calls::Synced& answer) {
  for (const std::string& name : answer.unrecorded()) {
    if (unrecorded_.contains(name)) continue;
    spdlog::warn(
        "VM {0} runs on, but etcd gives its name to another VM or copy, so no command can reach it "
        "until that is deleted or its host says that it lacks it; see `caravan vm show {0}`",
        name);
  }
  unrecorded_ = {answer.unrecorded().begin(), answer.unrecorded().end()};

  const std::set<uint64_t> known = std::exchange(lost_, {});
  std::vector<std::string> news;
  for (const records::Vm& vm : answer.lost()) {
    lost_.insert(vm.uid());
    if (!known.contains(vm.uid())) news.push_back(vm.name());
  }
  host_.vms_lost = lost_.size();
  if (lost_ != known) host_.registry.membership().note_lost(lost_);
  if (!news.empty()) {
    const std::string what = fmt::format("VMs: {}", fmt::join(news, ", "));
    spdlog::error("lost, with no process left on this host: {}", what);
    if (on_loss_) on_loss_(what);
  }
}

Status end_deleted(Host& host) {
  Locked locked(host.lock);
  const calls::Inventory inventory = take_inventory(host);
  locked.unlock();
  ASSIGN_OR_RETURN(const std::vector<records::Vm> struck, host.registry.tombstones());
  ASSIGN_OR_RETURN(const std::vector<records::Vm> records, host.registry.locate(struck));
  locked.lock();
  for (Copy copy : inventory.copies()) {
    const auto tombstone = std::ranges::find(struck, copy.vm().uid(), &records::Vm::uid);
    if (tombstone == struck.end()) continue;
    Evidence evidence{.tombstone = tombstone->epoch()};
    const auto record = std::ranges::find(records, copy.vm().uid(), &records::Vm::uid);
    if (record != records.end()) evidence.record = *record;
    if (copy.state() == Copy::BUSY) copy.set_state(Copy::STOPPED);  // Nobody will settle it.
    const Ruling ruling = judge(copy, evidence);
    if (ruling.action != Ruling::kEnd && ruling.action != Ruling::kStop) continue;
    Verdict verdict;
    *verdict.mutable_vm() = copy.vm();
    verdict.set_action(ruling.action == Ruling::kEnd ? Verdict::END : Verdict::STOP);
    verdict.set_reason(ruling.reason);
    carry_out(host, verdict);
  }
  return ok();
}

}  // namespace caravan
