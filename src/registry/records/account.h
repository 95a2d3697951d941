#pragma once

// What etcd alone says of a migration. Every report that cannot come from a live source is made
// from this, so that none of them takes a commit for an arrival.

#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/outcome.h"
#include "proto/records.pb.h"

namespace caravan {

// One decision and what followed it: that of a whole migration, or of one of its rounds.
struct Decision {
  records::Migration record;
  bool leave = false;  // The source may have given it.
  std::optional<Outcome> outcome;
  std::optional<records::Arrivals> arrivals;
  std::map<std::string, records::Word> words;  // By host.
  // Their records are no longer where the list of arrivals has put them. They have been deleted,
  // revived on another host or moved on, or else a forger has been at work.
  std::vector<std::string> gone;
  bool withdrawn = false;  // A list that there is now is final.
  // On the list, but the source has taken them back: it was told that their copies there had died.
  std::vector<std::string> reclaimed;
};

struct Account {
  // COMMITTED, UNCONFIRMED or ABORTED. Empty while etcd can tell none of those.
  std::optional<api::Migration::State> state;
  // The VMs of the commits that have won, each in one of these lists or else known to be lost.
  std::vector<std::string> confirmed;    // The destination has taken them over.
  std::vector<std::string> unconfirmed;  // It has not had its say.
  std::vector<std::string> left_out;     // It never will run them. They are the source's to take.
  // Those that their new host has not said that it has alive. The `keeper` may have the only
  // copies, so the record stays open until that host closes it.
  std::vector<std::string> at_risk;
  std::string keeper;
  bool awaits_source = false;  // It has yet to give its word on those that were left out.
  std::optional<std::string> last_round;
  bool undecided_round = false;  // That one may yet commit, whatever has been decided of the whole.

  // The destination's word omits a VM on its list, which the source may yet show never to have run.
  bool has_missing() const;
  // To follow a reason, for some of the VMs that are at risk.
  std::string warning(const std::vector<std::string>& vms) const;
  // Gives `status` this state and these `committed_vms`, and a reason that fits if it has none. No
  // word is awaited for its `resolved_vms`.
  void apply_to(api::Migration& status) const;
};

// For a status that is not the source's own last word.
void disown_figures(api::Migration& status);
void vouch_for_figure(api::Migration& status, const std::string& field);
inline bool has_figures(const api::Migration& status) { return status.unknown_figures().empty(); }

// A VM that the destination has not vouched for may yet prove to have a copy on the source. Until
// that is known, it is too early to call it missing, and without that warning it must not be called
// committed.
void withhold_missing(api::Migration& status);

// A cancel has put its copies in quarantine, and it stays as it is until the destination speaks or
// an operator decides.
inline bool awaits_operator(const api::Migration& status) {
  return status.state() == api::Migration::UNCONFIRMED &&
         status.waits_for() == api::Migration::REVIVAL;
}

Account account_of(const Decision& whole, std::span<const Decision> rounds);

}  // namespace caravan
