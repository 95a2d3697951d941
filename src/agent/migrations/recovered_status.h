#pragma once

// A new agent knows only the copies that it found, and its rounds are taken up on their own. So
// once those copies have their fate, it is etcd that says how the migration has ended.

#include <optional>
#include <string>
#include <vector>

#include "agent/migrations/settlement.h"

namespace caravan {

// Of the VMs for whose fate a new agent waits, though it has no copy that could run.
struct Departures {
  std::vector<std::string> deleted;
  std::vector<std::string> revived;

  void apply_to(Account& account, api::Migration& status) const;
};

Result<Departures> find_departures(Host& host, const MigrationEntry& entry, bool cancelled)
    EXCLUDES(host_lock);

struct Recovered {
  api::Migration status;
  std::optional<bool> owes_word;  // If etcd has said.
};
// `unheard_end` is the source's last status, if a cancel has ended it before the word came.
Recovered recover_status(Host& host, const records::Migration& record,
                         const Settlement<protocol::SourceProtocol>& settlement,
                         const std::optional<api::Migration>& unheard_end,
                         const Result<MigrationEntry>& entry, const Departures& departures)
    REQUIRES(host_lock);

// The destination may yet say that it runs these VMs, or that it never did.
void leave_unconfirmed(api::Migration& status);

}  // namespace caravan
