#pragma once

// Which of the copies of a VM that hosts have in quarantine may be revived.

#include <string>

#include "base/status.h"
#include "proto/agent.pb.h"

namespace caravan {

// The two ends of one commit, which have the same writes.
bool are_twins(const api::VmList::Copy& one, const api::VmList::Copy& other);

// `chosen` is the answer of `host` about `vm`. This cannot be left to the agent, which may have put
// the copy in quarantine by the time that it is told to revive it.
Status check_quarantined(const api::VmList& chosen, const std::string& vm, const std::string& host);

// Each is one host's answer about the same name, and `chosen` must be in quarantine. It fails if
// `other` is in use, or has writes that `chosen` lacks. Without `force` it also fails if that
// cannot be told.
Status check_revivable_beside(const api::VmList& other, const api::VmList& chosen, bool force);

}  // namespace caravan
