#pragma once

// What an AgentClient's plain calls and its streams have in common.

#include <string>

#include "base/ids.h"
#include "base/units.h"
#include "proto/agent.pb.h"
#include "registry/records/validation.h"

namespace caravan {

// What a call is taken to go through, where only the agent knows. A walk reads the page tables of a
// large host, and the making of VMs or templates writes or fetches their memory.
inline constexpr uint64_t kWalkBytes = 2 * kGiB;
inline constexpr uint64_t kMakingBytes = 32 * kGiB;

// A host's words reach the operator's terminal directly, as well as through etcd. An enum's value
// that we lack is let through, since the agent may be newer than we are.
template <typename Reply>
Reply sanitized(Reply reply) {
  sanitize(reply).IgnoreError();
  return reply;
}

inline api::Name to_request(const std::string& name) {
  api::Name request;
  request.set_name(name);
  return request;
}

}  // namespace caravan
