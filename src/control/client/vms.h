#pragma once

// VMs as an operator sees them. The registry says which exist and who owns each, and the owner says
// how it is doing. One that its owner cannot account for is LOST, with a note.

#include <string>
#include <vector>

#include "control/client/client.h"
#include "control/client/hosts.h"

namespace caravan {

// Up to this many agents are asked how their VMs are doing, at some milliseconds of processor time
// each. A listing that spans more takes the VMs that are at rest as their agents last published
// them.
inline constexpr size_t kMostOwnersAsked = 256;

struct VmFilter {
  std::string host;   // Their owner. Empty is any.
  Selector selector;  // Of their owners.
  Labels labels;      // Their own.
  size_t limit = 0;   // The first so many by name. 0 is all.
  size_t most_asked = kMostOwnersAsked;
};

Result<std::vector<api::Vm>> list_vms(const Client& client, const VmFilter& filter = {});
// In the order given, without repeats. NOT_FOUND if any does not exist.
Result<std::vector<api::Vm>> show_vms(const Client& client, const std::vector<std::string>& names);

// A VM that is moving is its migration's alone. The error names the migration.
Status check_not_migrating(const api::Vm& vm);
// The same, but it also fails for one that is lost or unknown.
Status check_in_reach(const api::Vm& vm);

Result<AgentClient> owner_of(const Client& client, const std::string& vm);

// The VMs may be on several hosts. All are checked before any is touched, and if one
// host fails after that, the others are put back.
Result<std::vector<api::Vm>> pause_vms(const Client& client, const std::vector<std::string>& names);
// A VM that is saved resumes with all of its save, and `force` is for that.
Result<std::vector<api::Vm>> resume_vms(const Client& client, const std::vector<std::string>& names,
                                        bool force = false);
// With `force`, a VM whose host does not answer is removed from the registry. Gives those whose
// hosts are silent, or failed to end them. Such a host does so when it reads of the deletion.
// NOT_FOUND if a name stands for another VM than the one that is `meant`.
Result<std::vector<std::string>> delete_vms(const Client& client,
                                            const std::vector<std::string>& names, bool force,
                                            const AgentClient::Uids& meant = {});
// Runs the copy that `host` has quarantined, unless another host has the VM or, without `force`,
// may have it and does not say.
Status revive_vm(const Client& client, const std::string& name, const std::string& host,
                 bool force);

}  // namespace caravan
