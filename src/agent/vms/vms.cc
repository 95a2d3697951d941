#include "agent/vms/vms.h"

#include <absl/cleanup/cleanup.h>
#include <endian.h>

#include <algorithm>
#include <list>
#include <set>
#include <vector>

#include "base/batches.h"
#include "registry/records/deletion.h"

namespace caravan {
namespace {

// A guest pauses within milliseconds, unless its process has been frozen.
constexpr Duration kStopLimit = 5s;
// How long a running guest stays stopped for an agent that has died or is frozen.
constexpr Duration kLongestStop = 5s;

// A guest that has a disk finishes its reads as it stops, which can take longer than a stop lasts.
void wait_for_disks(Host& host, const std::vector<std::shared_ptr<Vm>>& vms) REQUIRES(host_lock) {
  using enum Execution::RunState;
  const auto done = [&] {
    return std::ranges::none_of(vms, [](const auto& vm) {
      return vm->disk() != nullptr && vm->alive() && vm->execution().run_state() == kPausing;
    });
  };
  for (const Instant until = host.lock.now() + 20s; !done() && host.lock.now() < until;) {
    host.lock.wait_until(done, 1s);
    for (const auto& vm : vms) {
      if (vm->execution().run_state() != kRunning && vm->observer == nullptr)
        prolong_stop(host, *vm);
    }
  }
}

Status wait_until_stopped(Host& host, const Vm& vm) REQUIRES(host_lock) {
  if (host.lock.wait_until([&] { return vm.inert(); }, kStopLimit) && vm.stopped()) return ok();
  return error(Code::kFailedPrecondition, "VM {} does not stop: its process has died or is frozen",
               vm.name());
}

bool is_meant(const api::VmOrder& order, const std::string& name, uint64_t uid) {
  const auto meant = order.uids().find(name);
  return meant == order.uids().end() || meant->second == uid;
}

Status namesake(const Host& host, const std::string& name) {
  return error(Code::kNotFound,
               "the VM named '{}' on host {} is not the one that this was meant for", name,
               host.name());
}

Status check_has_names(const api::VmOrder& order) {
  if (!order.names().empty() || order.uids().empty()) return ok();
  return invalid("the order names no VM: `uids` only says which VMs are meant by its `names`");
}

// Each once.
Result<std::vector<std::shared_ptr<Vm>>> find_idle(Host& host, const api::VmOrder& order)
    REQUIRES(host_lock) {
  RETURN_IF_ERROR(check_has_names(order));
  std::vector<std::shared_ptr<Vm>> vms;
  for (const std::string& name : std::set(order.names().begin(), order.names().end())) {
    ASSIGN_OR_RETURN(vms.emplace_back(), host.idle(name));
    if (!is_meant(order, name, raw(vms.back()->metadata().id))) return namesake(host, name);
    RETURN_IF_ERROR(check_on(*vms.back()));
  }
  return vms;
}

struct Doomed {
  std::vector<records::Vm> records;
  std::vector<std::shared_ptr<Vm>> vms;
  std::vector<records::Vm> pending;  // What an inventory may make of some records at any moment.
};

Result<Doomed> find_doomed(Host& host, const api::VmOrder& order,
                           const std::vector<records::Vm>& owned) REQUIRES(host_lock) {
  RETURN_IF_ERROR(check_has_names(order));
  Doomed doomed;
  for (const std::string& name : std::set(order.names().begin(), order.names().end())) {
    const auto recorded = std::ranges::find(owned, name, &records::Vm::name);
    const Result<std::shared_ptr<Vm>> alive = host.owned(name);
    if (const auto vm = host.hypervisor.find(name);
        vm && vm->metadata().standing == Standing::kCreating &&
        is_meant(order, name, raw(vm->metadata().id))) {
      return error(Code::kFailedPrecondition, "VM {} is being created; try again when that is over",
                   name);
    }
    // One that is lost has only its record left.
    if (!alive.ok() && recorded == owned.end()) {
      if (order.if_present()) continue;
      return alive.status();
    }
    records::Vm record = alive.ok() ? host.record_of(**alive) : *recorded;
    // A save that has been used up is behind its record, and one that resumed unheard is ahead.
    if (alive.ok() && recorded != owned.end() && recorded->uid() == record.uid() &&
        ((*alive)->saved || recorded->epoch() < record.epoch())) {
      if (recorded->epoch() < record.epoch()) doomed.pending.push_back(record);
      record = *recorded;
    }
    if (!is_meant(order, name, record.uid())) {
      if (order.if_present()) continue;
      return namesake(host, name);
    }
    if (alive.ok() && (*alive)->saved && (*alive)->idle()) {
      doomed.vms.push_back(*alive);
    } else if (alive.ok()) {
      ASSIGN_OR_RETURN(doomed.vms.emplace_back(), host.idle(name));
    }
    doomed.records.push_back(record);
  }
  return doomed;
}

// A VM that is not here need not be lost. It may have left, or its destination may yet commit, and
// only the write can tell.
Status tombstone(HostRegistry& registry, const Doomed& doomed) {
  if (doomed.vms.size() == doomed.records.size()) return registry.tombstone_vms(doomed.records);
  Code refusal = Code::kFailedPrecondition;
  for (const auto some : batches_of(std::span(doomed.records), kMaxGroup)) {
    ASSIGN_OR_RETURN(const bool written, registry.tombstone_unless_moved(some));
    if (!written) return error(refusal, "a VM that was to be deleted has just moved; try again");
    refusal = Code::kUnavailable;  // Some have gone by now.
  }
  return ok();
}

}  // namespace

Status check_on(const Vm& vm) {
  if (!vm.powered_off()) return ok();
  return error(Code::kFailedPrecondition, "VM {0} is stopped; see `caravan vm start {0}`",
               vm.name());
}

Instant prolong_stop(Host& host, const Vm& vm) {
  if (vm.paused() || vm.metadata().quarantined || vm.metadata().standing != Standing::kResident)
    return kNever;
  const Instant end = host.lock.now() + kLongestStop;
  vm.execution().end_pause_at(end);
  return end;
}

Status with_vm_stopped(Host& host, const std::string& name, Activity activity,
                       const std::function<Status(Vm&)>& work) {
  // Those that only stop it for a while can simply take turns. A migration or a quarantine may
  // last.
  host.lock.wait_until(
      [&]() REQUIRES(host_lock) {
        const std::shared_ptr<Vm> vm = host.hypervisor.find(name);
        return !vm || vm->idle() || vm->observer != nullptr ||
               vm->activity == Activity::kQuarantined;
      },
      30s);
  ASSIGN_OR_RETURN(const std::shared_ptr<Vm> vm, host.idle(name));
  RETURN_IF_ERROR(check_on(*vm));
  vm->activity = activity;
  const absl::Cleanup done = [&] { vm->activity = Activity::kNone; };
  const Vm::Stop stop(*vm);
  prolong_stop(host, *vm);
  wait_for_disks(host, {vm});
  RETURN_IF_ERROR(wait_until_stopped(host, *vm));
  return work(*vm);
}

void wait_for_frames(Host& host) {
  host.lock.wait_until(
      [&]() REQUIRES(host_lock) {
        while (host.hypervisor.dismantling() && host.hypervisor.tidy_some()) host.lock.yield();
        return !host.hypervisor.dismantling();
      },
      kStopLimit);
}

Status PauseOrders::give(Host& host, const api::VmOrder& order, bool paused,
                         const std::function<Status()>& wanted) {
  constexpr size_t kRemembered = 64;
  const Locked locked(host.lock);
  ASSIGN_OR_RETURN(const std::vector<std::shared_ptr<Vm>> vms, find_idle(host, order));
  // None is called paused until all have stopped, so a failure changes nothing.
  std::list<Vm::Stop> stops;
  if (paused) {
    for (const auto& vm : vms) {
      stops.emplace_back(*vm);
      prolong_stop(host, *vm);
    }
    wait_for_disks(host, vms);
    constexpr Duration kBeforeStopsLapse = kLongestStop - 500ms;
    host.lock.wait_until([&] { return std::ranges::all_of(vms, &Vm::inert); }, kBeforeStopsLapse);
    for (const auto& vm : vms) {
      ASSIGN_OR_RETURN(const std::shared_ptr<Vm> still, host.idle(vm->name()));
      if (still != vm) return error(Code::kAborted, "VM {} has left {}", vm->name(), host.name());
      if (vm->alive() && vm->execution().run_state() == Execution::RunState::kRunning)
        return error(Code::kAborted, "VM {} has run on while its agent stood still", vm->name());
      if (!vm->inert()) {
        return error(Code::kFailedPrecondition, "VM {} does not stop: its process is frozen",
                     vm->name());
      }
    }
  }
  RETURN_IF_ERROR(wanted());
  std::erase_if(given_, [](const auto& each) { return each.first.expired(); });
  for (const auto& vm : vms) {
    std::vector<Given>& orders = given_[vm];
    if (orders.size() == kRemembered) orders.erase(orders.begin());
    orders.push_back({order.id(), vm->paused()});
    vm->set_paused(paused);
    if (paused) vm->memory().settle();  // Or else it would seem to share pages that it has written.
  }
  return ok();
}

Status PauseOrders::undo(Host& host, const api::VmOrder& order) {
  const Locked locked(host.lock);
  ASSIGN_OR_RETURN(const std::vector<std::shared_ptr<Vm>> vms, find_idle(host, order));
  for (const auto& vm : vms) {
    if (order.id() == 0 || std::ranges::count(given_[vm], order.id(), &Given::id) == 0)
      return error(Code::kNotFound, "no such order is remembered for VM {}", vm->name());
  }
  for (const auto& vm : vms) {
    std::vector<Given>& orders = given_[vm];
    // A caller who has lost the answer gives the order again, with the same id.
    for (auto each = orders.begin();
         (each = std::ranges::find(each, orders.end(), order.id(), &Given::id)) != orders.end();) {
      const bool was_paused = each->was_paused;
      if (each = orders.erase(each); each != orders.end()) {
        each->was_paused = was_paused;
      } else {
        vm->set_paused(was_paused);
      }
    }
  }
  const auto obeys = [](const auto& vm) { return !vm->paused() || vm->inert(); };
  host.lock.wait_until([&] { return std::ranges::all_of(vms, obeys); }, kStopLimit);
  return ok();
}

Status check_deletion(Host& host, const api::Names& names) {
  ASSIGN_OR_RETURN(const std::vector<records::Vm> owned, host.registry.own_vms());
  api::VmOrder order;
  *order.mutable_names() = names.names();
  const Locked locked(host.lock);
  ASSIGN_OR_RETURN(const Doomed doomed, find_doomed(host, order, owned));
  // The caller's tombstone will go by the record, and would miss the VM.
  for (const records::Vm& vm : doomed.records) {
    const auto recorded = std::ranges::find(owned, vm.name(), &records::Vm::name);
    if (recorded == owned.end() || recorded->uid() == vm.uid()) continue;
    return error(Code::kFailedPrecondition,
                 "etcd has the record of an earlier VM named {}; try again in a moment", vm.name());
  }
  return ok();
}

Status delete_vms(Host& host, const api::VmOrder& order) {
  ASSIGN_OR_RETURN(const std::vector<records::Vm> owned, host.registry.own_vms());
  const Locked locked(host.lock);
  ASSIGN_OR_RETURN(const Doomed doomed, find_doomed(host, order, owned));
  const std::vector<std::shared_ptr<Vm>>& vms = doomed.vms;
  for (const records::Vm& record : doomed.records) {
    if (!host.owned(record.name()).ok()) RETURN_IF_ERROR(check_no_disk_is_away(record));
  }

  for (const auto& vm : vms) vm->activity = Activity::kDeleting;
  Status removed;
  // Should this agent end before the guests do, the next one must not take them for forgotten.
  host.lock.unlocked([&] {
    removed = with_doubt_about_deletion(tombstone(host.registry, doomed));
    if (removed.ok() && !doomed.pending.empty())
      host.registry.tombstone_vms(doomed.pending).IgnoreError();
  });
  for (const auto& vm : vms) {
    vm->activity = Activity::kNone;
    if (removed.ok()) host.hypervisor.destroy(*vm);
  }
  if (removed.ok()) {
    for (const records::Vm& record : doomed.records) host.ended.insert(record.uid());
  }
  wait_for_frames(host);
  return removed;
}

Status check_written(bool written) {
  return written ? ok() : error(Code::kCancelled, "the reader went away");
}

Status dump_page_map(Host& host, const std::string& name, const ChunkWriter& write,
                     const std::function<bool(const Vm&)>& in_dry_run) {
  // The guest runs on, so each entry is only as of the moment when it was read.
  const Locked locked(host.lock);
  ASSIGN_OR_RETURN(const std::shared_ptr<Vm> vm, host.owned(name));
  bool written = true;
  for (uint32_t next = 0; next < vm->memory().ram_pages() && written;) {
    if (vm->metadata().standing == Standing::kGone)
      return error(Code::kAborted, "the page map is incomplete: VM {} has left {}", name,
                   host.name());
    if (vm->saved || (vm->observer != nullptr && !in_dry_run(*vm))) return host.idle(name).status();
    std::vector<uint64_t> numbers(std::min(kSliceEntries, vm->memory().ram_pages() - next));
    for (uint64_t& number : numbers)
      number = htole64(raw(vm->frames().frame_held(PageNumber{next++})));
    host.lock.unlocked([&] {
      api::Chunk chunk;
      chunk.set_data(numbers.data(), numbers.size() * sizeof(uint64_t));
      written = write(chunk);
    });
  }
  return check_written(written);
}

}  // namespace caravan
