#pragma once

// A host's token marks its processes, so that its next agent can find them (orphans.h).
//
// etcd has it. The state folder has a copy, so that an agent need not wait for etcd to serve its
// guests, and can still find them if etcd has forgotten the host.

#include <optional>
#include <string>

#include "agent/daemon/agent.h"
#include "registry/registry.h"

namespace caravan {

std::optional<std::string> remembered_token(const AgentOptions& options);
// The state folder must exist.
void remember_token(const AgentOptions& options, const std::string& token);

// That of the host's earlier agents, or a new one if etcd knows of none.
Result<std::string> recorded_token(Registry& registry, const std::string& host);

// Fails if etcd's token for the host is not `token`, and marks guests on this machine. An agent can
// serve only one arena, so the next one is left to start with etcd's.
Status confirm_token(Registry& registry, const AgentOptions& options, const std::string& token);

}  // namespace caravan
