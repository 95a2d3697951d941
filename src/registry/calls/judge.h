#pragma once

// The one rule for what becomes of a host's copy of a VM, on any day and after a restore.

#include <cstdint>
#include <optional>

#include "proto/inventory.pb.h"

namespace caravan {

// What the registry has that bears on one copy.
struct Evidence {
  // What the host in `record` has said of that record, if it is another host.
  enum class Owner { kUnheard, kRuns, kHasStopped, kLacks, kGivenUp };

  std::optional<records::Vm> record;  // Under the copy's name, so perhaps of another VM.
  Owner owner = Owner::kUnheard;
  bool moving = false;                // The VM in `record` is in an open migration.
  std::optional<uint64_t> tombstone;  // The epoch in which the VM was deleted on the copy's host.
  bool passed_over = false;           // An operator, or a recovery, has chosen against this copy.
  bool bequeathed = false;            // The deletion of its host gave its record to a peer.
  bool spoken = true;                 // Its host has been heard in this generation.
  bool recovering = false;            // Some host is awaited.
  bool forgotten = false;             // The registry has lost the migration that it is in.
  bool made_up = false;               // The deletion of some host wrote `record`.
};

struct Ruling {
  enum Action {
    kKeep,     // It stays as it is.
    kWait,     // The same, until a migration has ended or the recorded owner has answered.
    kRecord,   // It becomes the VM of that name.
    kStop,     // It goes into quarantine.
    kEnd,      // It is freed. Only a tombstone does that.
    kCallOff,  // Its migration must end.
  };

  Action action = kKeep;
  const char* reason = "";  // To follow "because".
};

// Nothing that is stopped starts by it, and of two copies that run it stops one and frees none.
Ruling judge(const calls::Copy& copy, const Evidence& evidence);

}  // namespace caravan
