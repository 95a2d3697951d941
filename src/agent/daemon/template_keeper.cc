#include "agent/daemon/template_keeper.h"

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

void TemplateKeeper::start() {
  host_.platform.spawn("templates", [this] {
    while (true) host_.platform.sleep(templates_.repair_files());
  });
}

// The disk may hang, so only other threads touch it.
void TemplateKeeper::wind_up() {
  constexpr Duration kPatience = 1s;
  const bool had_vm = has_vm_at_rest(host_);  // One that was just committing must not end the wait.
  const BackgroundCall<Duration> glance(host_.platform, [&] { return templates_.repair_files(); });
  std::ignore = glance.result(kPatience);
  std::optional<BackgroundCall<api::TemplateList>> saving;
  for (Backoff pauses(1s, 10s);; host_.platform.sleep(pauses.next())) {
    const std::set<std::string> names = only_in_memory(templates_);
    if (names.empty()) return;
    if (!saving) saving.emplace(host_.platform, [this, names] { return templates_.check(names); });
    if (saving->result(kPatience)) saving.reset();
    if (had_vm && has_vm_at_rest(host_)) return;
    const api::TemplateList copies = templates_.list();
    const auto last = std::ranges::find_if(copies.templates(), [&](const api::Template& copy) {
      return copy.held() && is_at_risk(host_, exchange_, copy);
    });
    if (last == copies.templates().end()) return;
    spdlog::warn(
        "the agent stops once template {} is on a disk, or it would be lost; mend the state "
        "folder, copy the template to another host, or delete it with --force",
        last->name());
  }
}

void TemplateKeeper::expect_emptying() {
  if (reading_ahead_.exchange(true)) return;
  host_.platform.spawn("templates", [this] {
    templates_.read_ahead();
    reading_ahead_ = false;
  });
}

void TemplateKeeper::add_kept(api::Emptiness& kept) {
  const api::TemplateList copies = templates_.confirm_saved();
  for (const api::Template& copy : copies.templates()) {
    if (is_at_risk(host_, exchange_, copy)) kept.add_unsaved_templates(copy.name());
  }
}

}  // namespace caravan
