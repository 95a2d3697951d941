#pragma once

// What etcd alone says of a migration. Every report that cannot come from a live source is made
// from this, so that none of them takes a commit for an arrival.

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
  std::optional<Outcome> outcome;
  std::optional<records::Arrivals> arrivals;
};

struct Account {
  // COMMITTED, UNCONFIRMED or ABORTED. Empty while etcd can tell none of those.
  std::optional<api::Migration::State> state;
  // The VMs of the commits that have won, each in one of these lists or else known to be gone.
  std::vector<std::string> confirmed;    // The destination has said that it runs them.
  std::vector<std::string> unconfirmed;  // It has not had its say.
  std::vector<std::string> left_out;     // It never will run them. They are the source's to take.
  // The migration or the rounds that `unconfirmed` is of.
  std::vector<records::Migration> unconfirmed_commits;
  // Those of `confirmed` that the destination has not answered for, or has lost. Unless the source
  // had its word over the link, the source still has their copies, which may be the only ones.
  std::vector<std::string> at_risk;
  std::optional<records::Migration> unanswered_commit;
  // The id of a round that may yet commit, whatever has been decided of the whole.
  std::optional<std::string> undecided_round;

  // Gives `status` this state and these `committed_vms`, and a reason that fits if it has none.
  void apply_to(api::Migration& status) const;
};

Account account_of(const Decision& whole, std::span<const Decision> rounds);

}  // namespace caravan
