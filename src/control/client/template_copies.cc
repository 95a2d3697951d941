#include "control/client/template_copies.h"

#include <absl/strings/str_join.h>

#include <algorithm>
#include <map>
#include <set>

#include "base/random.h"
#include "control/client/parallel.h"

namespace caravan {
namespace {

using Names = std::set<std::string>;
using Templates = std::vector<api::Template>;

struct Target {
  std::string host;
  std::string site;
};

template <typename AnyHost>
Target target_of(const AnyHost& host) {
  const auto site = host.labels().find("site");
  return {host.name(), site != host.labels().end() ? site->second : ""};
}

api::FetchTemplateRequest request_for(const CopyOrder& order) {
  api::FetchTemplateRequest request;
  request.set_name(order.name);
  request.set_bandwidth_bits_per_s(order.bandwidth_bits_per_s);
  return request;
}

// A host asks the holders of its own site first. So in each site the hosts try one at a time until
// one has a copy, and the bytes cross the site's link only once.
std::vector<Result<api::Template>> fetch_by_site(const Client& client, const CopyOrder& order,
                                                 const api::FetchTemplateRequest& request,
                                                 uint64_t pages,
                                                 const std::vector<Target>& targets) {
  std::vector<Result<api::Template>> copies(targets.size());
  const auto fetch = [&](size_t i) {
    const Result<AgentClient> agent = client.agent(targets[i].host);
    copies[i] = agent.ok() ? agent->fetch_template(request, pages) : agent.status();
    return copies[i].status().code();
  };

  std::map<std::string, std::vector<size_t>> by_site;
  for (size_t i = 0; i < targets.size(); ++i) by_site[targets[i].site].push_back(i);
  const auto groups = std::views::values(by_site);
  const std::vector<std::vector<size_t>> sites(groups.begin(), groups.end());
  const auto seed = [&](const std::vector<size_t>& site) {
    size_t tried = 0;
    while (tried < site.size() && fetch(site[tried]) != Code::kOk) ++tried;
    return tried + 1;
  };
  const std::vector<size_t> tried = map_in_parallel(sites, seed, order.max_parallel);

  // The sites take turns, since a holder sends only a few copies at a time.
  std::multimap<size_t, size_t> by_turn;
  for (size_t site = 0; site < sites.size(); ++site) {
    for (size_t i = tried[site]; i < sites[site].size(); ++i) by_turn.emplace(i, sites[site][i]);
  }
  const auto rest = std::views::values(by_turn);
  map_in_parallel(std::vector(rest.begin(), rest.end()), fetch, order.max_parallel);
  return copies;
}

// Says which of the `copies` are left, to follow an error.
std::string take_back(const Client& client, const api::FetchTemplateRequest& request,
                      const Templates& copies) {
  const std::vector<Status> outcomes = map_in_parallel(copies, [&](const auto& copy) -> Status {
    ASSIGN_OR_RETURN(const AgentClient agent, client.agent(copy.host()));
    return agent.undo_fetch(request);
  });
  std::map<std::string, Names> hosts;
  for (size_t i = 0; i < copies.size(); ++i) {
    hosts[outcomes[i].ok()                   ? "was taken back from"
          : absl::IsUnavailable(outcomes[i]) ? "may have stayed on"
                                             : "stays on"]
        .insert(copies[i].host());
  }
  std::string text;
  for (const auto& [fate, names] : hosts)
    text += fmt::format("; it {} {}", fate, absl::StrJoin(names, ", "));
  return text;
}

}  // namespace

Result<Templates> copy_template(const Client& client, const CopyOrder& order,
                                const std::vector<std::string>& hosts) {
  const std::string& name = order.name;
  ASSIGN_OR_RETURN(const records::Template record, client.registry().find_template(name));
  std::vector<Target> targets;
  for (const std::string& host : hosts) {
    ASSIGN_OR_RETURN(const HostEntry entry, client.registry().host(host));
    targets.push_back(target_of(entry.record));
  }
  api::FetchTemplateRequest request = request_for(order);
  if (hosts.size() > 1) request.set_id(fresh_seed() | 1);
  const auto copies = fetch_by_site(client, order, request, record.pages(), targets);

  Templates made;
  Status first_failure;
  std::vector<std::string> failures;
  for (const Result<api::Template>& copy : copies) {
    first_failure.Update(copy.status());
    if (copy.ok()) {
      made.push_back(*copy);
    } else {
      failures.push_back(message_of(copy.status()));
    }
  }
  if (failures.empty()) return made;
  if (hosts.size() == 1) return first_failure;
  return error(made.empty() ? first_failure.code() : Code::kFailedPrecondition,
               "{} of {} hosts could get template {}, but {}{}", made.size(), hosts.size(), name,
               absl::StrJoin(failures, "; and "), take_back(client, request, made));
}

Result<Templates> roll_out_template(const Client& client, const CopyOrder& order,
                                    const Selector& selector) {
  ASSIGN_OR_RETURN(const records::Template record, client.registry().find_template(order.name));
  ASSIGN_OR_RETURN(const std::vector<api::Host> hosts, published_hosts(client, {selector}));
  std::vector<Target> targets;
  for (const api::Host& host : hosts) targets.push_back(target_of(host));
  if (targets.empty())
    return error(Code::kNotFound, "no host matches the selector; see `caravan host list`");

  const auto copies = fetch_by_site(client, order, request_for(order), record.pages(), targets);
  Templates report;
  for (size_t i = 0; i < targets.size(); ++i) {
    api::Template& entry = report.emplace_back(copies[i].value_or(api::Template()));
    if (copies[i].ok()) continue;
    entry.set_name(order.name);
    entry.set_host(targets[i].host);
    entry.set_problem(message_of(copies[i].status()));
  }
  return report;
}

}  // namespace caravan
