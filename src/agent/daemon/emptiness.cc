#include "agent/daemon/emptiness.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "registry/store/backoff.h"

namespace caravan {
namespace {

// A damaged file is no copy, and has left the registry. One that cannot be read may be the last.
bool is_at_risk(Host& host, TemplateExchange& exchange, const api::Template& copy) {
  if (copy.on_disk() || !(copy.held() || copy.unreadable())) return false;
  const Result<std::vector<HostEntry>> holders = host.registry.holders_of(copy.name());
  if (!holders.ok()) return true;
  const auto is_this = [&](const HostEntry& holder) { return holder.record.name() == host.name(); };
  records::Template record;
  record.set_name(copy.name());
  record.set_digest(copy.digest());
  record.set_pages(copy.pages());
  return std::ranges::none_of(*holders, [&](const HostEntry& holder) {
    return !is_this(holder) && holder.alive && !holder.held &&
           exchange.vouches(holder.record.name(), record);
  });
}

std::set<std::string> only_in_memory(const Templates& templates) {
  std::set<std::string> names;
  const api::TemplateList copies = templates.list();
  for (const api::Template& copy : copies.templates()) {
    if (copy.held() && !copy.on_disk()) names.insert(copy.name());
  }
  return names;
}

// A VM's process holds all of the host's memory for the next agent.
bool has_vm_at_rest(Host& host) {
  const Locked locked(host.lock);
  return !host.hypervisor.select([](const Vm& vm) { return vm.idle() && vm.alive(); }).empty();
}

}  // namespace

// What is on its way in is looked for before the VMs, so that it cannot arrive between the looks.
api::Emptiness check_empty(Host& host, const Migrations& migrations, Templates& templates,
                           TemplateExchange& exchange) {
  api::Emptiness answer;
  answer.set_host(host.name());
  const api::TemplateList copies = templates.confirm({});
  for (const api::Template& copy : copies.templates()) {
    if (is_at_risk(host, exchange, copy)) answer.add_unsaved_templates(copy.name());
  }
  const Migrations::History history = migrations.history();
  for (const api::Migration& migration : history.latest) {
    if (migration.destination() == host.name() && !is_final(migration))
      answer.add_inbound_migrations(migration.id());
  }
  const Locked locked(host.lock);
  for (const auto& [name, vm] : host.hypervisor.vms()) {
    if (host.owned(name).ok() || vm->metadata().standing == Standing::kCreating)
      answer.add_vms(name);
  }
  answer.set_empty(answer.vms().empty() && answer.inbound_migrations().empty() &&
                   answer.unsaved_templates().empty());
  return answer;
}

// The disk may hang, so only other threads touch it.
void await_saved_templates(Host& host, Templates& templates, TemplateExchange& exchange) {
  constexpr Duration kPatience = 1s;
  const bool had_vm = has_vm_at_rest(host);  // One that was just committing must not end the wait.
  const BackgroundCall<Duration> glance(host.platform, [&] { return templates.repair_files(); });
  std::ignore = glance.result(kPatience);
  std::optional<BackgroundCall<api::TemplateList>> saving;
  for (Backoff pauses(1s, 10s);; host.platform.sleep(pauses.next())) {
    const std::set<std::string> names = only_in_memory(templates);
    if (names.empty()) return;
    if (!saving)
      saving.emplace(host.platform, [&templates, names] { return templates.check(names); });
    if (saving->result(kPatience)) saving.reset();
    if (had_vm && has_vm_at_rest(host)) return;
    const api::TemplateList copies = templates.list();
    const auto last = std::ranges::find_if(copies.templates(), [&](const api::Template& copy) {
      return copy.held() && is_at_risk(host, exchange, copy);
    });
    if (last == copies.templates().end()) return;
    spdlog::warn(
        "the agent stops once template {} is on a disk, or it would be lost; mend the state "
        "folder, copy the template to another host, or delete it with --force",
        last->name());
  }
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
