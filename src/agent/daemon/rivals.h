#pragma once

// Whoever can write to etcd can show each end of a migration another outcome, and go on hiding from
// each that the other runs the VMs too. So after a migration the two hosts also tell each other
// directly which of its VMs they run, and the copy with the earlier epoch is put in quarantine.
//
// The destination dials the source's data port as for a template, but its Hello names the
// migration. Each then sends one records::Migration, whose `vms` are those that it runs. A claim
// that nobody asked for counts only from the other end of the VM's last migration.

#include "agent/host/migrations.h"
#include "agent/host/reconciler.h"
#include "migration/transport/greeting.h"

namespace caravan {

// Does so for each migration to this host that ends, until its source has answered.
[[noreturn]] void compare_with_sources(Host& host, const Migrations& migrations,
                                       const TlsContext& tls);

// Compares in the same way with each host that a record names.
Reconciler::Challenge challenger(Host& host, const TlsContext& tls);

inline bool is_comparison(const wire::Hello& hello) {
  return hello.stream() == wire::Hello::TEMPLATE && !hello.migration().empty();
}
Status answer_comparison(Host& host, Caller& caller);

}  // namespace caravan
