#pragma once

// A host's badge marks its processes, so that its next agent can find them (orphans.h).
//
// etcd has it. The state folder has a copy, so that an agent need not wait for etcd to serve its
// guests, and can still find them if etcd has forgotten the host.

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "agent/daemon/agent.h"
#include "hypervisor/process/search.h"
#include "registry/calls/host_registry.h"

namespace caravan {

// A renewal changes the authority's certificate, and keeps this.
std::string key_of_authority(const AgentOptions& options);

// Where the host's guests print.
std::filesystem::path guest_log(const AgentOptions& options);

std::optional<std::string> remembered_badge(const AgentOptions& options);
// The state folder must exist.
void remember_badge(const AgentOptions& options, const std::string& badge);

// The host's marks (claim.h): its name and authority's key with its address, and the same with its
// etcd. No host of another cluster has either, and an agent that comes back keeps at least one.
std::vector<std::string> marks_of(const AgentOptions& options);
// Those that do not depend on the host's name: its authority's key, alone and with its address.
// Hosts on loopback only play at being machines, so there the key alone is none.
std::vector<std::string> marks_of_machine(const AgentOptions& options);

// If the host has none, it follows from its name, authority and network and the folder's path.
Result<std::string> badge_of_guests(const AgentOptions& options, const Search& search);
// That of the host's earlier agents. If etcd knows of none, it is that of the host's guests.
Result<std::string> recorded_badge(HostRegistry& registry, const AgentOptions& options,
                                   const Search& search);

// Fails if etcd's badge for the host is not `badge`, and marks guests on this machine. An agent can
// serve only one arena, so the next one is left to start with etcd's.
Status confirm_badge(HostRegistry& registry, const AgentOptions& options, const std::string& badge,
                     const Search& search);

enum class Whereabouts { kThisMachine, kAnswersElsewhere, kSilentElsewhere };
Whereabouts whereabouts_of(Endpoint agent);

// As in records::Host. A machine's clone can have its addresses, but not this.
std::string this_network();

// Unless etcd does not say, the host's last agent had an address of this machine's at which nobody
// listens now. If that was in another network, it has either gone with a reboot, or runs on the
// machine of which this is a clone. So it must not have been seen `alive_for` long.
bool last_agent_may_be_gone(HostRegistry& registry, const AgentOptions& options,
                            Duration alive_for);

// The one rule by which a name passes from one machine to another. Fails if the host's last agent
// had an address that is not this machine's, and either still answers there, or has left VMs or
// migrations, unless one of those VMs is here in its recorded epoch. A VM that is here in a later
// epoch has not been left there. The state folder is no evidence, since it may have been copied.
// Nor are other guests, which may have been deleted.
//
// A guest that was only arriving has the epoch 0, since another machine may have got that one
// later.
using Residents = std::map<VmId, Epoch>;
Status confirm_machine(HostRegistry& registry, const AgentOptions& options,
                       const Residents& residents,
                       const std::function<Whereabouts(Endpoint)>& locate = whereabouts_of);

}  // namespace caravan
