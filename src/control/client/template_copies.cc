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

std::string site_of(const HostEntry& host) {
  const auto site = host.record.labels().find("site");
  return site == host.record.labels().end() ? "" : site->second;
}

// A host asks its own site's holders first. So in a site that has none, one host fetches the
// template before the others begin, and it crosses into that site once.
Result<std::vector<Result<api::Template>>> fetch_by_sites(const Client& client,
                                                          const api::FetchTemplateRequest& request,
                                                          uint64_t pages,
                                                          const std::vector<std::string>& names) {
  const auto hosts = map_in_parallel(names, [&](const auto& name) { return client.host(name); });
  std::vector<size_t> waiting;
  for (const Result<HostEntry>& host : hosts) {
    RETURN_IF_ERROR(host.status());
    waiting.push_back(waiting.size());
  }
  Names stocked;
  if (hosts.size() > 1) {
    ASSIGN_OR_RETURN(const auto holders, client.registry().holders_of(request.name()));
    for (const HostEntry& holder : holders) stocked.insert(site_of(holder));
  }

  std::vector<Result<api::Template>> copies(hosts.size());
  while (!waiting.empty()) {
    Names entered;
    std::vector<size_t> now;
    for (const size_t i : std::exchange(waiting, {})) {
      const std::string site = site_of(*hosts[i]);
      (stocked.contains(site) || entered.insert(site).second ? now : waiting).push_back(i);
    }
    const std::vector<Status> outcomes = map_in_parallel(now, [&](size_t i) {
      const records::Host& host = hosts[i]->record;
      copies[i] = client.agent(host.name(), host.api_address(), host.version())
                      .fetch_template(request, pages);
      return copies[i].status();
    });
    for (size_t k = 0; k < now.size(); ++k) {
      if (outcomes[k].ok()) stocked.insert(site_of(*hosts[now[k]]));
    }
  }
  return copies;
}

}  // namespace

Result<Templates> copy_template(const Client& client, const std::string& name,
                                const std::vector<std::string>& hosts,
                                uint64_t bandwidth_bits_per_s) {
  ASSIGN_OR_RETURN(const records::Template record, client.registry().find_template(name));
  api::FetchTemplateRequest request;
  request.set_name(name);
  request.set_bandwidth_bits_per_s(bandwidth_bits_per_s);
  if (hosts.size() > 1) request.set_id(fresh_seed() | 1);
  ASSIGN_OR_RETURN(const auto copies, fetch_by_sites(client, request, record.pages(), hosts));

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

}  // namespace caravan
