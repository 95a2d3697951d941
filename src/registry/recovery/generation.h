#pragma once

// A generation is a span of the registry's life in which it has lost nothing. When one begins, the
// records of VMs and templates are only what is expected. Each host is then *awaited* until it has
// said what it has, or an operator has given it up. A recovery is on while any host is awaited, and
// until it is over nothing may be concluded from a record's absence.
//
// Every write here is safe to repeat, and none grows with the fleet.

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "proto/generation.pb.h"
#include "registry/store/store.h"

namespace caravan {

// Random, since one snapshot can be restored twice. A store that has none awaits nobody.
enum class GenerationId : uint64_t { kNone };

// Awaits every host that the store has a record of. If data was lost, it also drops what may have
// gone on since: open migrations and unfinished rolls. All else stays. It does nothing if the
// generation is no longer `after`, except to finish a beginning that was cut short. `next` needs a
// random id.
Status begin_generation(Store& store, GenerationId after, records::Generation next);

// These two need keys::generation() in the snapshot.
records::Generation generation_in(const Snapshot& snapshot);
Condition same_generation(const Snapshot& snapshot);
std::string heard_key(const std::string& host, GenerationId id);
// It is there once the host has rejoined.
std::string met_key(const std::string& host, GenerationId id);

// Where one host stands in the current generation.
struct Hearing {
  // What `in` needs, for a caller that reads other keys at the same revision. It is a few keys.
  static std::vector<Read> reads(const std::string& host);
  static Hearing in(const Snapshot& snapshot, const std::string& host);

  GenerationId generation = GenerationId::kNone;
  bool recovering = false;  // Some host is awaited.
  bool awaited = false;     // This one is.
  bool spoken = false;      // Until it has, the registry must ask for its whole inventory.
  bool given_up = false;    // It may still speak.
};
Result<Hearing> hearing_of(Store& store, const std::string& host);

// A whole inventory of the host has been judged and recorded. The `peers` that its unsettled copies
// name are awaited first, unless they have spoken or been given up. Only a host's first word in a
// generation counts, so no host can prolong a recovery at will.
Status note_spoken(Store& store, GenerationId generation, const std::string& host,
                   std::span<const std::string> peers = {});
// Passes over those that have spoken or been given up, and does nothing in another generation.
Status await_hosts(Store& store, GenerationId generation, std::span<const std::string> hosts);
// An operator's word that the host has nothing to say. False if it is neither awaited nor given up.
Result<bool> give_up_host(Store& store, const std::string& host);
// For a host that is deleted: gives it up if it is awaited, and has its neighbours forget it. The
// snapshot needs the generation, and the key by which the host is awaited.
std::vector<Write> farewell_to(const std::string& host, const Snapshot& snapshot);

struct Recovery {
  GenerationId id() const { return GenerationId{generation.id()}; }

  records::Generation generation;
  std::vector<std::string> awaited;   // By name. The recovery is over if there are none.
  std::vector<std::string> given_up;  // And silent since.
};
Result<Recovery> read_recovery(Store& store);
Result<size_t> count_awaited(Store& store);  // It may be stale.

// For a conclusion from absence. The check fails with FAILED_PRECONDITION, in words that begin
// "cannot `what`", name some awaited hosts and say what to do. It passes over the host `but`.
Condition nobody_awaited();
Status check_nobody_awaited(Store& store, std::string_view what, const std::string& but = "");

}  // namespace caravan
