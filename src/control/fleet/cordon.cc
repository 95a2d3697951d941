#include "control/fleet/cordon.h"

#include <algorithm>

#include "control/fleet/roll.h"
#include "control/fleet/roll_store.h"
#include "registry/access.h"
#include "registry/keys.h"

namespace caravan {
namespace {

using api::RollHost;

constexpr const char* kForRoll = ", for roll ";

bool is_only_a_rolls(const std::string& cordon) {
  return cordon.find(kForRoll) != std::string::npos && cordon.find('\n') == std::string::npos;
}

bool begins(const RollHost& before, const RollHost& after) {
  return after.step() == RollHost::DRAINING && before.step() != RollHost::DRAINING;
}

bool is_serviced(const RollHost& before, const RollHost& after) {
  return before.step() == RollHost::RETURNING && after.step() == RollHost::DONE;
}

}  // namespace

// A hook that nobody saw end may still run. Once its roll is cancelled, it is the operator's care.
bool holds(const api::Roll& roll, const RollHost& host) {
  if (!host.cordoned()) return false;
  return is_under_way(host) ||
         (host.step() == RollHost::INTERRUPTED && roll.state() < api::Roll::CANCELLED);
}

bool depends_on_cordon(const RollHost& before, const RollHost& after) {
  return begins(before, after) || is_serviced(before, after);
}

std::vector<Transaction> change_of_cordon(const api::Roll& before, const api::Roll& after, int host,
                                          const Snapshot& cordons) {
  const RollHost& was = before.hosts(host);
  const RollHost& is = after.hosts(host);
  const std::string cordon = keys::cordoned(is.name());
  const std::string hold = keys::held(is.name());
  const std::string ours = keys::kBy + after.started_by() + kForRoll + after.id();
  std::vector<Transaction> parts;
  if (holds(after, is) && !holds(before, was)) {
    parts.push_back({.writes = {{hold, after.id()}}});
  } else if (holds(before, was) && !holds(after, is)) {
    parts.push_back({{Condition::equals(hold, after.id())}, {Write::erase(hold)}});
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
  return host.state() == api::Host::CORDONED && host.cordon_reason().empty() &&
         is_only_a_rolls(host.cordoned_by());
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

Status check_not_held(Store& store, const std::string& host) {
  const std::string key = keys::held(host);
  return until_applied([&]() -> Result<bool> {
    ASSIGN_OR_RETURN(const Snapshot found, store.read({KeyRange::only(key)}));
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
    return try_write(store, {{Condition::not_written_since(KeyRange::only(key), found.revision)},
                             {Write::erase(key)}});
  });
}

}  // namespace caravan
