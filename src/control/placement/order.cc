#include "control/placement/order.h"

#include <absl/strings/match.h>
#include <absl/strings/numbers.h>

#include <algorithm>
#include <thread>

#include "base/ids.h"
#include "base/random.h"
#include "control/client/migrations.h"
#include "control/client/parallel.h"
#include "control/client/unsettled.h"
#include "control/placement/drain.h"
#include "control/placement/site.h"
#include "plan/drain_plan.h"
#include "plan/placement.h"

namespace caravan {
namespace {

using api::Migration;

// Published figures may be a few seconds old, so the best few neighbours are asked for theirs.
constexpr size_t kShortList = 12;
constexpr size_t kMostNeighbours = 256;
constexpr Duration kPollInterval = 20ms;

// A label that is no whole number must not hold a drain up that has a deadline, so it counts as 0.
Status add_priorities(const Client& client, const std::string& source, api::DrainOrder& order,
                      std::vector<std::string>& unranked) {
  ASSIGN_OR_RETURN(const std::vector<records::Vm> vms, client.registry().vms_on(source));
  ASSIGN_OR_RETURN(const auto labels, read_labels(client.store(), vms));
  for (const auto& [vm, its] : labels) {
    const auto label = its.find("priority");
    if (label == its.end()) {
      const auto is_like_it = [](const auto& each) {
        return absl::EqualsIgnoreCase(each.first, "priority");
      };
      if (std::ranges::any_of(its, is_like_it)) unranked.push_back(vm);
      continue;
    }
    if (int64_t priority = 0; absl::SimpleAtoi(label->second, &priority)) {
      (*order.mutable_priorities())[vm] = priority;
    } else {
      unranked.push_back(vm);
    }
  }
  return ok();
}

// To ask a neighbour that is frozen would cost more than a deadline can spare.
Result<std::vector<api::Host>> find_targets(const Client& client, const Wish& wish,
                                            const api::Host& source) {
  std::vector<api::Host> hosts;
  if (wish.order.destination().empty()) {
    ASSIGN_OR_RETURN(hosts, read_neighbours(client, source, wish.order.deadline_ms() == 0));
  } else {
    ASSIGN_OR_RETURN(const HostEntry named, client.host(wish.order.destination()));
    hosts = {as_published(named)};
  }
  std::erase_if(hosts, [&](const api::Host& host) { return wish.shunned.contains(host.name()); });
  hosts.resize(std::min(hosts.size(), kMostNeighbours));
  for (api::Host& host : hosts) {
    if (const auto taken = wish.pretended.find(host.name()); taken != wish.pretended.end())
      host.set_frames_reserved(host.frames_reserved() + taken->second / kPageBytes);
  }
  return hosts;
}

// VMs that a rule binds may go only to hosts whose turns the command has.
void add_rules(api::DrainOrder& order, const std::string& source, const Clearance& clearance,
               const std::vector<api::Host>& targets) {
  order.mutable_provisos()->insert(clearance.provisos.begin(), clearance.provisos.end());
  const auto add_bindings = [&](const std::string& host) {
    for (const Binding& binding : clearance.rules.on(host)) {
      if (binding.kind != api::Rule::APART) continue;
      api::DrainOrder::Apart& apart = *order.add_apart();
      apart.set_vm(binding.vm);
      apart.set_host(host);
      apart.set_rule(binding.rule);
    }
  };
  add_bindings(source);
  api::DrainOrder::Site& site = *order.mutable_site();
  for (const api::Host& host : targets) {
    const bool cleared = clearance.provisos.contains(turn_proviso(host.name()));
    if (!clearance.turns.empty() && !cleared) continue;
    add_bindings(host.name());
    *site.add_neighbours() = host;
  }
}

Result<api::Drain> send_order(const Client& client, const AgentClient& agent, const Wish& wish,
                              api::DrainOrder order) {
  order.set_id(migration_id(fresh_seed()));
  if (wish.before_sending) RETURN_IF_ERROR(wish.before_sending(order));
  if (const int64_t time_ms = static_cast<int64_t>(order.deadline_ms()); time_ms > 0)
    order.set_deadline_ms(std::max<int64_t>(1, time_ms - (Clock::now() - wish.since) / 1ms));
  Result<api::Drain> started = agent.start_drain(order);
  if (order.to_disk()) return started;  // A save asks no registry, so nothing can call it off.
  RETURN_IF_ERROR(call_off_if_unsettled(client, agent, order.id(), started.status()));
  return started;
}

// If the agent falls silent, whoever follows the legs finds out the rest.
api::Drain await_placement(const AgentClient& agent, api::Drain drain, const GivenUp& given_up) {
  while (!drain.placed() && check_not_given_up(given_up).ok()) {
    std::this_thread::sleep_for(kPollInterval);
    Result<api::Drain> now = agent.get_drain(drain.id());
    if (!now.ok()) break;
    drain = *std::move(now);
  }
  return drain;
}

Result<GivenOrder> order_save(const Client& client, const AgentClient& agent, const Wish& wish,
                              api::DrainOrder order) {
  order.clear_destination();
  order.clear_split();
  order.clear_deadline_ms();
  ASSIGN_OR_RETURN(api::Drain drain, send_order(client, agent, wish, std::move(order)));
  return GivenOrder{await_placement(agent, std::move(drain), wish.given_up)};
}

// They are left to the disk. Returns whether there were any.
bool hold_back(const Bindings& movers, api::DrainOrder& order, api::StartMigrationRequest& whole) {
  const int before = order.held_size();
  for (const Binding& binding : movers) {
    if (binding.kind != api::Rule::STAY) continue;
    order.add_held(binding.vm);
    whole.add_vms(binding.vm);
  }
  return order.held_size() > before;
}

}  // namespace

api::Drain drain_of(Migration leg) {
  api::Drain drain;
  drain.set_id(leg.id());
  drain.set_placed(true);
  drain.set_last_leg_started(true);
  *drain.add_legs() = std::move(leg);
  return drain;
}

Result<std::vector<api::Host>> read_neighbours(const Client& client, const api::Host& source,
                                               bool ask) {
  ASSIGN_OR_RETURN(Fleet site, read_neighbourhood(client, source.name()));
  site.erase(source.name());
  std::vector<api::Host> hosts;
  for (auto& [name, host] : site) hosts.push_back(std::move(host));
  rank(hosts, estimate_footprint(source), source.name());
  if (!ask) return hosts;
  const std::vector<api::Host> published(hosts.begin(),
                                         hosts.begin() + std::min(hosts.size(), kShortList));
  const auto ask_all = [&](bool patiently) {
    return map_in_parallel(published, [&](const api::Host& host) {
      const bool open = host.state() == api::Host::READY || host.state() == api::Host::CLOSED;
      return open ? ask_agent(client, host, patiently) : host;
    });
  };
  std::vector<api::Host> best = ask_all(/*patiently=*/false);
  // One that is slow is passed over only for another that will do.
  const auto fits = [group = estimate_footprint(source)](const api::Host& host) {
    return assess(group, host).fits();
  };
  if (std::ranges::none_of(best, fits) &&
      !std::ranges::equal(best, published, {}, &api::Host::state, &api::Host::state))
    best = ask_all(/*patiently=*/true);
  std::ranges::move(best, hosts.begin());
  return hosts;
}

Result<GivenOrder> give_order(const Client& client, const Wish& wish) {
  ASSIGN_OR_RETURN(const AgentClient agent, client.agent(wish.source));
  // All that can take long comes before the last look at the turns and at the caller.
  ASSIGN_OR_RETURN(const api::Host source, await_agent(client, agent, wish.given_up));
  api::StartMigrationRequest whole = request_to_drain(
      wish.order.destination(), {wish.order.staying().begin(), wish.order.staying().end()},
      wish.order.options());
  api::StartMigrationRequest of_the_living = whole;
  if (!client.is_direct()) RETURN_IF_ERROR(forget_lost(client, wish.source, of_the_living));
  api::DrainOrder order = wish.order;
  *order.mutable_staying() = of_the_living.vms();
  if (only_saves(order)) return order_save(client, agent, wish, order);
  GivenOrder given;
  if (goes_by_priority(order))
    RETURN_IF_ERROR(add_priorities(client, wish.source, order, given.unranked));
  ASSIGN_OR_RETURN(given.neighbours, find_targets(client, wish, source));
  std::vector<std::string> short_list;
  for (const api::Host& host : given.neighbours | std::views::take(kShortList))
    short_list.push_back(host.name());

  while (true) {
    Clearance clearance;
    if (!wish.ignore_rules) {
      ASSIGN_OR_RETURN(clearance, ask_clearance(client, wish.source, movers_of(whole), short_list,
                                                wish.given_up));
    }
    if (const std::string obstacle = clearance.obstacle_to(order.destination());
        !obstacle.empty()) {
      if (order.to_disk() && hold_back(clearance.movers, order, whole)) continue;
      if (order.to_disk()) return order_save(client, agent, wish, order);
      ASSIGN_OR_RETURN(Migration refusal, refuse_by_rule(client, wish.source, whole, obstacle));
      return GivenOrder{drain_of(std::move(refusal))};
    }
    ASSIGN_OR_RETURN(const bool current, clearance.is_current(client.store()));
    ASSIGN_OR_RETURN(const bool stands, clearance.stands());
    RETURN_IF_ERROR(check_not_given_up(wish.given_up));
    if (!current || !stands) continue;
    api::DrainOrder cleared = order;
    add_rules(cleared, wish.source, clearance, given.neighbours);
    ASSIGN_OR_RETURN(given.drain, send_order(client, agent, wish, std::move(cleared)));
    if (order.options().dry_run()) clearance.source_turn.reset();  // It gets no record.
    if (given.drain.legs().empty() && !order.to_disk())
      return error(Code::kInternal, "{} has started no leg", wish.source);
    if (!is_one_migration(order)) {
      given.drain = await_placement(agent, std::move(given.drain), wish.given_up);
    } else if (clearance.source_turn || !clearance.turns.empty()) {
      ASSIGN_OR_RETURN(*given.drain.mutable_legs(0),
                       await_record(client, given.drain.legs(0), clearance, wish.given_up));
    } else {
      return given;
    }
    const auto is_refused = [](const Migration& leg) { return leg.state() == Migration::REFUSED; };
    if (std::ranges::all_of(given.drain.legs(), is_refused) && given.drain.last_leg_started() &&
        given.drain.saves().empty() &&
        !(clearance.is_current(client.store()).value_or(true) && clearance.stands().value_or(true)))
      continue;
    clearance.source_turn.reset();
    if (!given.drain.waiting_vms().empty())
      given.clearance = std::make_shared<Clearance>(std::move(clearance));
    return given;
  }
}

}  // namespace caravan
