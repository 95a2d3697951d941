#include "control/roll/host_task.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <optional>
#include <utility>

#include "base/release.h"
#include "base/units.h"
#include "control/client/hosts.h"
#include "control/client/parallel.h"
#include "control/client/templates.h"
#include "control/placement/drain.h"
#include "control/placement/order.h"
#include "control/placement/polling.h"
#include "control/placement/remains.h"
#include "control/roll/cordon.h"
#include "control/roll/doubling_store.h"
#include "control/roll/hook.h"
#include "control/roll/roll.h"
#include "control/roll/roll_store.h"
#include "control/roll/schedule.h"
#include "plan/placement.h"
#include "registry/records/entries.h"
#include "registry/records/keys.h"
#include "registry/records/template_tag.h"
#include "registry/records/validation.h"
#include "registry/recovery/generation.h"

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

Result<bool> was_deleted_by_order(const Client& client, const std::string& host,
                                  const std::string& name, const std::string& digest) {
  const std::string key = keys::template_tag(name);
  ASSIGN_OR_RETURN(const Snapshot found, client.store().read({KeyRange::only(key)}));
  const Result<records::TemplateTag> tag = decode<records::TemplateTag>(found, key);
  return tag.ok() && was_deleted(*tag, host, digest);
}

Status check_templates_survive(const Client& client, const std::string& roll,
                               const api::RollHost& host) {
  std::vector<std::string> lost;
  for (const std::string& noted : host.templates()) {
    auto [name, digest] = std::pair<std::string, std::string>(absl::StrSplit(noted, '@'));
    if (host.template_digests().contains(noted)) digest = host.template_digests().at(noted);
    if (has_sound_copy(client, host.name(), name, digest)) continue;
    ASSIGN_OR_RETURN(const bool deleted, was_deleted_by_order(client, host.name(), name, digest));
    if (deleted) continue;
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

Result<std::vector<std::string>> saved_vms(const AgentClient& agent) {
  ASSIGN_OR_RETURN(const AgentClient::Vms vms, agent.list_vms({}));
  std::vector<std::string> names;
  for (const api::Vm& vm : vms) {
    if (vm.has_save()) names.push_back(vm.name());
  }
  return names;
}

}  // namespace

Result<api::Host> await_figures(const Client& client, const Client& reader,
                                const std::string& name) {
  ASSIGN_OR_RETURN(const HostEntry entry, reader.registry().host(name));
  return ask_agent(client, as_published(entry), /*patiently=*/true);
}

Status resume_saved(const AgentClient& agent) {
  ASSIGN_OR_RETURN(const std::vector<std::string> saved, saved_vms(agent));
  return saved.empty() ? ok() : agent.resume_saves(saved, /*force=*/false).status();
}

HostTask HostTask::reading_ahead(std::vector<KeyRange> ranges) const {
  HostTask ahead = *this;
  ahead.client = client.reading_ahead(std::move(ranges));
  return ahead;
}

// The roll's hosts were chosen by the labels in etcd, which others than the host can write.
Status HostTask::check_selected() const {
  // A hook that has run may have changed them.
  if (options().selector().empty() || host.hook_began_unix_ms() != 0) return ok();
  ASSIGN_OR_RETURN(const AgentClient agent, client.agent(host.name()));
  ASSIGN_OR_RETURN(const api::Host now, await_agent(client, agent));
  if (matches(now, selector_of(options()))) return ok();
  return error(Code::kFailedPrecondition, "its agent does not have the labels of the selector");
}

// The cordon keeps the host empty, so that is looked at last. If the look took long, this process
// may have stood still in it for long enough to be replaced.
Result<std::string> HostTask::clear_for_hook() const {
  ASSIGN_OR_RETURN(const AgentClient agent, check_empty());
  // The host may be the first to show that etcd has lost data, so the checks come after this.
  RETURN_IF_ERROR(agent.note_hook(roll, /*running=*/true));
  const auto look = [&]() -> Result<std::string> {
    std::vector<KeyRange> ranges = keys_of_head(roll);
    ranges.insert(ranges.end(),
                  {KeyRange::only(keys::held(host.name())), KeyRange::under(keys::awaited()),
                   KeyRange::only(keys::forgotten_hook(host.name()))});
    const HostTask ahead = reading_ahead(std::move(ranges));
    RETURN_IF_ERROR(check_held(ahead.client.store(), host.name(), roll));
    RETURN_IF_ERROR(check_nobody_awaited(ahead.client.store(), "begin a hook"));
    RETURN_IF_ERROR(ahead.check_in_charge());
    return ahead.find_forgotten_hook();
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
void HostTask::end_hook(const std::optional<AgentClient>& agent) const {
  if (agent) agent->note_hook(roll, /*running=*/false).IgnoreError();
  // There seldom is such a note, and a read costs far less than a write.
  const std::string key = keys::forgotten_hook(host.name());
  const Result<Snapshot> found = client.store().read({KeyRange::only(key)});
  if (found.ok() && !found->has(key, roll)) return;
  client.store().transact({{Condition::equals(key, roll)}, {Write::erase(key)}}).IgnoreError();
}

// The host was away when its hook ended, or an operator has accepted it, whatever hook it had.
void HostTask::note_return(const AgentClient& agent) const {
  agent.note_hook(roll, /*running=*/false).IgnoreError();
  if (host.hook_ended_unix_ms() != 0) return;
  forget_hook(client.store(), host.name()).IgnoreError();
}

Status HostTask::empty_host() const {
  RETURN_IF_ERROR(await_quiet());
  ASSIGN_OR_RETURN(const uint32_t vms, count_vms(client));
  RETURN_IF_ERROR(check_selected());
  if (vms > 0) RETURN_IF_ERROR(drain());
  return check_empty().status();
}

// Gives the agent that has said so.
Result<AgentClient> HostTask::check_empty() const {
  RETURN_IF_ERROR(await_quiet());
  const HostTask ahead =
      reading_ahead(with_keys_of_vms_at(host.name(), {KeyRange::under(keys::host(host.name()))}));
  RETURN_IF_ERROR(count_vms(ahead.client).status());
  ASSIGN_OR_RETURN(AgentClient agent, ahead.client.agent(host.name()));
  ASSIGN_OR_RETURN(const Remains remains,
                   look_for_remains(ahead.client, agent, {}, options().to_disk()));
  if (remains.empty) return agent;
  if (!remains.templates.empty()) {
    return error(Code::kFailedPrecondition,
                 "the last copy of template {} is not safe on its disk, so a reboot would lose it; "
                 "see `caravan template list`",
                 fmt::join(remains.templates, ", "));
  }
  return error(Code::kFailedPrecondition,
               "it still has {} VMs, or copies of them, and {} migrations on their way in; see "
               "`caravan migration list --host {}`",
               remains.vms.size(), remains.migrations.size(), host.name());
}

Status HostTask::await_quiet() const {
  RETURN_IF_ERROR(moves.finish_earlier(options().migration()));
  return moves.await_quiet(options().migration());
}

Result<uint32_t> HostTask::count_vms(const Client& reader) const {
  ASSIGN_OR_RETURN(const api::Host now, await_figures(client, reader, host.name()));
  if (now.state() == api::Host::UNREACHABLE) return error(Code::kUnavailable, "it is unreachable");
  RETURN_IF_ERROR(check_same_api(now.name(), now.version()));
  return now.vms() + now.vms_arriving();
}

// This process may have been frozen for long enough to be replaced.
Status HostTask::check_in_charge() const {
  ASSIGN_OR_RETURN(const api::Roll head, read_roll_head(client.store(), roll));
  const bool goes_on = !is_called_off(head) && directive == Directive::kGoOn;
  return head.runner() == runner && goes_on ? ok() : called_off();
}

Status HostTask::drain() const {
  Wish wish{host.name(), order_for_roll(host.destination())};
  *wish.order.mutable_options() = options().migration();
  if (host.destination().empty()) RETURN_IF_ERROR(choose_targets(wish));
  if (options().to_disk() && !wish.order.to_disk()) {
    ASSIGN_OR_RETURN(const AgentClient agent, client.agent(host.name()));
    ASSIGN_OR_RETURN(const std::vector<std::string> saved, saved_vms(agent));
    wish.order.set_to_disk(!saved.empty());  // An earlier attempt has got so far.
  }
  return moves.carry_out(std::move(wish), [&](const api::DrainOrder& order) {
    for (const api::Host& target : order.site().neighbours()) {
      if (takes_vms(target) || !order.destination().empty())
        RETURN_IF_ERROR(note_doubling(client, roll, host.name(), target.name()));
    }
    return ok();
  });
}

// A host that is hopeless gets no order, unless its disk will do. Saved VMs stand still, so a
// neighbour that may yet take them gets its retries first.
Status HostTask::choose_targets(Wish& wish) const {
  constexpr size_t kMostAlternatives = 12;  // Each is noted as a doubling.
  ASSIGN_OR_RETURN(const AgentClient agent, client.agent(host.name()));
  ASSIGN_OR_RETURN(const api::Host self, await_agent(client, agent));
  ASSIGN_OR_RETURN(const api::Census group, agent.survey({}));
  ASSIGN_OR_RETURN(const std::vector<api::Host> neighbours, read_neighbours(client, self));
  ASSIGN_OR_RETURN(RuleMap rules, read_rule_map(client));
  const SiteView site(host.name(), neighbours, std::move(rules));
  const DrainPlan plan = plan_for_roll(group, site);
  const Status placed =
      plan.legs.empty() && !group.guests().empty() ? why_stranded(site, plan) : ok();
  wish.order.set_to_disk(options().to_disk() && (absl::IsResourceExhausted(placed) ||
                                                 host.failed_attempts() >= options().retries()));
  for (const api::Host& other : neighbours | std::views::drop(kMostAlternatives)) {
    if (std::ranges::count(plan.legs, other.name(), &Leg::host) == 0)
      wish.shunned.insert(other.name());
  }
  return wish.order.to_disk() ? ok() : placed;
}

// An agent that has restarted has begun by itself. A hook that wipes the disk must halt the roll.
Status HostTask::resume_vms(const AgentClient& agent) const {
  RETURN_IF_ERROR(resume_saved(agent));
  ASSIGN_OR_RETURN(const Remains remains, look_for_remains(client, agent));
  if (remains.lost_vms.empty() && remains.unknown_vms.empty()) return ok();
  return error(Code::kDataLoss, "it lacks {}; see `caravan vm list --host {}`",
               (remains.lost_vms.empty() ? remains.unknown_vms : remains.lost_vms).front(),
               host.name());
}

Status HostTask::refill() const {
  for (uint32_t failures = 0;; ++failures) {
    Status result = take_in();
    if (result.ok() || absl::IsCancelled(result) || may_have_harmed_vms(result)) return result;
    if (failures >= options().retries()) {
      RETURN_IF_ERROR(moves.check_accounted_for());  // No later attempt will look.
      return result;
    }
    const Instant retry = Clock::now() + backoff_ms(options(), failures) * 1ms;
    for (Poll poll; Clock::now() < retry; poll.pause()) {
      if (directive != Directive::kGoOn) return result;
    }
  }
}

Status HostTask::take_in() const {
  RETURN_IF_ERROR(await_quiet());
  RETURN_IF_ERROR(count_vms(client).status());
  ASSIGN_OR_RETURN(const VmNames vms, find_refill(client, roll, host));
  if (vms.empty()) return moves.finish_earlier(options().migration());  // They may just be lost.
  return move({vms.begin(), vms.end()}, host.refill_source(), host.name());
}

Status HostTask::move(const std::vector<std::string>& vms, const std::string& from,
                      const std::string& to) const {
  api::StartMigrationRequest request;
  request.set_destination(to);
  request.mutable_vms()->Assign(vms.begin(), vms.end());
  *request.mutable_options() = options().migration();
  return moves.carry_out(from, request);
}

// Empty if it is back, and otherwise how it is not.
Result<std::string> HostTask::look_for_return(const api::RollOptions& ordered,
                                              const api::Host& now) const {
  if (now.state() == api::Host::UNREACHABLE) return "its agent has not returned";
  RETURN_IF_ERROR(check_same_api(now.name(), now.version()));
  constexpr const char* kNotRestarted = "the host has not restarted";
  if (ordered.expect_restart() && now.incarnation() <= host.incarnation()) return kNotRestarted;
  const int64_t asked_ms = unix_ms();
  const AgentClient agent = client.agent(now);
  const Result<api::HostCheck> check = agent.check_host();
  if (!check.ok()) return "it has not answered `caravan host check`";
  if (ordered.expect_restart()) {
    const bool restarted = has_restarted(host, *check, asked_ms);
    agent.expect_restart(!restarted).IgnoreError();
    if (!restarted) return kNotRestarted;
  }
  if (!check->problems().empty())
    return error(Code::kDataLoss, "it is back, but {}", check->problems(0));
  if (const Status resumed = ordered.to_disk() ? resume_vms(agent) : ok(); !resumed.ok()) {
    if (absl::IsUnavailable(resumed)) return "its VMs have not resumed";
    return error(Code::kDataLoss, "it is back, but {}", message_of(resumed));
  }
  if (!ordered.exec().empty()) note_return(agent);
  return "";
}

// The time in which the registry is silent is not counted, since an agent needs it to start.
Status HostTask::await_return() const {
  Duration waited = 0s;
  for (Poll poll; directive != Directive::kLeave;) {
    const api::RollOptions ordered = options();
    // Such a roll can only be cancelled. A host that an operator has accepted has no hook's end.
    if (host.hook_ended_unix_ms() != 0 && !check_restart_is_stated(ordered).ok())
      return error(Code::kFailedPrecondition, "its hook may have ordered a reboot");
    const Result<HostEntry> entry = client.registry().host(host.name());
    if (absl::IsNotFound(entry.status())) return ok();  // The hook, or an operator, has deleted it.
    if (absl::IsUnavailable(entry.status())) {
      poll.pause();
      continue;
    }
    RETURN_IF_ERROR(entry.status());
    const Instant began = Clock::now();
    const api::Host now = ask_agent(client, as_published(*entry));
    ASSIGN_OR_RETURN(const std::string lack, look_for_return(ordered, now));
    const Duration limit = ordered.return_timeout_ms() * 1ms;
    if (lack.empty()) {
      Status kept = check_templates_survive(client, roll, host);
      if (!absl::IsUnavailable(kept)) return kept;
      poll.pause();
      continue;
    }
    if (waited + (Clock::now() - began) > limit) {
      if (now.state() != api::Host::UNREACHABLE && ordered.expect_restart())
        client.agent(now).expect_restart(false).IgnoreError();
      return error(Code::kDeadlineExceeded, "{} after {}", lack, format_duration(limit));
    }
    poll.pause();
    waited += Clock::now() - began;
  }
  return called_off();
}

}  // namespace caravan
