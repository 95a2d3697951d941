#include "agent/daemon/emptiness.h"

#include "agent/host/part.h"

namespace caravan {

// What is on its way in is looked for before the VMs, so that it cannot arrive between the looks.
api::Emptiness check_empty(Host& host, const Migrations& migrations, const Saves* saves) {
  api::Emptiness answer;
  for (Part* const part : host.all_parts()) part->add_kept(answer);
  const Migrations::History history = migrations.history();
  for (const api::Migration& migration : history.latest) {
    if (migration.destination() == host.name() && !is_final(migration))
      answer.add_inbound_migrations(migration.id());
  }
  const Locked locked(host.lock);
  std::vector<std::string> saved;
  for (const auto& [name, vm] : host.hypervisor.vms()) {
    if (saves != nullptr && saves->is_safe(*vm)) {
      if (vm->idle() && (!vm->saved || vm->saved->condition == SaveNote::Condition::kSound))
        saved.push_back(name);
    } else if (host.owned(name).ok() || vm->metadata().standing == Standing::kCreating) {
      answer.add_vms(name);
    }
  }
  answer.set_empty(answer.ByteSizeLong() == 0);  // So far it has only what is kept.
  answer.set_host(host.name());
  answer.mutable_saved_vms()->Add(saved.begin(), saved.end());
  return answer;
}

Status check_lasting_cordon(Host& host) {
  ASSIGN_OR_RETURN(const HostEntry entry, host.registry.host(host.name()));
  if (!entry.cordoned)
    return error(Code::kFailedPrecondition, "host {} is not cordoned", host.name());
  if (!is_only_a_rolls(entry.cordoned_by, entry.cordon_reason)) return ok();
  return error(Code::kFailedPrecondition,
               "host {0} has only a cordon that a roll will lift; run `caravan host cordon {0}`",
               host.name());
}

}  // namespace caravan
