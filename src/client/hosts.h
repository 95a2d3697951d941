#pragma once

// Hosts as an operator sees them: the registry's record, with the agent's figures if it answers.

#include <string>
#include <vector>

#include "client/client.h"

namespace caravan {

Result<std::vector<api::Host>> list_hosts(const Client& client);
Result<api::Host> show_host(const Client& client, const std::string& name);

// The templates on each host that answers, by name.
Result<std::vector<api::Template>> list_templates(const Client& client);

// What is neither used nor reserved.
uint64_t free_bytes(const api::Host& host);

}  // namespace caravan
