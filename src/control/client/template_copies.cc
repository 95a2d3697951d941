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

}  // namespace

Result<Templates> copy_template(const Client& client, const std::string& name,
                                const std::vector<std::string>& hosts,
                                uint64_t bandwidth_bits_per_s) {
  ASSIGN_OR_RETURN(const records::Template record, client.registry().find_template(name));
  for (const std::string& host : hosts) RETURN_IF_ERROR(client.host(host).status());
  api::FetchTemplateRequest request;
  request.set_name(name);
  request.set_bandwidth_bits_per_s(bandwidth_bits_per_s);
  if (hosts.size() > 1) request.set_id(fresh_seed() | 1);
  const auto copies = map_in_parallel(hosts, [&](const std::string& host) -> Result<api::Template> {
    ASSIGN_OR_RETURN(const AgentClient agent, client.agent(host));
    return agent.fetch_template(request, record.pages());
  });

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
