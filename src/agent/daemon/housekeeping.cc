#include "agent/daemon/housekeeping.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <thread>

#include "agent/daemon/describe.h"

namespace caravan {
namespace {

constexpr Duration kLookInterval = 500ms;
// Guests split pages all the time. With its signs of life, a host where nothing else happens stays
// under one request a second.
constexpr Duration kDriftInterval = 10s;

// Whether the change could alter where a drain goes, or a command may be waiting for it.
bool is_news(const api::Host& before, const api::Host& now) {
  const auto taken = [](const api::Host& host) {
    return static_cast<int64_t>((host.frames_used() + host.frames_reserved()) * kPageBytes);
  };
  const auto step = static_cast<int64_t>(now.memory_cap_bytes() / 32);
  return before.vms() != now.vms() || before.vms_arriving() != now.vms_arriving() ||
         before.templates_size() != now.templates_size() ||
         (before.frames_reserved() == 0) != (now.frames_reserved() == 0) ||
         before.certificate_expires_unix_ms() != now.certificate_expires_unix_ms() ||
         before.revoked_certificates() != now.revoked_certificates() ||
         std::abs(taken(now) - taken(before)) > step;
}

// Publishes the VMs that are at rest, so that a listing of a large fleet need not ask this agent.
class RosterKeeper {
 public:
  void update(Host& host, const Migrations& migrations) {
    // Counts of steps never stand still, so they alone are seldom worth a write.
    constexpr Duration kStepsInterval = 5min;
    records::Roster roster;
    std::string essence;
    api::VmList all = describe_vms(host, migrations, {});
    for (api::Vm& vm : *all.mutable_vms()) {
      if (vm.state() != api::Vm::RUNNING && vm.state() != api::Vm::PAUSED) continue;
      vm.clear_host();
      *roster.add_vms() = vm;
      if (vm.state() == api::Vm::RUNNING) vm.clear_steps();
      vm.AppendToString(&essence);
    }
    if (essence == published_ && Clock::now() - published_at_ < kStepsInterval) return;
    published_.reset();  // A write that fails may still have happened.
    if (host.registry.publish_roster(host.self, roster).ok()) published_ = essence;
    published_at_ = Clock::now();
  }

 private:
  std::optional<std::string> published_;
  Instant published_at_{};
};

// Such a migration has ended, but is attended to for as long as its copies wait.
void note_quarantines(const Host& host, const Migrations& migrations, EventLog& events) {
  for (const api::Migration& status : migrations.history().latest) {
    if (status.source() == host.name() && is_final(status) && !status.quarantined_vms().empty())
      events.note_ending(status);
  }
}

void expire_migrations(Host& host, const Migrations& migrations, Duration history) {
  const Status swept = host.registry.expire_migrations(
      host.self, unix_ms() - history / 1ms,
      [&](const std::string& id) { return migrations.attending(id); });
  if (!swept.ok()) spdlog::warn("cannot expire old migrations: {}", message_of(swept));
}

}  // namespace

void keep_house(Host& host, const Templates& templates, const Migrations& migrations,
                GuestPorts& ports, EventLog& events, Duration history) {
  ::pthread_setname_np(::pthread_self(), "housekeeping");
  const Duration sweep_interval = std::min<Duration>(history / 4, 1h);
  std::optional<api::Host> published;
  Instant published_at{};
  RosterKeeper roster;
  for (Instant next_sweep = Clock::now();; std::this_thread::sleep_for(kLookInterval)) {
    api::Host figures = describe_host(host, templates);
    figures.clear_labels();  // They are in its record.
    if (!published || is_news(*published, figures) ||
        (Clock::now() - published_at > kDriftInterval &&
         published->SerializeAsString() != figures.SerializeAsString())) {
      published.reset();  // A write that fails may still have happened.
      if (host.registry.publish_figures(host.self, figures).ok()) published = figures;
      published_at = Clock::now();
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
