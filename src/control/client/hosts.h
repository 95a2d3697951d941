#pragma once

// Hosts as an operator sees them: the registry's record, with the agent's figures.

#include <string>
#include <vector>

#include "control/client/client.h"
#include "control/client/labels.h"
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
// The same host with its agent's figures of this moment, or UNREACHABLE.
api::Host ask_agent(const Client& client, const api::Host& host);

}  // namespace caravan
