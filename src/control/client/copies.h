#pragma once

// Which of the copies of a VM that hosts have in quarantine may be revived.

#include "base/status.h"
#include "proto/agent.pb.h"

namespace caravan {

// Each is one host's answer about the same name. It fails if `other` is in use, or has writes that
// `chosen` lacks. Without `force` it also fails if that cannot be told.
Status check_revivable_beside(const api::VmList& other, const api::VmList& chosen, bool force);

}  // namespace caravan
