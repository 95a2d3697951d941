#include "control/placement/rule_store.h"

#include <google/protobuf/util/message_differencer.h>

#include <algorithm>
#include <set>

#include "base/random.h"
#include "control/client/sightings.h"
#include "registry/records/access.h"
#include "registry/records/keys.h"

namespace caravan {
namespace {

// Rewritten by each deletion, so that a late copy of the write that added a rule cannot bring it
// back. No rule can have its name.
constexpr const char* kDeletions = "/caravan/rules/~deletions";

// Each of `vms` names the host at which it is to be counted. A lost VM binds nothing, but losses
// are looked for only on the hosts that are `suspect`.
Result<RuleMap> map_rules(const Client& client, const std::vector<api::Rule>& rules,
                          const std::vector<records::Vm>& vms,
                          const std::set<std::string>& suspect) {
  ASSIGN_OR_RETURN(const auto labels, read_labels(client.store(), vms));
  const auto bindings = [&](const records::Vm& vm) {
    return bindings_of(vm.name(), labels.at(vm.name()), rules);
  };
  std::vector<records::Vm> doubtful;
  for (const records::Vm& vm : vms) {
    if (suspect.contains(vm.host()) && !bindings(vm).empty()) doubtful.push_back(vm);
  }
  ASSIGN_OR_RETURN(const std::set<std::string> lost, names_of_lost(client, doubtful));
  RuleMap map;
  for (const records::Vm& vm : vms) {
    if (!lost.contains(vm.name())) map.add(vm.host(), bindings(vm));
  }
  return map;
}

// This asks only the agents that have told of a loss.
Result<RuleMap> map_fleet(const Client& client, const std::vector<api::Rule>& rules) {
  if (rules.empty()) return RuleMap();
  ASSIGN_OR_RETURN(const std::vector<HostEntry> hosts, client.registry().hosts());
  std::set<std::string> bereft;
  for (const HostEntry& host : hosts) {
    if (host.alive && host.figures.vms_lost() > 0) bereft.insert(host.record.name());
  }
  ASSIGN_OR_RETURN(const std::vector<records::Vm> vms, client.registry().vms());
  return map_rules(client, rules, vms, bereft);
}

// Whether the source may yet run the VM again, whatever etcd says of its owner just now.
bool may_return(const std::string& vm, const MigrationEntry& entry) {
  const auto among = [&](const auto& names) { return std::ranges::count(names, vm) > 0; };
  if (entry.ending && among(entry.ending->resolved_vms())) return false;
  return !among(entry.account.confirmed) || among(entry.account.at_risk);
}

// The VMs that the destination of `entry` owns, and that its source may take back.
Result<std::vector<records::Vm>> vms_that_may_return(Registry& registry,
                                                     const MigrationEntry& entry) {
  ASSIGN_OR_RETURN(auto vms, registry.vms_on(entry.record.status().destination()));
  std::erase_if(vms, [&](const records::Vm& vm) {
    return std::ranges::count(entry.record.vms(), vm.name(), &records::Vm::name) == 0 ||
           !may_return(vm.name(), entry);
  });
  return vms;
}

Result<RuleMap> map_host(const Client& client, const std::string& host, bool without_lost) {
  ASSIGN_OR_RETURN(const auto rules, read_rules(client.store()));
  if (rules.empty()) return RuleMap();
  ASSIGN_OR_RETURN(const auto vms, vms_on_or_bound_for(client.registry(), host));
  return map_rules(client, rules, vms, without_lost ? std::set{host} : std::set<std::string>());
}

// Only agents know which VMs are lost, and a turn should not wait for one unless that could matter.
Result<std::string> obstacle_of_the_living(
    const std::function<Result<std::string>(bool without_lost)>& find) {
  ASSIGN_OR_RETURN(const std::string apparent, find(false));
  if (apparent.empty()) return apparent;
  return find(true);
}

Result<std::unique_ptr<LeasedKey>> await_turn(Store& store, const std::string& host,
                                              const GivenUp& given_up = {}) {
  constexpr Duration kPatience = 1min;
  for (const Instant began = Clock::now(); Clock::now() - began < kPatience;
       std::this_thread::sleep_for(100ms)) {
    RETURN_IF_ERROR(check_not_given_up(given_up));
    auto turn = LeasedKey::acquire(store, keys::placing(host), keys::proviso(turn_proviso(host)));
    if (!turn.ok() || *turn != nullptr) return turn;
  }
  return error(Code::kUnavailable, "another command is still placing VMs on {}; try again", host);
}

}  // namespace

// Each look comes before the one at where its VMs go next, so that none can slip between the two.
Result<std::vector<records::Vm>> vms_on_or_bound_for(Registry& registry, const std::string& host) {
  std::vector<records::Vm> vms;
  const auto add = [&](const auto& more) {
    for (const records::Vm& vm : more) {
      if (std::ranges::count(vms, vm.name(), &records::Vm::name) == 0)
        vms.emplace_back(vm).set_host(host);
    }
  };
  ASSIGN_OR_RETURN(const auto open, registry.open_migrations_of(host));
  ASSIGN_OR_RETURN(vms, registry.vms_on(host));
  bool has_sent = false;
  for (const MigrationEntry& entry : open) {
    if (entry.record.status().destination() == host) {
      add(entry.record.vms());
    } else {
      ASSIGN_OR_RETURN(const auto away, vms_that_may_return(registry, entry));
      add(away);
      has_sent = true;
    }
  }
  if (!has_sent) return vms;
  ASSIGN_OR_RETURN(const auto returned, registry.vms_on(host));
  add(returned);
  return vms;
}

Status add_rule(Store& store, const api::Rule& rule) {
  const std::string key = keys::rule(rule.name());
  return until_applied([&]() -> Result<bool> {
    ASSIGN_OR_RETURN(const Snapshot found, store.read({KeyRange::only(key)}));
    if (found.has(key)) {
      ASSIGN_OR_RETURN(const auto stored, decode<api::Rule>(found, key, validate_rule));
      if (!google::protobuf::util::MessageDifferencer::Equals(stored, rule)) {
        return error(Code::kAlreadyExists,
                     "another rule is named '{}'; choose another name, or delete that rule first",
                     rule.name());
      }
    }
    // Written even if it is there, to void a deletion that is still in flight.
    return try_write(store,
                     {{Condition::not_written_since(KeyRange::only(key), found.revision),
                       Condition::not_written_since(KeyRange::only(kDeletions), found.revision)},
                      {{key, rule.SerializeAsString()}}});
  });
}

Status delete_rule(Store& store, const std::string& name) {
  ASSIGN_OR_RETURN(const Snapshot found, store.read({KeyRange::only(keys::rule(name))}));
  if (found.entries.empty())
    return error(Code::kNotFound, "no rule is named '{}'; see `caravan rule list`", name);
  // If that fails, the rule has gone, and one of the same name is not this command's to erase.
  const Condition same =
      Condition::not_written_since(KeyRange::only(keys::rule(name)), found.revision);
  return store.transact({{same}, {Write::erase(keys::rule(name)), {kDeletions, name}}}).status();
}

// The edition stops a migration. The wait is for `vm create`. Without rules a label binds nothing,
// and must get no migration refused.
Status put_in_force(Store& store) {
  const KeyRange turns = KeyRange::under(keys::placing(""));
  ASSIGN_OR_RETURN(const Snapshot rules, store.read({KeyRange::under(keys::rule())}));
  if (names_under(rules, keys::rule()).empty()) return ok();
  // An edition that another command has made since serves as well.
  const KeyRange edition = KeyRange::only(keys::proviso(kEditionProviso));
  RETURN_IF_ERROR(try_write(store, {{Condition::not_written_since(edition, rules.revision)},
                                    {{edition.begin, std::to_string(fresh_seed())}}})
                      .status());
  ASSIGN_OR_RETURN(Snapshot earlier, store.read({turns}));
  for (const Instant began = Clock::now();
       !earlier.entries.empty() && Clock::now() - began < LeasedKey::kLife;) {
    std::this_thread::sleep_for(20ms);
    ASSIGN_OR_RETURN(const Snapshot now, store.read({turns}));
    std::erase_if(earlier.entries, [&](const auto& turn) {
      const Snapshot::Entry* const held = now.find(turn.first);
      return held == nullptr || held->lease != turn.second.lease;
    });
  }
  return ok();
}

Result<RuleList> describe_rules(const Client& client) {
  ASSIGN_OR_RETURN(RuleList list, list_rules(client.store()));
  ASSIGN_OR_RETURN(const RuleMap map, map_fleet(client, list.rules));
  for (api::Rule& rule : list.rules) rule = map.describe(rule);
  return list;
}

Result<RuleMap> read_rule_map(const Client& client) {
  ASSIGN_OR_RETURN(const auto rules, read_rules(client.store()));
  return map_fleet(client, rules);
}

Result<RuleMap> read_rule_map(const Client& client, const std::string& host) {
  return map_host(client, host, /*without_lost=*/true);
}

Result<bool> Clearance::stands() const {
  std::vector<const LeasedKey*> all = {source_turn.get()};
  for (const auto& turn : turns) all.push_back(turn.get());
  for (const LeasedKey* const each : all) {
    if (each == nullptr) continue;
    ASSIGN_OR_RETURN(const bool unbroken, each->is_unbroken());
    if (!unbroken) return false;
  }
  return true;
}

Result<bool> Clearance::is_current(Store& store) const {
  if (!source_turn) return true;
  ASSIGN_OR_RETURN(const std::string now, read_edition(store));
  return now == provisos.at(kEditionProviso);
}

Status check_not_given_up(const GivenUp& given_up) {
  if (!given_up || !given_up()) return ok();
  return error(Code::kCancelled, "it was interrupted, or ran out of time, before it could start");
}

// Turns are taken in the order of the hosts' names, so that no two commands wait for each other.
Result<Clearance> ask_clearance(const Client& client, const std::string& source,
                                const std::function<Bindings(Bindings)>& movers,
                                const std::vector<std::string>& destinations,
                                const GivenUp& given_up) {
  Store& store = client.store();
  const std::string edition = keys::proviso(kEditionProviso);
  ASSIGN_OR_RETURN(const Snapshot first,
                   store.read({KeyRange::only(edition), KeyRange::under(keys::rule())}));
  if (names_under(first, keys::rule()).empty())
    return Clearance{.provisos = {{kEditionProviso, first.value_of(edition)}}};
  for (std::set<std::string> hosts = {source};;
       hosts.insert(destinations.begin(), destinations.end())) {
    Clearance clearance;
    for (const std::string& host : hosts) {
      std::unique_ptr<LeasedKey>& turn =
          host == source ? clearance.source_turn : clearance.turns.emplace_back();
      ASSIGN_OR_RETURN(turn, await_turn(store, host, given_up));
      clearance.provisos[turn_proviso(host)] = turn->proof();
    }
    ASSIGN_OR_RETURN(clearance.provisos[kEditionProviso], read_edition(store));
    const auto find = [&](bool without_lost) -> Result<std::string> {
      ASSIGN_OR_RETURN(const RuleMap here, map_host(client, source, without_lost));
      clearance.movers = movers(here.on(source));
      clearance.obstacle = why_held(clearance.movers);
      clearance.rules = {};
      clearance.rules.add(source, clearance.movers);
      std::string any = clearance.obstacle;
      for (const std::string& host : hosts) {
        if (host == source) continue;
        ASSIGN_OR_RETURN(const RuleMap there, map_host(client, host, without_lost));
        clearance.rules.add(host, there.on(host));
        any += clearance.obstacle_to(host);
      }
      return any;
    };
    RETURN_IF_ERROR(obstacle_of_the_living(find).status());
    if (!clearance.obstacle.empty() || clearance.movers.empty() || destinations.empty() ||
        hosts.size() > 1)
      return clearance;
  }
}

Result<Clearance> ask_clearance(const Client& client, const Bindings& group,
                                const std::string& host) {
  Clearance clearance;
  if (group.empty()) return clearance;
  ASSIGN_OR_RETURN(clearance.turns.emplace_back(), await_turn(client.store(), host));
  const auto find = [&](bool without_lost) -> Result<std::string> {
    ASSIGN_OR_RETURN(const RuleMap there, map_host(client, host, without_lost));
    return there.why_barred(group, host);
  };
  ASSIGN_OR_RETURN(clearance.obstacle, obstacle_of_the_living(find));
  return clearance;
}

}  // namespace caravan
