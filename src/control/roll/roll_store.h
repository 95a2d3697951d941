#pragma once

// The fleet's rolls, in etcd under /caravan/roll/:
//
//   heads/ID        api::Roll without its hosts; every change rewrites it, and is conditional on it
//   members/ID      the hosts' names, a line each
//   hosts/ID/HOST   api::RollHost; if it is absent, the host is pending
//   doublings/ID/   api::Doubling; see doubling_store.h
//   vouchers/ID/    left by release 0.1.0, and erased with the roll
//   alive/ID        there while a runner renews its lease
//   steering/ID     there while an operator who has lost a race tries again; no runner writes then
//   erasing/ID      there from when the head is erased until the rest is
//   opened          rewritten whenever a roll starts or is taken up again
//
// The head names the runner, so one that has been replaced can write nothing. A host's cordon
// changes in the same transaction as its step, so no crash leaves one behind. A roll plans with all
// the spares of its sites, so no two open rolls have a site or a host in common.

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "control/client/client.h"
#include "control/placement/lease.h"
#include "proto/fleet.pb.h"
#include "registry/store/store.h"

namespace caravan {

struct StoredRoll {
  api::Roll roll;
  Revision revision = Revision::kNone;
  std::string head;  // The very bytes of its head in etcd.
};

using Rolls = std::vector<api::Roll>;

std::string doublings_prefix(const std::string& id);
std::vector<KeyRange> keys_of_head(const std::string& id);

// A head is a roll without its hosts. All lists have the oldest first.
Result<Rolls> read_roll_heads(Store& store);
Result<api::Roll> read_roll_head(Store& store, const std::string& id);
Result<Rolls> with_hosts(Store& store, Rolls heads);
Result<StoredRoll> read_roll(Store& store, const std::string& id);
// For each site, the roll that is open there, or else its last.
Result<Rolls> read_current_rolls(Store& store);
std::vector<Condition> unchanged(const StoredRoll& stored);
Result<bool> has_changed(Store& store, const StoredRoll& stored);

// FAILED_PRECONDITION if another roll is open at one of its sites, or holds one of its hosts.
Status check_sites_are_free(Store& store, const api::Roll& roll);

// Gives what is now stored, or nothing if the roll has changed since `before`, if only by an
// earlier try of this same write. For a new roll, `before` is empty.
//
// A change to more than so many hosts takes several transactions, and may be left half done. Only a
// takeover or an operator's order can be that large, and either can simply be repeated.
inline constexpr size_t kMostHostsAtOnce = 800;
Result<std::optional<StoredRoll>> write_roll(const Client& client, const StoredRoll& before,
                                             api::Roll after);
// Reads, changes and writes until that works.
Result<api::Roll> change_roll(const Client& client, const std::string& id,
                              const std::function<Status(api::Roll&)>& change);
// Erases all but the newest `kept` of the rolls that are not open.
Status forget_old_rolls(Store& store, size_t kept);

// A runner's sign of life. It only keeps standbys waiting. Null while another runner has one.
Result<std::unique_ptr<LeasedKey>> acquire_runner_lease(Store& store, const std::string& id);

}  // namespace caravan
