#include "control/placement/neighbours.h"

#include <algorithm>

#include "control/client/hosts.h"
#include "control/client/parallel.h"
#include "control/placement/site.h"
#include "plan/placement.h"

namespace caravan {
namespace {

using Candidate = api::Placement::Candidate;

// Published figures may be a few seconds old, so the best few neighbours are asked for theirs.
constexpr size_t kShortList = 12;

Candidate ruled_out(const api::Census& group, const api::Host& host, const std::string& reason) {
  Candidate candidate = assess(group, host);
  candidate.set_fits(false);
  candidate.set_reason(reason);
  return candidate;
}

}  // namespace

Result<std::vector<api::Host>> Neighbours::read(const api::Census& group,
                                                std::optional<Refusal::Kind> forgiven) {
  ASSIGN_OR_RETURN(Fleet site, read_neighbourhood(client_, source_));
  site.erase(source_);
  for (const Refusal& refusal : refusals_) {
    if (refusal.kind != forgiven) site.erase(refusal.candidate.host());
  }
  std::vector<api::Host> hosts;
  for (auto& [name, host] : site) hosts.push_back(std::move(host));
  rank(hosts, group, source_);

  std::vector<api::Host> best(hosts.begin(), hosts.begin() + std::min(hosts.size(), kShortList));
  best = map_in_parallel(best, [&](const api::Host& host) {
    const bool open = host.state() == api::Host::READY || host.state() == api::Host::CLOSED;
    return open ? ask_agent(client_, host) : host;
  });
  std::ranges::move(best, hosts.begin());
  for (api::Host& host : hosts) {
    seen_[host.name()] = host;
    for (const api::Census& part : pretended_[host.name()]) arrive(host, part);
  }
  rank(hosts, group, source_);
  return hosts;
}

Result<std::vector<api::Host>> Neighbours::fitting(const api::Census& group,
                                                   const Bindings& bound) {
  ASSIGN_OR_RETURN(std::vector<api::Host> hosts, read(group));
  open_.clear();
  barred_.clear();
  std::vector<api::Host> found;
  for (api::Host& host : hosts) {
    if (const std::string why = rules_.why_barred(bound, host.name()); !why.empty()) {
      barred_.push_back(ruled_out(group, host, why));
    } else if (open_.emplace_back(assess(group, host)).fits()) {
      found.push_back(std::move(host));
    }
  }
  return found;
}

Result<Split> Neighbours::divide(const api::Census& group, const Bindings& bound,
                                 bool last_resort) {
  ASSIGN_OR_RETURN(std::vector<api::Host> hosts, read(group));
  Split split = propose_split(group, hosts, bound, rules_);
  if (split.empty() && last_resort &&
      std::ranges::count(refusals_, Refusal::Kind::kOfTheWhole, &Refusal::kind) > 0) {
    ASSIGN_OR_RETURN(hosts, read(group, Refusal::Kind::kOfTheWhole));
    split = propose_split(group, hosts, bound, rules_);
  }
  return split.size() > 1 ? split : Split();
}

// Only a destination that has weighed the offer says how much room it has.
void Neighbours::note_refusal(const std::string& host, const api::Migration& answer,
                              const api::Census& offered, bool of_a_part) {
  const bool weighed = answer.destination_free_bytes() > 0;
  refusals_.push_back({answer.waits_for() == api::Migration::LINK ? Refusal::Kind::kSilent
                       : weighed && !of_a_part                    ? Refusal::Kind::kOfTheWhole
                                                                  : Refusal::Kind::kOfAnything,
                       ruled_out(offered, seen_[host], "it refused: " + answer.reason())});
}

void Neighbours::pretend(const std::string& host, const api::Census& part) {
  pretended_[host].push_back(part);
}

bool Neighbours::any_silent() const {
  return std::ranges::count(refusals_, Refusal::Kind::kSilent, &Refusal::kind) > 0;
}

bool Neighbours::pardon_silent() {
  const auto is_silent = [](const Refusal& each) { return each.kind == Refusal::Kind::kSilent; };
  return std::erase_if(refusals_, is_silent) > 0;
}

std::vector<api::Host> Neighbours::as_last_seen() const {
  std::vector<api::Host> hosts;
  for (const auto& [name, host] : seen_) hosts.push_back(host);
  return hosts;
}

api::Placement Neighbours::describe(bool refusals_first) const {
  std::vector<Candidate> refused = barred_;
  for (const Refusal& refusal : refusals_) refused.push_back(refusal.candidate);
  api::Placement placement;
  auto& candidates = *placement.mutable_candidates();
  if (refusals_first) candidates.Add(refused.begin(), refused.end());
  candidates.Add(open_.begin(), open_.end());
  if (!refusals_first) candidates.Add(refused.begin(), refused.end());
  return placement;
}

}  // namespace caravan
