#include "control/roll/cordon.h"

#include <absl/strings/str_split.h>

#include <algorithm>

#include "control/roll/roll.h"
#include "control/roll/roll_store.h"
#include "registry/records/access.h"
#include "registry/records/keys.h"

namespace caravan {
namespace {

using api::RollHost;

bool is_only_a_rolls(const std::string& cordon) {
  const auto [by, reason] = std::pair<std::string, std::string>(absl::StrSplit(cordon, '\n'));
  return caravan::is_only_a_rolls(by, reason);
}

bool begins(const RollHost& before, const RollHost& after) {
  return after.step() == RollHost::DRAINING && before.step() != RollHost::DRAINING;
}

bool is_serviced(const RollHost& before, const RollHost& after) {
  return before.step() == RollHost::RETURNING && after.step() == RollHost::DONE;
}

// Only an operator can say that its hook is over, so no later roll lifts this cordon or runs a hook
// unasked. The hold stays too, since the hook may yet wipe the host.
std::vector<Transaction> abandon(const std::string& roll, const std::string& host,
                                 const Snapshot& cordons) {
  std::vector<Transaction> parts = {{.writes = {{keys::forgotten_hook(host), roll}}}};
  const std::string key = keys::cordoned(host);
  if (const std::string cordon = cordons.value_of(key); is_only_a_rolls(cordon)) {
    parts.push_back({{Condition::equals(key, cordon)},
                     {{key, cordon + "\nits hook may still run, and its roll was cancelled"}}});
  }
  return parts;
}

}  // namespace

// A hook that nobody saw end may still run. A cancelled roll abandons such a host.
bool holds(const api::Roll& roll, const RollHost& host) {
  if (!host.cordoned()) return false;
  return is_under_way(host) ||
         (host.step() == RollHost::INTERRUPTED && roll.state() < api::Roll::CANCELLED);
}

bool depends_on_cordon(const RollHost& before, const RollHost& after) {
  return begins(before, after) || is_serviced(before, after) ||
         after.step() == RollHost::INTERRUPTED;
}

std::vector<Transaction> change_of_cordon(const api::Roll& before, const api::Roll& after, int host,
                                          const Snapshot& cordons) {
  const RollHost& was = before.hosts(host);
  const RollHost& is = after.hosts(host);
  const std::string cordon = keys::cordoned(is.name());
  const std::string hold = keys::held(is.name());
  const std::string ours = keys::kBy + after.started_by() + kForRoll + after.id();
  std::vector<Transaction> parts;
  // It may be retried after an operator has lifted its cordon.
  if (is.step() == RollHost::FAILED && is_under_way(was) && !is.templates().empty())
    parts.push_back({.writes = {{keys::failed(is.name()), ""}}});
  if (holds(after, is) && !holds(before, was)) {
    parts.push_back({.writes = {{hold, after.id()}}});
  } else if (holds(before, was) && !holds(after, is)) {
    if (is.step() == RollHost::INTERRUPTED) return abandon(after.id(), is.name(), cordons);
    const KeyRange hook = KeyRange::only(keys::forgotten_hook(is.name()));  // An earlier roll's.
    for (const Condition& none :
         {Condition::absent(hook), Condition::equals(hook.begin, keys::kAnyRoll)})
      parts.push_back({{Condition::equals(hold, after.id()), none}, {Write::erase(hold)}});
  }
  if (begins(was, is) && !cordons.value_of(cordon).starts_with(keys::kBy)) {
    parts.push_back({{Condition::not_written_since(KeyRange::only(cordon), cordons.revision)},
                     {{cordon, ours}}});
  } else if (is_serviced(was, is) && is_only_a_rolls(cordons.value_of(cordon))) {
    parts.push_back({{Condition::equals(cordon, cordons.value_of(cordon))}, {{cordon, keys::kNo}}});
  } else if (was.cordoned() && !is.cordoned()) {
    parts.push_back({{Condition::equals(cordon, ours)}, {{cordon, keys::kNo}}});
  }
  return parts;
}

bool has_only_a_rolls_cordon(const api::Host& host) {
  return host.state() == api::Host::CORDONED &&
         is_only_a_rolls(host.cordoned_by(), host.cordon_reason());
}

Status check_held(Store& store, const std::string& host, const std::string& roll) {
  ASSIGN_OR_RETURN(const Snapshot found, store.read({KeyRange::only(keys::held(host))}));
  if (found.has(keys::held(host), roll)) return ok();
  return error(Code::kFailedPrecondition, "the roll's cordon has been taken from it");
}

Status take_cordon(const Client& client, const std::string& host, const std::string& reason) {
  return client.registry().cordon(host, client.operator_name(), reason, is_only_a_rolls);
}

Result<Cordon> read_cordon(Store& store, const std::string& host) {
  ASSIGN_OR_RETURN(const Snapshot found, store.read({KeyRange::only(keys::cordoned(host))}));
  const std::string cordon = found.value_of(keys::cordoned(host));
  if (!cordon.starts_with(keys::kBy)) return Cordon::kNone;
  return is_only_a_rolls(cordon) ? Cordon::kOfARoll : Cordon::kOfAnOperator;
}

Status check_not_held(const Client& client, const std::string& host) {
  Store& store = client.store();
  const std::string key = keys::held(host);
  const std::string hook = keys::forgotten_hook(host);
  return until_applied([&]() -> Result<bool> {
    ASSIGN_OR_RETURN(const Snapshot found, store.read({KeyRange::only(key), KeyRange::only(hook)}));
    if (!found.has(key)) return true;
    const Result<StoredRoll> stored = read_roll(store, printable(found.value_of(key)));
    if (absl::IsUnavailable(stored.status())) return stored.status();
    const auto in_hand = [&](const RollHost& member) {
      return member.name() == host && holds(stored->roll, member);
    };
    if (stored.ok() && std::ranges::any_of(stored->roll.hosts(), in_hand)) {
      return error(Code::kFailedPrecondition,
                   "roll {0} has {1} in hand, and its hook may reboot it; wait for that, or see "
                   "`caravan fleet status {0}`",
                   stored->roll.id(), host);
    }
    // Or the host would tell of that hook again after a restore.
    if (const Result<AgentClient> agent = client.agent(host); agent.ok() && found.has(hook))
      agent->note_hook(found.value_of(hook), /*running=*/false).IgnoreError();
    return try_write(store, {{Condition::not_written_since(KeyRange::only(key), found.revision)},
                             {Write::erase(key), Write::erase(hook)}});
  });
}

}  // namespace caravan
