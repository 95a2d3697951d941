#pragma once

// Whoever can write to etcd can show each end of a migration another outcome, and go on hiding from
// each that the other runs the VMs too. So after a migration the two hosts also tell each other
// directly which of its VMs they run, and the copy with the earlier epoch is put in quarantine.
//
// One dials the other as for a template, at the address that peers.h has, but its Hello names a
// migration. Each then sends one records::Migration, whose `vms` are those that it runs. The answer
// of the host that is called always counts. The caller's claim counts if it proves that its host
// knows the VM's secret (hypervisor/metadata.h), or comes from the other end of the VM's last
// migration.
//
// Either copy may have moved on before the two can talk. So an answer also has *leads*: the hosts
// on each VM's trail (agent/host/trails.h) that have not answered for it. The caller asks them too.
// A migration's greeting has such leads as well, which the destination asks once the VMs rest
// there.

#include "agent/daemon/peers.h"
#include "agent/host/migrations.h"
#include "agent/host/reconciler.h"
#include "migration/transport/greeting.h"

namespace caravan {

// Does so with every peer at first, and again with each from which VMs come, or whose VMs are
// revived here, until it has answered.
[[noreturn]] void compare_with_peers(Host& host, const Migrations& migrations, Peers& peers,
                                     const TlsContext& tls);

// Compares in the same way with each host that a record names.
Reconciler::Challenge challenger(Host& host, const Peers& peers, const TlsContext& tls);

inline bool is_comparison(const wire::Hello& hello) {
  return hello.stream() == wire::Hello::TEMPLATE && !hello.migration().empty();
}
Status answer_comparison(Host& host, const Peers& peers, Caller& caller);

}  // namespace caravan
