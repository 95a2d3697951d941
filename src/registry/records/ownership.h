#pragma once

// Who owns a VM.
//
// A commit is one small write, and a transfer later brings the group's own keys up to date. Between
// the two the migration is *moving*, and a VM whose key still equals its entry in the migration's
// record belongs to the destination. A move is transferred before any of its VMs moves again or is
// removed, so a key is never more than one move behind.

#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "proto/records.pb.h"
#include "registry/records/account.h"
#include "registry/records/entries.h"
#include "registry/store/store.h"

namespace caravan {

// Some VMs' keys, and every moving migration, at one revision. Damaged records count as absent.
class Ownership {
 public:
  // Reads the keys of the VMs in `ranges`, by `store.read` or, if `glance`, by `store.glance`.
  static Result<Ownership> read(Store& store, std::vector<KeyRange> ranges, bool glance = false);
  // What `vms` would give after a glance at every VM, only sooner.
  static Result<std::vector<records::Vm>> glance_at_all(Store& store);
  // Covers all that the host owns, and perhaps others.
  static Result<Ownership> read_host(Store& store, const std::string& host) {
    return read_hosts(store, {host});
  }
  static Result<Ownership> read_hosts(Store& store, const std::set<std::string>& hosts);

  Revision revision() const { return revision_; }
  // By name, with their true owners and epochs.
  const std::map<std::string, records::Vm>& vms() const { return vms_; }
  // The one with that name and uid, or null.
  const records::Vm* find(const records::Vm& vm) const;

  // Transfers the moves that involve any of `vms`.
  Status settle(Store& store, std::span<const records::Vm> vms) const;

 private:
  void add(const Snapshot& snapshot);

  Revision revision_ = Revision::kNone;
  std::vector<records::Migration> moves_;
  std::map<std::string, records::Vm> vms_;
};

// Its record once `move` has committed.
records::Vm after_move(records::Vm vm, const records::Migration& move);
// The same VM, on the same host, with no move in between.
bool same_place(const records::Vm& a, const records::Vm& b);
// INVALID_ARGUMENT unless these are distinct VMs of `host`, and no more than `most`.
Status check_group(const std::string& host, std::span<const records::Vm> vms,
                   size_t most = kMaxGroup);
// The drain of a host without VMs, which is over as it begins.
inline bool has_nothing_to_move(const records::Migration& move) {
  return move.vms().empty() && move.status().state() == api::Migration::COMMITTED;
}

std::vector<KeyRange> own_keys(std::span<const records::Vm> vms);
// The value of keys::permit.
std::string permit_for(uint64_t uid, uint64_t recorded_epoch);

// The writes that give a VM its keys.
std::vector<Write> writes_for(const records::Vm& vm);
// Gives it those in place of the ones that it was `recorded` with, if that record still stands.
Transaction plan_replacement(const std::optional<records::Vm>& recorded, const records::Vm& vm);

// From the keys of a migration or a round. It is left to the caller to fill in `record` and `gone`.
Result<Decision> decision_in(const Snapshot& snapshot, const std::string& id);
std::optional<Outcome> outcome_in(const Snapshot& snapshot, const std::string& id);

// The value of keys::group.
std::string group_digest(const records::Migration& move);

// Updates the own keys of a committed group. A large one takes several writes, and readers go by
// the migration's record until the last. FAILED_PRECONDITION without a commit.
Status transfer(Store& store, const records::Migration& move);

}  // namespace caravan
