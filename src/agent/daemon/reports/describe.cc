#include "agent/daemon/reports/describe.h"

#include <unistd.h>

#include <set>

#include "agent/host/part.h"
#include "agent/migrations/settlement.h"
#include "agent/vms/quarantine.h"

namespace caravan {
namespace {

void describe_save(const SaveNote& note, api::Vm& description) {
  using enum SaveNote::Condition;
  description.set_state(note.condition == kSound   ? api::Vm::SAVED
                        : note.condition == kSpent ? api::Vm::UNKNOWN
                                                   : api::Vm::LOST);
  description.set_note(note.why);
  description.set_address(note.address.to_string());
  description.set_steps(note.steps);
  description.clear_pid();
  description.set_has_save(true);
}

void describe_power(const Vm& vm, api::Vm& description) {
  if (vm.powered_off()) {
    description.set_state(api::Vm::STOPPED);
  } else if (vm.disk()->trouble() == GuestDisk::Trouble::kFull) {
    description.set_state(api::Vm::PAUSED);
    description.set_note(
        "its host's disk is full, and it goes on once the state folder has room; if that folder "
        "has been replaced, restart the agent");
  } else if (vm.disk()->trouble() == GuestDisk::Trouble::kFailed) {
    description.set_note("its host's disk has lost writes; mend that, and `caravan vm reboot` it");
  }
}

api::Vm describe(const Host& host, const Migrations& migrations, const Vm& vm) REQUIRES(host_lock) {
  api::Vm description;
  description.set_name(vm.name());
  description.set_host(host.name());
  description.set_state(vm.paused() ? api::Vm::PAUSED : api::Vm::RUNNING);
  description.set_address(vm.output().address().to_string());
  description.set_pid(vm.pid());
  description.set_steps(vm.execution().steps());
  description.set_pages(vm.memory().ram_pages());
  description.set_template_(vm.provenance().template_name.str());
  description.set_waiting_for_memory(vm.waiting_for_memory());
  if (!vm.alive() && vm.awaits_process) {
    description.set_state(api::Vm::UNKNOWN);
    description.set_note("its memory is whole, and it waits for a process; see its agent's log");
  }
  if (vm.disk() != nullptr) describe_power(vm, description);
  if (vm.saved) describe_save(*vm.saved, description);
  if (is_quarantined(vm) || vm.activity == Activity::kReviving) {
    description.set_state(api::Vm::UNKNOWN);
    description.set_note(vm.describe_activity());
    if (vm.is<copy_state::Quarantined>()) description.clear_has_save();  // No resume would run it.
  }
  if (is_unattended(vm)) {
    description.set_state(api::Vm::UNKNOWN);
    description.set_note("it is stopped until its agent has settled its migration");
  }
  if (vm.observer != nullptr) {
    description.set_state(api::Vm::MIGRATING);
    description.set_migration(migration_of(vm.metadata().migration.str()));
    if (const auto outbound = migrations.find(description.migration()); outbound.ok()) {
      (*outbound)->locate(vm, description);
      if ((*outbound)->dry_run()) description.clear_migration();  // No command could find it.
    }
  }
  // Until it is taken over, it answers only at its address on the source.
  if (vm.observer != nullptr && vm.metadata().standing == Standing::kInDoubt)
    description.clear_address();
  if (const auto own = vm.instance().own_address()) description.set_address(own->to_string());
  return description;
}

api::VmList::Copy describe_copy(const Vm& vm) REQUIRES(host_lock) {
  const Metadata& metadata = vm.metadata();
  api::VmList::Copy copy;
  copy.set_uid(raw(metadata.id));
  copy.set_arrived(metadata.standing == Standing::kArriving ||
                   metadata.standing == Standing::kInDoubt);
  copy.set_epoch(raw(metadata.epoch) - (copy.arrived() ? 1 : 0));
  copy.set_migration(metadata.migration.str());
  copy.set_alive(vm.whole());
  return copy;
}

}  // namespace

bool is_unattended(const Vm& vm) {
  return vm.activity == Activity::kNone && vm.observer == nullptr &&
         (awaits_outcome(vm) || vm.metadata().standing == Standing::kArriving);
}

api::Host describe_identity(const std::string& name, const Security& keyring) {
  api::Host description;
  description.set_name(name);
  description.set_version(CARAVAN_VERSION);
  if (keyring) {
    description.set_certificate_expires_unix_ms(keyring->certificates().front().expires_unix_ms);
    for (const std::string& text : keyring->warnings()) description.add_certificate_warnings(text);
    description.set_revoked_certificates(keyring->revocations().count());
  }
  return description;
}

api::Host describe_host(const Host& host) {
  api::Host description = describe_identity(host.name(), host.security);
  description.set_closed_because(message_of(host.check_able()));
  for (const Part* const part : host.all_parts()) part->describe(description);
  const Locked locked(host.lock);
  const FrameStore& store = host.store();
  description.mutable_labels()->insert(host.labels.begin(), host.labels.end());
  description.set_memory_cap_bytes(store.cap() * kPageBytes);
  {
    const FramesLocked frames(store);  // So that they add up.
    description.set_frames_used(store.used());
    description.set_frames_reserved(store.reserved());
    description.set_frames_peak(store.peak());
  }
  description.set_frames_idle(host.hypervisor.idle_frames());
  description.set_store_path(
      fmt::format("/proc/{}/fd/{}", ::getpid(), store.arena().frames_file().fd()));
  description.set_vms_lost(host.vms_lost);
  uint32_t waiting = 0;
  uint32_t in_doubt = 0;
  uint32_t arriving = 0;
  for (const auto& [name, vm] : host.hypervisor.vms()) {
    const Standing standing = vm->metadata().standing;
    if (vm->waiting_for_memory()) ++waiting;
    if (is_quarantined(*vm)) {
      description.add_vms_set_aside(name);
    } else if (!vm->saved) {
      if (standing == Standing::kInDoubt) ++in_doubt;
      if (standing == Standing::kArriving) ++arriving;
    }
    if (!vm->is_only_in_a_file())
      description.set_vm_pages(description.vm_pages() + vm->memory().memory_pages());
  }
  description.set_vms_waiting_for_memory(waiting);
  description.set_vms_in_doubt(in_doubt);
  description.set_vms_arriving(arriving + in_doubt);
  description.set_vms(host.hypervisor.vms().size() - description.vms_arriving());
  description.set_pid(::getpid());
  return description;
}

api::Host describe_host(const Host& host, const Templates& templates) {
  api::Host description = describe_host(host);
  *description.mutable_templates() = templates.list().templates();
  return description;
}

api::VmList describe_vms(const Host& host, const Migrations& migrations, const api::Names& names) {
  api::VmList list;
  Locked locked(host.lock);
  const auto add = [&](const std::string& name) REQUIRES(host_lock) {
    if (const auto vm = host.owned(name); vm.ok())
      *list.add_vms() = describe(host, migrations, **vm);
  };
  std::set<std::string_view> seen;
  for (const std::string& name : names.names()) {
    if (!seen.insert(name).second) continue;
    add(name);
    // etcd has its record a moment before it is a VM, and whoever finds that must not call it lost.
    if (const auto vm = host.hypervisor.find(name);
        vm && vm->metadata().standing == Standing::kCreating) {
      api::Vm& unborn = *list.add_vms();
      unborn.set_name(name);
      unborn.set_host(host.name());
      unborn.set_pages(vm->memory().ram_pages());
      unborn.set_state(api::Vm::UNKNOWN);
      unborn.set_note("it is being created");
    }
  }
  // A crowd takes turns with others at the lock. A list that is empty was so at one instant.
  constexpr int kVmsInATurn = 64;
  const auto& all = host.hypervisor.vms();
  int turn_ends_at = kVmsInATurn;
  for (auto next = names.names().empty() ? all.begin() : all.end(); next != all.end();) {
    const std::string name = next++->first;
    add(name);
    if (list.vms_size() < turn_ends_at) continue;
    turn_ends_at += kVmsInATurn;
    host.lock.yield();
    next = all.upper_bound(name);
  }
  if (names.names_size() == 1 && list.vms_size() == 1)
    *list.mutable_copy() = describe_copy(*host.hypervisor.find(names.names(0)));
  locked.unlock();
  for (const Part* const part : host.all_parts()) part->describe(names, list);
  return list;
}

}  // namespace caravan
