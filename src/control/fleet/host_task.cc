#include "control/fleet/host_task.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <optional>
#include <thread>
#include <utility>

#include "base/units.h"
#include "control/client/hosts.h"
#include "control/client/migrations.h"
#include "control/client/parallel.h"
#include "control/client/release.h"
#include "control/client/templates.h"
#include "control/fleet/cordon.h"
#include "control/fleet/doubling_store.h"
#include "control/fleet/drain.h"
#include "control/fleet/hook.h"
#include "control/fleet/roll.h"
#include "control/fleet/roll_store.h"
#include "registry/generation.h"
#include "registry/keys.h"
#include "registry/validation.h"

namespace caravan {
namespace {

Status forget_hook(Store& store, const std::string& host) {
  const KeyRange key = KeyRange::only(keys::forgotten_hook(host));
  ASSIGN_OR_RETURN(const Snapshot found, store.read({key}));
  if (found.entries.empty()) return ok();
  return store
      .transact({{Condition::not_written_since(key, found.revision)}, {Write::erase(key.begin)}})
      .status();
}

// Looks often at first, since most waits are short.
class Poll {
 public:
  void pause() {
    std::this_thread::sleep_for(interval_);
    interval_ = std::min<Duration>(interval_ * 3 / 2, 1s);
  }

 private:
  Duration interval_ = 10ms;
};

Status called_off() { return error(Code::kCancelled, "it was called off"); }

Status in_quarantine(const api::Migration& migration, const auto& vms) {
  return error(Code::kDataLoss,
               "migration {0} has left VMs in quarantine on {1}, which must not be switched off; "
               "see `caravan migration show {0}`: {2}",
               migration.id(), migration.source(), fmt::join(vms, ", "));
}

// A holder that is away for its own maintenance will be held to the template when it returns. An
// agent corrects the registry before it answers, so the last holder to return sees the loss.
Result<bool> is_with_one_in_service(const Client& client, const api::Roll& roll,
                                    const std::string& noted, const std::string& name) {
  for (const api::RollHost& other : roll.hosts()) {
    const bool away =
        other.step() == api::RollHost::SERVICING || other.step() == api::RollHost::RETURNING;
    if (!away || std::ranges::count(other.templates(), noted) == 0) continue;
    const Result<AgentClient> agent = client.agent(other.name());
    if (!agent.ok() || agent->get_host().ok()) continue;
    ASSIGN_OR_RETURN(const auto recorded, client.registry().templates_held_by(other.name()));
    if (std::ranges::count(recorded, name) > 0) return true;
  }
  return false;
}

Status check_templates_survive(const Client& client, const std::string& roll,
                               const api::RollHost& host) {
  std::vector<std::string> lost;
  for (const std::string& noted : host.templates()) {
    auto [name, digest] = std::pair<std::string, std::string>(absl::StrSplit(noted, '@'));
    if (host.template_digests().contains(noted)) digest = host.template_digests().at(noted);
    if (has_sound_copy(client, host.name(), name, digest)) continue;
    // In this order, so that a holder which returns meanwhile is not missed.
    ASSIGN_OR_RETURN(StoredRoll stored, read_roll(client.store(), roll));
    if (api::RollHost* const own = find_host(stored.roll, host.name())) own->clear_templates();
    ASSIGN_OR_RETURN(const bool away, is_with_one_in_service(client, stored.roll, noted, name));
    if (away) continue;
    ASSIGN_OR_RETURN(const bool kept, is_kept(client, name, digest));
    if (!kept) lost.push_back(noted);
  }
  if (lost.empty()) return ok();
  return error(Code::kDataLoss, "{} {}, not counting hosts that are down", kLostLastCopy,
               fmt::join(lost, ", "));
}

// A hook that upgrades the agent restarts it too, and may order a reboot after that. An agent that
// is stopped in order hands its age on to the next. One that died during the hook may have lost its
// power, or only have crashed, so a reboot that is still to come is given the time to begin.
bool has_restarted(const api::RollHost& host, const api::HostCheck& check, int64_t asked_ms) {
  constexpr int64_t kRebootBeginsMs = 10'000;
  if (host.hook_ended_unix_ms() == 0 || check.agent_age_ms() == 0) return true;  // Not known.
  const int64_t since_end = asked_ms - host.hook_ended_unix_ms();
  const int64_t since_start =
      host.hook_began_unix_ms() != 0 ? asked_ms - host.hook_began_unix_ms() : since_end;
  return std::cmp_less_equal(check.machine_age_ms(), since_start) ||
         std::cmp_less_equal(check.agent_age_ms(),
                             since_end < kRebootBeginsMs ? since_end : since_start);
}

}  // namespace

// The roll's hosts were chosen by the labels in etcd, which others than the host can write.
Status HostTask::check_selected() const {
  // A hook that has run may have changed them.
  if (options().selector().empty() || host.hook_began_unix_ms() != 0) return ok();
  ASSIGN_OR_RETURN(const AgentClient agent, client.agent(host.name()));
  ASSIGN_OR_RETURN(const api::Host now, agent.get_host());
  if (matches(now, selector_of(options()))) return ok();
  return error(Code::kFailedPrecondition, "its agent does not have the labels of the selector");
}

// The cordon keeps the host empty, so that is looked at last. If the look took long, this process
// may have stood still in it for long enough to be replaced.
Result<std::string> HostTask::clear_for_hook() const {
  RETURN_IF_ERROR(check_empty());
  ASSIGN_OR_RETURN(const AgentClient agent, client.agent(host.name()));
  // The host may be the first to show that etcd has lost data, so the checks come after this.
  RETURN_IF_ERROR(agent.note_hook(roll, /*running=*/true));
  const auto look = [&]() -> Result<std::string> {
    RETURN_IF_ERROR(check_held(client.store(), host.name(), roll));
    RETURN_IF_ERROR(check_nobody_awaited(client.store(), "begin a hook"));
    RETURN_IF_ERROR(check_in_charge());
    return find_forgotten_hook();
  };
  for (Poll poll;; poll.pause()) {
    const Instant began = Clock::now();
    Result<std::string> found = look();
    if (absl::IsUnavailable(found.status()) ? directive != Directive::kGoOn
                                            : Clock::now() - began < LeasedKey::kLife / 2)
      return found;
  }
}

// An operator who retries a host that was left cordoned has looked at it.
Result<std::string> HostTask::find_forgotten_hook() const {
  const std::string key = keys::forgotten_hook(host.name());
  if (host.half_serviced()) RETURN_IF_ERROR(forget_hook(client.store(), host.name()));
  ASSIGN_OR_RETURN(const Snapshot found, client.store().read({KeyRange::only(key)}));
  if (!found.has(key)) return "";
  if (found.has(key, keys::kAnyRoll))
    return "it has lost its state folder, and a hook that etcd has forgotten may still run there";
  return fmt::format(
      "the hook of roll {}, which was cancelled or which etcd has forgotten, may still run there",
      printable(found.value_of(key)));
}

// The host goes first, since it may be about to tell the registry of the hook.
void HostTask::end_hook() const {
  if (const Result<AgentClient> agent = client.agent(host.name()); agent.ok())
    agent->note_hook(roll, /*running=*/false).IgnoreError();
  const std::string key = keys::forgotten_hook(host.name());
  client.store().transact({{Condition::equals(key, roll)}, {Write::erase(key)}}).IgnoreError();
}

// The host was away when its hook ended, or an operator has accepted it, whatever hook it had.
void HostTask::note_return(const AgentClient& agent) const {
  agent.note_hook(roll, /*running=*/false).IgnoreError();
  if (host.hook_ended_unix_ms() != 0) return;
  forget_hook(client.store(), host.name()).IgnoreError();
}

void HostTask::outlast_moves() const {
  const bool draining = host.step() == api::RollHost::DRAINING;
  const auto goes_on = [&](const MigrationEntry& entry) {
    const api::Migration& status = entry.record.status();
    if (entry.outcome || (draining ? status.source() : status.destination()) != host.name())
      return false;
    if (directive == Directive::kCancel) cancel(status);
    if (client.registry().is_alive(status.source()).value_or(true)) return true;
    const Result<AgentClient> agent = client.agent(status.source());
    return !agent.ok() ? absl::IsUnavailable(agent.status()) : agent->get_host().ok();
  };
  for (Poll poll; directive != Directive::kLeave; poll.pause()) {
    const auto open = client.registry().open_migrations_of(host.name());
    if (open.ok() ? std::ranges::none_of(*open, goes_on) : !absl::IsUnavailable(open.status()))
      return;
  }
}

Status HostTask::empty_host() const {
  ASSIGN_OR_RETURN(const uint32_t vms, count_vms_when_quiet());
  RETURN_IF_ERROR(check_selected());
  if (vms > 0) RETURN_IF_ERROR(drain());
  return check_empty();
}

Status HostTask::check_empty() const {
  RETURN_IF_ERROR(count_vms_when_quiet().status());
  ASSIGN_OR_RETURN(const AgentClient agent, client.agent(host.name()));
  ASSIGN_OR_RETURN(const api::Emptiness said, agent.check_empty());
  if (said.empty()) return ok();
  if (!said.unsaved_templates().empty()) {
    return error(Code::kFailedPrecondition,
                 "the last copy of template {} is not safe on its disk, so a reboot would lose it; "
                 "see `caravan template list`",
                 fmt::join(said.unsaved_templates(), ", "));
  }
  return error(Code::kFailedPrecondition,
               "it still has {} VMs, or copies of them, and {} migrations on their way in; see "
               "`caravan migration list --host {}`",
               said.vms_size(), said.inbound_migrations_size(), host.name());
}

// Waits out the host's migrations, such as an earlier runner's drain. A migration is opened before
// its destination looks at its own cordon, so one that is not open by now will be refused.
Result<uint32_t> HostTask::count_vms_when_quiet() const {
  for (Poll poll; directive != Directive::kLeave; poll.pause()) {
    auto found = client.registry().open_migrations_of(host.name());
    if (absl::IsUnavailable(found.status())) continue;
    ASSIGN_OR_RETURN(auto open, std::move(found));
    // Such a record is open only until its source has taken back what did not arrive here.
    std::erase_if(open, [&](const MigrationEntry& entry) {
      return entry.record.status().destination() == host.name() &&
             entry.account.state == api::Migration::ABORTED && !entry.account.left_out.empty();
    });
    const Result<api::Host> shown = show_host(client, host.name());
    if (absl::IsUnavailable(shown.status())) continue;  // That is etcd, and not the host.
    ASSIGN_OR_RETURN(const api::Host now, shown);
    if (now.state() == api::Host::UNREACHABLE)
      return error(Code::kUnavailable, "it is unreachable");
    RETURN_IF_ERROR(check_same_api(now.name(), now.version()));
    if (open.empty()) return now.vms() + now.vms_arriving();
    // Only an operator can settle such a migration, so it is no use waiting.
    for (const MigrationEntry& entry : open) {
      if (now.vms_set_aside().empty() || entry.record.status().source() != host.name()) continue;
      const Result<api::Migration> status = show_migration(client, entry.record.status().id());
      if (status.ok() && !status->quarantined_vms().empty())
        return in_quarantine(*status, status->quarantined_vms());
    }
    if (directive != Directive::kCancel) continue;
    const auto outbound = std::ranges::find_if(open, [&](const MigrationEntry& entry) {
      return entry.record.status().source() == host.name();
    });
    if (outbound == open.end()) break;
    cancel(outbound->record.status());
  }
  return called_off();
}

// This process may have been frozen for long enough to be replaced.
Status HostTask::check_in_charge() const {
  ASSIGN_OR_RETURN(const api::Roll head, read_roll_head(client.store(), roll));
  const bool goes_on = !is_called_off(head) && directive == Directive::kGoOn;
  return head.runner() == runner && goes_on ? ok() : called_off();
}

Status HostTask::drain() const {
  RETURN_IF_ERROR(check_in_charge());
  DrainOrder order{.source = host.name(), .options = options().migration()};
  order.before_start = [&](const api::StartMigrationRequest& request) {
    return note_doubling(client, roll, host.name(), request.destination());
  };
  api::Migration status;
  if (host.destination().empty()) {
    ASSIGN_OR_RETURN(const PlacedDrain placed, place_drain(client, order));
    status = placed.migrations.front();
  } else {
    ASSIGN_OR_RETURN(status, offer_drain(client, order, host.destination()));
  }
  return see_through(status);
}

Status HostTask::refill() const {
  for (uint32_t failures = 0;; ++failures) {
    Status result = take_in();
    if (result.ok() || absl::IsCancelled(result) || failures >= options().retries()) return result;
    const Instant retry = Clock::now() + backoff_ms(options(), failures) * 1ms;
    for (Poll poll; Clock::now() < retry; poll.pause()) {
      if (directive != Directive::kGoOn) return result;
    }
  }
}

Status HostTask::take_in() const {
  RETURN_IF_ERROR(count_vms_when_quiet().status());
  ASSIGN_OR_RETURN(const VmNames vms, find_refill(client, roll, host));
  return vms.empty() ? ok() : move({vms.begin(), vms.end()}, host.refill_source(), host.name());
}

Status HostTask::move(const std::vector<std::string>& vms, const std::string& from,
                      const std::string& to) const {
  api::StartMigrationRequest request;
  request.set_destination(to);
  request.mutable_vms()->Assign(vms.begin(), vms.end());
  *request.mutable_options() = options().migration();
  RETURN_IF_ERROR(check_in_charge());
  ASSIGN_OR_RETURN(const api::Migration started, start_migration(client, from, request));
  return see_through(started);
}

Status HostTask::see_through(api::Migration status) const {
  ASSIGN_OR_RETURN(status, watch_migration(client, status, [&](const api::Migration& latest) {
                     if (directive == Directive::kCancel && !is_final(latest)) cancel(latest);
                     return directive != Directive::kLeave;
                   }));
  if (!status.quarantined_vms().empty()) return in_quarantine(status, status.quarantined_vms());
  if (!status.missing_vms().empty() || !status.resolved_vms().empty())
    return error(Code::kDataLoss, "VMs of migration {} are missing", status.id());
  if (status.state() == api::Migration::COMMITTED) return ok();
  return error(Code::kAborted, "migration {} did not commit: {}", status.id(), status.reason());
}

// The callers go on watching, and ask again.
void HostTask::cancel(const api::Migration& migration) const {
  if (const Result<AgentClient> source = client.agent(migration.source()); source.ok()) {
    source->cancel_migration(migration.id()).IgnoreError();
  }
}

Status HostTask::await_return() const {
  const Instant began = Clock::now();
  for (Poll poll; directive != Directive::kLeave; poll.pause()) {
    const api::RollOptions ordered = options();
    // Such a roll can only be cancelled. A host that an operator has accepted has no hook's end.
    if (host.hook_ended_unix_ms() != 0 && !check_restart_is_stated(ordered).ok())
      return error(Code::kFailedPrecondition, "its hook may have ordered a reboot");
    const Duration limit = ordered.return_timeout_ms() * 1ms;
    const Result<api::Host> now = show_host(client, host.name());
    if (absl::IsNotFound(now.status())) return ok();  // The hook, or an operator, has deleted it.
    const bool answers = now.ok() && now->state() != api::Host::UNREACHABLE;
    if (answers) RETURN_IF_ERROR(check_same_api(now->name(), now->version()));
    if (answers && (!ordered.expect_restart() || now->incarnation() > host.incarnation())) {
      const int64_t asked_ms = unix_ms();
      const AgentClient agent = client.agent(*now);
      const Result<api::HostCheck> check = agent.check_host();
      const bool back =
          check.ok() && (!ordered.expect_restart() || has_restarted(host, *check, asked_ms));
      if (ordered.expect_restart() && check.ok()) agent.expect_restart(!back).IgnoreError();
      if (back && check->problems().empty()) {
        if (!ordered.exec().empty()) note_return(agent);
        Status kept = check_templates_survive(client, roll, host);
        if (!absl::IsUnavailable(kept)) return kept;
      } else if (back) {
        return error(Code::kDataLoss, "it is back, but {}", check->problems(0));
      }
    }
    if (Clock::now() - began > limit) {
      if (answers && ordered.expect_restart())
        client.agent(*now).expect_restart(false).IgnoreError();
      return error(Code::kDeadlineExceeded, "{} after {}",
                   answers ? "the host has not restarted" : "its agent has not returned",
                   format_duration(limit));
    }
  }
  return called_off();
}

}  // namespace caravan
