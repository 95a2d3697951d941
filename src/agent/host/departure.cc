#include "agent/host/departure.h"

#include <spdlog/spdlog.h>

#include <deque>

#include "agent/host/quarantine.h"

namespace caravan {
namespace {

using Names = std::vector<std::string>;

// For a command, or for a migration that has been cancelled.
constexpr Duration kSettlingTime = 30s;

bool await_calm(Host& host, Duration limit) REQUIRES(host_lock) {
  const auto is_busy = [](const Vm& vm)
                           REQUIRES(host_lock) { return !vm.idle() && !is_quarantined(vm); };
  return host.lock.wait_until(
      [&]() REQUIRES(host_lock) { return host.hypervisor.select(is_busy).empty(); }, limit);
}

// VMs of one template stand together, so that halves keep their sharing.
Names running_among(Host& host, const calls::Refuge& refuge) REQUIRES(host_lock) {
  std::set<std::pair<std::string, std::string>> sorted;
  for (const std::string& name : refuge.vms()) {
    if (const auto vm = host.idle(name); vm.ok() && (*vm)->alive())
      sorted.emplace((*vm)->provenance().template_name.str(), name);
  }
  Names names;
  for (const auto& [origin, name] : sorted) names.push_back(name);
  return names;
}

// A migration that waits for its link or for etcd is not worth the time that the save may need.
api::Migration move(Host& host, Migrations& migrations, const Names& vms, const std::string& to,
                    Instant until) EXCLUDES(host_lock) {
  constexpr Duration kLongestSuspension = 10s;
  api::StartMigrationRequest request;
  request.set_destination(to);
  request.mutable_vms()->Add(vms.begin(), vms.end());
  Result<api::Migration> started = migrations.start(request, host.name());
  const auto outbound = started.ok() ? migrations.find(started->id()) : started.status();
  api::Migration status;
  status.set_state(api::Migration::REFUSED);
  if (!outbound.ok()) return status;
  Instant active_at = host.lock.now();
  for (status = *std::move(started); !is_final(status); status = (*outbound)->status()) {
    const Instant now = host.lock.now();
    if (status.waits_for() == api::Migration::NOTHING &&
        status.state() != api::Migration::UNCONFIRMED)
      active_at = now;
    if (now > std::min(until, active_at + kLongestSuspension)) {
      (*outbound)->cancel("its source is shutting down, and saves the VMs instead");
      break;
    }
    host.platform.sleep(20ms);
  }
  return status;
}

// A group that is refused is tried again in halves.
void move_to(Host& host, Migrations& migrations, const calls::Refuge& refuge, Instant until)
    REQUIRES(host_lock) {
  constexpr int kMostRefusals = 16;
  std::deque<Names> groups = {running_among(host, refuge)};
  for (int refusals = 0; !groups.empty() && refusals < kMostRefusals;) {
    const Names group = std::move(groups.front());
    groups.pop_front();
    if (group.empty() || host.lock.now() >= until || host.registry_away) return;
    api::Migration status;
    host.lock.unlocked([&] { status = move(host, migrations, group, refuge.host(), until); });
    await_calm(host, kSettlingTime);
    if (status.state() == api::Migration::COMMITTED) continue;
    if (status.state() != api::Migration::REFUSED) return;
    ++refusals;
    if (group.size() == 1) continue;
    const auto middle = group.begin() + std::ssize(group) / 2;
    groups.emplace_front(middle, group.end());
    groups.emplace_front(group.begin(), middle);
  }
}

}  // namespace

void depart(Host& host, Migrations& migrations, Duration limit) {
  const Instant until = host.lock.now() + limit;
  const auto may_move = [&]() REQUIRES(host_lock) {
    return !host.registry_away && host.lock.now() < until;
  };
  host.deadline = until + 1h;
  while (may_move() && !await_calm(host, 100ms)) continue;
  host.lock.unlocked([&] { migrations.cancel_all("its source is shutting down"); });
  await_calm(host, kSettlingTime);
  host.deadline = until + 1h;  // The end of a drain has lifted it.
  if (!may_move() || host.hypervisor.select(&Vm::alive).empty()) return;

  Result<std::vector<calls::Refuge>> refuges;
  host.lock.unlocked([&] { refuges = host.registry.find_refuges(); });
  if (!refuges.ok()) return spdlog::warn("no VM can move: {}", message_of(refuges.status()));
  for (const api::Migration& copy : migrations.history().latest) {
    if (!copy.prepares() || is_final(copy)) continue;
    std::ranges::stable_partition(
        *refuges, [&](const calls::Refuge& each) { return each.host() == copy.destination(); });
  }
  for (const calls::Refuge& refuge : *refuges) move_to(host, migrations, refuge, until);
}

}  // namespace caravan
