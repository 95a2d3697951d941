#include "agent/daemon/emptiness.h"

#include <algorithm>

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
    return !is_this(holder) && holder.alive && exchange.vouches(holder.record.name(), record);
  });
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

}  // namespace caravan
