#pragma once

// Hosts as an operator sees them: the registry's record, with the agent's figures.

#include <string>
#include <vector>

#include "control/client/client.h"
#include "registry/records/labels.h"
#include "registry/records/listing.h"

namespace caravan {

// Labels that a host must all have.
using Selector = Labels;
bool matches(const api::Host& host, const Selector& selector);

struct HostFilter {
  Selector selector;
  size_t limit = 0;   // The first so many by name. 0 is all.
  bool live = false;  // Ask the agents, however many there are.
};

// Up to this many agents are asked for their figures. More are listed as they last published them.
inline constexpr size_t kMostHostsAsked = 64;
Result<std::vector<api::Host>> list_hosts(const Client& client, const HostFilter& filter = {});
Result<api::Host> show_host(const Client& client, const std::string& name);

// As they last published themselves, for every host that is picked. This asks no agent.
Result<std::vector<api::Host>> published_hosts(const Client& client, const HostPick& pick = {});
// Its figures. An agent that is slow while the registry hears it is only busy, and so gets as long
// as for work, unless the caller has `given_up`.
Result<api::Host> await_agent(const Client& client, const AgentClient& agent,
                              const std::function<bool()>& given_up = {});
// The same host with its agent's figures of this moment, or UNREACHABLE.
api::Host ask_agent(const Client& client, const api::Host& host, bool patiently = false);

}  // namespace caravan
