// The end of a migration's records.
//
// With no record a migration can only abort, so a host that slept through a commit and then found
// none would run guests that have moved. Age therefore decides nothing by itself: each of the two
// hosts gives up its own claim, when it has nothing of the migration left to settle, and the
// records go with the second claim. Those of a host that never returns stay.

#include <absl/strings/numbers.h>

#include <set>
#include <utility>

#include "registry/records/access.h"
#include "registry/records/keys.h"
#include "registry/registry.h"

namespace caravan {
namespace {

// A host's word may land after `records` were read.
Transaction plan_release(const Incarnation& self, const api::Migration& status,
                         const Snapshot& records) {
  const std::string& id = status.id();
  const std::string& other = self.host == status.source() ? status.destination() : status.source();
  std::set<std::string> all = {keys::word(id, self.host), keys::word(id, other)};
  for (const auto& [key, entry] : records.entries) all.insert(key);
  std::vector<Transaction> parts;
  parts.reserve(all.size());
  for (const std::string& key : all) parts.push_back({.writes = {Write::erase(key)}});
  Transaction erasure{.conditions = {Condition::absent(KeyRange::only(keys::claim(other, id)))}};
  erasure.add_parts(std::move(parts));
  return {.conditions = {is_current(self), Condition::absent(KeyRange::only(keys::moving(id)))},
          .writes = {Write::erase(keys::claim(self.host, id))},
          .parts = {std::move(erasure)}};
}

}  // namespace

Status Registry::expire_migrations(const Incarnation& self, int64_t ended_before_unix_ms,
                                   const std::function<bool(const std::string&)>& attending) {
  const std::string prefix = keys::claim(self.host);
  ASSIGN_OR_RETURN(const Snapshot claims, store_->glance({KeyRange::under(prefix)}));
  bool openings_voided = false;
  for (const auto& [key, claim] : claims.entries) {
    int64_t started = 0;
    if (absl::SimpleAtoi(claim.value, &started) && started >= ended_before_unix_ms) continue;
    const Result<MigrationEntry> entry = migration(key.substr(prefix.size()));
    if (absl::IsNotFound(entry.status()) || absl::IsDataLoss(entry.status())) continue;
    RETURN_IF_ERROR(entry.status());

    const api::Migration& status = entry->record.status();
    if (entry->open || started + from_seconds(status.seconds()) / 1ms >= ended_before_unix_ms ||
        attending(status.round_of().empty() ? status.id() : status.round_of())) {
      continue;
    }
    // Once the records have gone, they no longer stop a late copy of the write that made them.
    if (status.source() == self.host && !std::exchange(openings_voided, true)) {
      const Transaction voiding{{is_current(self)}, {{keys::removals(self.host), ""}}};
      RETURN_IF_ERROR(store_->transact(voiding).status());
    }
    ASSIGN_OR_RETURN(const Snapshot records,
                     store_->read({KeyRange::under(keys::migration(status.id()))}));
    // Its source may have left more keys than one write can erase, which must hold up no other.
    const Status released = store_->transact(plan_release(self, status, records)).status();
    if (!absl::IsInvalidArgument(released)) RETURN_IF_ERROR(released);
  }
  return ok();
}

}  // namespace caravan
