#pragma once

// What is known of a recorded VM. Its owner says how it is doing. If the owner lacks it, the
// registry says whether any other host may have it, and only if none may is it LOST.

#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "control/client/client.h"
#include "control/client/parallel.h"

namespace caravan {

struct Sighting {
  enum class Owner { kKnowsIt, kDeniesIt, kSilent };

  records::Vm record;
  Owner owner = Owner::kSilent;
  api::Vm vm;
};

// In their order. Those that have been deleted meanwhile are left out.
Result<std::vector<Sighting>> look_for(const Client& client,
                                       const std::vector<records::Vm>& records);
// The same by name. Whatever else calls a VM lost goes by this, and so agrees with a listing.
Result<std::vector<Sighting>> look_for_names(const Client& client, const AgentClient::Names& names);
// Those of `records` that are lost, wherever they are recorded by now.
Result<std::set<std::string>> names_of_lost(const Client& client,
                                            const std::vector<records::Vm>& records);
// As `look_for`, for `records` that are in the order of their names. If they have more than
// `most_asked` owners, those that are at rest are taken as their agents last published them.
Result<std::vector<Sighting>> survey(const Client& client, const std::vector<records::Vm>& records,
                                     size_t most_asked);

using NamesByHost = std::map<std::string, AgentClient::Names>;

// Makes `call` on every host's agent at once. Gives the answers by host, unless it is etcd that
// does not answer, which says nothing of any host.
template <typename Call, typename Answer = std::invoke_result_t<Call, const AgentClient&,
                                                                const AgentClient::Names&>>
Result<std::map<std::string, Answer>> call_each_host(const Client& client, const NamesByHost& names,
                                                     const Call& call) {
  using Reply = Result<std::pair<std::string, Answer>>;
  const std::vector<Reply> replies =
      map_in_parallel(std::vector(names.begin(), names.end()), [&](const auto& group) -> Reply {
        const Result<AgentClient> agent = client.agent(group.first);
        if (absl::IsUnavailable(agent.status())) return agent.status();
        return std::pair(group.first, agent.ok() ? std::invoke(call, *agent, group.second)
                                                 : Answer(agent.status()));
      });
  std::map<std::string, Answer> answers;
  for (const Reply& reply : replies) {
    RETURN_IF_ERROR(reply.status());
    answers.insert(*reply);
  }
  return answers;
}

}  // namespace caravan
