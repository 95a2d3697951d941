#include "agent/disks/disk_custody.h"

#include "agent/disks/vm_disks.h"
#include "agent/host/fault_points.h"

namespace caravan {
namespace {

Status secure_departure(Host& host, const Vm& vm, const std::string& migration,
                        const protocol::Round& round) REQUIRES(host_lock) {
  disks::VmFile::Doubt doubt = doubt_about(vm);
  doubt.set_round(round_id(migration, round.number));
  doubt.set_attempt(round.attempt);
  return host.disks->put_in_doubt(vm, doubt);
}

// A guest whose disk fails is killed, which leaves the VM to the source.
Status secure_arrival(Host& host, Vm& vm) REQUIRES(host_lock) {
  if (vm.is<copy_state::Resident>()) host.disks->settle(vm.metadata().id).IgnoreError();
  if (!vm.is<copy_state::InDoubt>() || !vm.runnable()) return ok();
  Status secured;
  if (vm.metadata().committed) {
    secured = host.disks->put_in_doubt(vm, doubt_about(vm));
  } else {
    host.lock.unlocked([&] { secured = vm.disk()->flush(); });
  }
  if (!secured.ok() && vm.is<copy_state::InDoubt>()) vm.execution().kill();
  return secured;
}

Status secure_disks(Host& host, const protocol::Request& request, const std::string& migration,
                    const protocol::Terms& terms) {
  const auto* const record = std::get_if<protocol::Record>(&request);
  std::vector<std::shared_ptr<Vm>> vms;
  const Locked locked(host.lock);
  for (const GuestIndex guest : record != nullptr ? record->round.guests : terms.all_guests()) {
    const std::shared_ptr<Vm> vm = host.hypervisor.find(terms.name(guest));
    if (vm && vm->disk() != nullptr) vms.push_back(vm);
  }
  if (vms.empty()) return ok();

  std::string failure;
  const auto secure = [&](const std::shared_ptr<Vm>& vm) {
    const Locked again(host.lock);
    const Status secured = record != nullptr ? secure_departure(host, *vm, migration, record->round)
                                             : secure_arrival(host, *vm);
    if (secured.ok() || vm->is<copy_state::Gone>()) return;
    failure =
        fmt::format("the disk of VM {} on {}: {}", vm->name(), host.name(), message_of(secured));
    if (vm->observer != nullptr) vm->observer->give_up(failure);
  };
  host.lock.unlocked([&] {
    if (std::holds_alternative<protocol::Vouch>(request)) fault_point("vouching");
    std::vector<Thread> threads;  // So that the file system can sync them together.
    threads.reserve(vms.size());
    for (const auto& vm : vms) threads.emplace_back(host.platform, "disk", [&] { secure(vm); });
  });
  vms.clear();
  return failure.empty() ? ok() : Status(Code::kUnavailable, failure);
}

}  // namespace

disks::VmFile::Doubt doubt_about(const Vm& vm) {
  disks::VmFile::Doubt doubt;
  doubt.set_round(vm.metadata().migration.str());
  doubt.set_attempt(vm.metadata().attempt);
  doubt.set_route(vm.metadata().route);
  doubt.set_arrived(vm.metadata().standing == Standing::kInDoubt);
  return doubt;
}

void restore_doubt(Vm& vm, const disks::VmFile::Doubt& doubt) {
  vm.metadata().migration = doubt.round();
  vm.metadata().attempt = doubt.attempt();
  vm.metadata().route = doubt.route();
  if (doubt.arrived()) {
    vm.become(copy_state::Quarantined{.arrived = true, .committed = true});
  } else {
    vm.become(copy_state::Lent{});
  }
}

// A file must not name a round that has no record, since nothing could settle that.
Result<protocol::Event> with_disks_secured(Host& host, const protocol::Request& request,
                                           const std::string& migration,
                                           const protocol::Terms& terms,
                                           absl::FunctionRef<Result<protocol::Event>()> ask) {
  if (host.disks == nullptr || !host.disks->has_had_any()) return ask();
  if (host.name() == terms.destination)
    RETURN_IF_ERROR(secure_disks(host, request, migration, terms));
  ASSIGN_OR_RETURN(protocol::Event answer, ask());
  if (std::holds_alternative<protocol::Recorded>(answer))
    RETURN_IF_ERROR(secure_disks(host, request, migration, terms));
  return answer;
}

Status claim_moved_disks(Host& host) {
  if (host.disks == nullptr || !host.disks->has_had_any()) return ok();
  const Locked locked(host.lock);
  for (const auto& vm : host.hypervisor.select(&Vm::powered_off)) {
    if (!vm->is<copy_state::Quarantined>() || vm->metadata().standing != Standing::kInDoubt)
      continue;
    const std::string id = migration_of(vm->metadata().migration.str());
    Result<MigrationEntry> entry;
    host.lock.unlocked([&] { entry = host.registry.migration(id); });
    if (absl::IsUnavailable(entry.status())) return entry.status();
    if (!entry.ok() || entry->open || !vm->is<copy_state::Quarantined>() ||
        vm->activity == Activity::kReviving)
      continue;
    const api::Migration& ending = entry->record.status();
    const auto among = [&](const auto& names) { return std::ranges::count(names, vm->name()) > 0; };
    if (!among(ending.committed_vms()) || among(ending.quarantined_vms()) ||
        among(ending.resolved_vms()))
      continue;
    vm->take_residence();
    vm->leave_migration();
  }
  return ok();
}

}  // namespace caravan
