#include "cli/drain.h"

#include <absl/strings/str_join.h>

#include <algorithm>

#include "base/release.h"
#include "cli/follow.h"
#include "cli/ignorance.h"
#include "cli/views/drain_report.h"
#include "control/client/parallel.h"
#include "control/client/unsettled.h"
#include "control/placement/site.h"
#include "plan/drain_plan.h"
#include "plan/placement.h"
#include "registry/records/keys.h"

namespace caravan {
namespace {

// All that is known of one host's drain, from the order on.
struct Job {
  Wish wish;
  std::optional<AgentClient> agent;  // Found early, because etcd may be away afterwards.
  Cordon before = Cordon::kNone;
  std::optional<Client> orderer;  // The turns of `given` use its store.
  Result<GivenOrder> given = absl::UnknownError("it has had no order");
};

Wish wish_for(const std::string& host, const DrainFlags& flags, Instant since) {
  Wish wish{.source = host, .since = since, .ignore_rules = flags.ignore_rules};
  wish.order.set_destination(flags.destination);
  wish.order.set_split(flags.split);
  wish.order.set_deadline_ms(flags.deadline_ms);
  wish.order.set_to_disk(flags.to_disk);
  wish.order.set_resume_after_ms(flags.resume_after_ms);
  *wish.order.mutable_options() = flags.options;
  wish.order.mutable_options()->set_dry_run(flags.dry_run);
  wish.given_up = given_up_for(flags.options);
  return wish;
}

void give(const Client& usual, Job& job) {
  std::vector ends = {KeyRange::under(keys::host(job.wish.source))};
  if (const std::string& to = job.wish.order.destination(); !to.empty())
    ends.push_back(KeyRange::under(keys::host(to)));
  const Client& client = job.orderer.emplace(usual.reading_ahead(std::move(ends)));
  job.given = [&]() -> Result<GivenOrder> {
    ASSIGN_OR_RETURN(job.agent, client.agent(job.wish.source));
    if (client.is_direct() && only_saves(job.wish.order)) return give_order(client, job.wish);
    ASSIGN_OR_RETURN(job.before, read_cordon(client.store(), job.wish.source));
    if (const std::string& to = job.wish.order.destination(); !to.empty())
      RETURN_IF_ERROR(find_destination(client, job.wish.source, to).status());
    return give_order(client, job.wish);
  }();
  if (!job.agent && job.wish.order.to_disk() && absl::IsUnavailable(job.given.status())) {
    job.given = error(Code::kUnavailable, "{}; with --agent IP:PORT, a save needs no member",
                      message_of(job.given.status()));
  }
}

// An order ends with its agent. But a deadline will not wait for the operator, so the next agent is
// given it again.
void follow_order(const Client& client, Job& job, GivenOrder& given, std::optional<Instant> limit,
                  bool alone) {
  api::Drain& all = given.drain;
  all = follow(client, *job.agent, job.wish.order, std::move(all), limit, alone);
  while (all.has_deadline() && all.last_leg_started() && !job.wish.order.options().dry_run() &&
         !stopped_waiting && verdict_on(sum_up(all, job.wish.source)) != Resolution::kDone) {
    if (!absl::IsNotFound(job.agent->get_drain(all.id()).status())) return;
    given.clearance.reset();
    Result<GivenOrder> again = give_order(client, job.wish);
    if (!again.ok()) return;
    all = in_sequence(std::move(all), follow(client, *job.agent, job.wish.order,
                                             std::move(again->drain), limit, alone));
  }
}

Result<Report> see_through(const Client& client, Job& job, const DrainFlags& flags) {
  ASSIGN_OR_RETURN(GivenOrder given, std::move(job.given));
  const std::optional<Instant> limit = time_limit_for(flags.options);
  api::Drain& drain = given.drain;
  if (!given.unranked.empty()) {
    warn("the label `priority` of these VMs has capitals or is no whole number, and counts as 0: " +
         absl::StrJoin(given.unranked, ", "));
  }
  if (!flags.dry_run && !flags.destination.empty() && !flags.to_disk) {
    ASSIGN_OR_RETURN(*drain.mutable_legs(0), wait_until_recorded(client, drain.legs(0)));
  }
  if (!flags.detach) follow_order(client, job, given, limit, job.wish.shunned.size() <= 1);
  given.clearance.reset();
  const AgentClient timed =
      limit ? job.agent->within(std::max(*limit - Clock::now(), kAbortPatience)) : *job.agent;
  return report_drain(client, timed, job.wish, given, job.before, flags);
}

Result<Fleet> select_hosts(const Client& client, const DrainFlags& flags) {
  Fleet chosen;
  for (const std::string& name : flags.hosts) {
    ASSIGN_OR_RETURN(const HostEntry entry, client.host(name));
    chosen[name] = as_published(entry);
  }
  if (!flags.selector.empty()) {
    RETURN_IF_ERROR(check_every_host_known(client.store(), "tell which hosts match the selector",
                                           /*ordered=*/true));
    ASSIGN_OR_RETURN(chosen, read_fleet(client));
    std::erase_if(chosen, [&](const auto& host) { return !matches(host.second, flags.selector); });
  }
  if (chosen.empty())
    return error(Code::kNotFound, "no host matches the selector; see `caravan host list`");
  if (!chosen.contains(flags.destination)) return chosen;
  return invalid("{} is both a source and the destination: name another host with --to",
                 flags.destination);
}

// The hosts of a site take turns, the fullest first, so that each finds the room that those before
// it have left. A deadline has no time for that, and admission then sorts it out.
void give_all(const Client& client, const Fleet& hosts, std::map<std::string, Job>& jobs) {
  std::map<std::string, std::vector<const api::Host*>> by_site;
  for (const auto& [name, host] : hosts) {
    const api::DrainOrder& order = jobs.at(name).wish.order;
    const bool at_once = order.deadline_ms() > 0 && !order.options().dry_run();
    by_site[at_once ? name : site_of(host)].push_back(&host);
  }
  std::vector<std::vector<const api::Host*>> queues;
  for (auto& [site, queue] : by_site) queues.push_back(std::move(queue));
  map_in_parallel(queues, [&](std::vector<const api::Host*> queue) {
    std::ranges::stable_sort(queue, std::greater(), &api::Host::frames_used);
    std::map<std::string, uint64_t> pretended;
    for (const api::Host* const host : queue) {
      Job& job = jobs.at(host->name());
      job.wish.pretended = pretended;
      give(client, job);
      if (!job.given.ok() || !job.wish.order.options().dry_run()) continue;
      job.given->drain = await_last_leg(*job.agent, job.given->drain, job.wish.given_up);
      for (const api::Migration& leg : job.given->drain.legs()) {
        if (leg.state() == api::Migration::FITS)
          pretended[leg.destination()] += leg.footprint_bytes();
      }
    }
    return true;
  });
}

Result<Report> drain_several(const Client& client, const DrainFlags& flags, Instant since) {
  ASSIGN_OR_RETURN(const Fleet hosts, select_hosts(client, flags));
  std::map<std::string, Job> jobs;
  for (const auto& [name, host] : hosts) {
    Wish& wish = jobs[name].wish = wish_for(name, flags, since);
    wish.order.set_split(!only_saves(wish.order));
    for (const auto& other : hosts) wish.shunned.insert(other.first);
  }
  for (const std::string& name : flags.staying) {
    ASSIGN_OR_RETURN(const records::Vm vm, client.registry().vm(name));
    if (!jobs.contains(vm.host()))
      return invalid("VM {} is on {}, which is not being drained", name, vm.host());
    jobs.at(vm.host()).wish.order.add_staying(name);
  }
  give_all(client, hosts, jobs);
  std::map<std::string, Result<Report>> reports;
  std::vector<Job*> all;
  for (auto& [name, job] : jobs) all.push_back(&job);
  auto ends = map_in_parallel(all, [&](Job* job) { return see_through(client, *job, flags); });
  for (size_t i = 0; i < all.size(); ++i) reports[all[i]->wish.source] = std::move(ends[i]);
  return report_drains(std::move(reports), flags.dry_run);
}

}  // namespace

Result<Report> drain(const Client& client, const DrainFlags& flags) {
  const Instant since = Clock::now();
  if (flags.hosts.empty() && flags.selector.empty())
    return invalid("name a host to drain, or give --selector");
  if (!only_saves(wish_for("", flags, since).order)) announce_dry_run(flags);
  catch_interrupts();
  if (flags.hosts.size() != 1) return drain_several(client, flags, since);
  Job job{wish_for(flags.hosts.front(), flags, since)};
  job.wish.order.mutable_staying()->Assign(flags.staying.begin(), flags.staying.end());
  give(client, job);
  return see_through(client, job, flags);
}

}  // namespace caravan
