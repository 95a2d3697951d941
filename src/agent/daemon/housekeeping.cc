#include "agent/daemon/housekeeping.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <thread>

#include "agent/daemon/reports/describe.h"
#include "registry/calls/sync.h"

namespace caravan {
namespace {

constexpr Duration kLookInterval = 500ms;

// Such a migration has ended, but is attended to for as long as its copies wait.
void note_quarantines(const Host& host, const Migrations& migrations, EventLog& events) {
  for (const api::Migration& status : migrations.history().latest) {
    if (status.source() == host.name() && (is_final(status) || awaits_operator(status)) &&
        !status.quarantined_vms().empty())
      events.note_ending(status);
  }
}

void expire_migrations(Host& host, const Migrations& migrations, Duration history) {
  const Status swept =
      host.registry.expire_migrations(unix_ms() - history / 1ms, migrations.attended());
  if (!swept.ok()) spdlog::warn("cannot expire old migrations: {}", message_of(swept));
}

}  // namespace

void RosterKeeper::update(Host& host, const Migrations& migrations) {
  // Counts of steps never stand still, so they alone are seldom worth a write.
  constexpr Duration kStepsInterval = 5min;
  records::Roster roster;
  std::string essence;
  api::VmList all = describe_vms(host, migrations, {});
  for (api::Vm& vm : *all.mutable_vms()) {
    if (vm.state() != api::Vm::RUNNING && vm.state() != api::Vm::PAUSED &&
        vm.state() != api::Vm::SAVED && vm.state() != api::Vm::STOPPED)
      continue;
    vm.clear_host();
    *roster.add_vms() = vm;
    if (vm.state() == api::Vm::RUNNING) vm.clear_steps();
    vm.AppendToString(&essence);
  }
  if (essence == published_ && Clock::now() - published_at_ < kStepsInterval) return;
  published_.reset();  // A write that fails may still have happened.
  if (host.registry.publish_roster(roster).ok()) published_ = essence;
  published_at_ = Clock::now();
}

void keep_house(Host& host, const Templates& templates, const Migrations& migrations,
                GuestPorts& ports, EventLog& events, SyncLoop& loop, Duration history) {
  ::pthread_setname_np(::pthread_self(), "housekeeping");
  const Duration sweep_interval = std::min<Duration>(history / 4, 1h);
  api::Host told;
  RosterKeeper roster;
  for (Instant next_sweep = Clock::now();; std::this_thread::sleep_for(kLookInterval)) {
    if (api::Host figures = describe_host(host, templates); is_news(told, figures)) {
      told = std::move(figures);
      loop.hasten();
    }
    roster.update(host, migrations);
    note_quarantines(host, migrations, events);
    ports.tend().IgnoreError();  // A VM that finds no port reserved asks again, and says why not.
    if (Clock::now() >= next_sweep) {
      expire_migrations(host, migrations, history);
      next_sweep = Clock::now() + sweep_interval;
    }
  }
}

}  // namespace caravan
