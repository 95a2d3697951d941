#pragma once

// Keeps a VM's disk safe from a power cut of either host while its migration commits. What an agent
// notes beside a guest is lost with the power, so the VM's folder must say as much, in time.
//
//   before the source gives leave           its file names the round
//   before the destination proposes         its overlay is durable, and the guest's flushes count
//   before the destination lists the VM     it has a file, which names the round
//   before the destination's word in etcd   its file names none
//
// Until the destination takes the VM over, the source's disk has all that any client has seen. So
// after a power cut, a folder without a file is removed, and a source's is settled like any copy
// that is lent. A destination's that names a round is kept in quarantine, since it may have been
// given up, or may have run.

#include "agent/host/host.h"
#include "migration/protocol/protocol.h"
#include "proto/disks.pb.h"

namespace caravan {

// What a VM's file says of a copy in a round, and the copy that a new agent makes of that.
disks::VmFile::Doubt doubt_about(const Vm& vm);
void restore_doubt(Vm& vm, const disks::VmFile::Doubt& doubt);

// Takes those steps around each request of a migration, which `ask` makes.
Result<protocol::Event> with_disks_secured(Host& host, const protocol::Request& request,
                                           const std::string& migration,
                                           const protocol::Terms& terms,
                                           absl::FunctionRef<Result<protocol::Event>()> ask)
    EXCLUDES(host_lock);

// Takes the disks out of quarantine whose source has recorded that they moved. It may do that after
// this host is back, so call it again now and then.
Status claim_moved_disks(Host& host) EXCLUDES(host_lock);

}  // namespace caravan
