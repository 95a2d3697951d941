#pragma once

// Which of the copies of a VM that hosts have in quarantine may be revived.

#include <map>
#include <set>
#include <string>

#include "base/status.h"
#include "proto/agent.pb.h"

namespace caravan {

// `chosen` is the answer of `host` about `vm`. This cannot be left to the agent, which may have put
// the copy in quarantine by the time that it is told to revive it.
Status check_quarantined(const api::VmList& chosen, const std::string& vm, const std::string& host);

// Each is one host's answer about the same name, and `chosen` must be in quarantine. It fails if
// `other` is in use, or has writes that `chosen` lacks. Without `force` it also fails if that
// cannot be told.
Status check_revivable_beside(const api::VmList& other, const api::VmList& chosen, bool force);

// What each host has said about one name, the host of the chosen copy among them.
using Answers = std::map<std::string, api::VmList>;

// Fails unless every host that may have had a copy of the VM on `host` has answered, or is among
// the `deleted`. If etcd `may_have_forgotten` hosts, each of those must also remember the VM, since
// nobody else can say where it has sent it.
Status check_trails(const Answers& answers, const std::string& host,
                    const std::set<std::string>& deleted, bool may_have_forgotten);
// For when etcd may have forgotten hosts. No trail can show that the VM has not gone to one of
// them, since it may be out of date. So this fails unless the copies themselves show that.
Status check_went_no_further(const Answers& answers, const std::string& host);
// The latest epoch that any host remembers of the VM on `host`.
uint64_t known_epoch(const Answers& answers, const std::string& host);

}  // namespace caravan
