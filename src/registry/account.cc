#include "registry/account.h"

#include <fmt/format.h>

#include <algorithm>

namespace caravan {
namespace {

void add_commit(Account& account, const Decision& commit) {
  const bool awaited = !commit.arrivals || commit.arrivals->ceded();
  if (awaited) account.unconfirmed_commits.push_back(commit.record);
  if (!awaited && !commit.arrivals->answered() && !commit.arrivals->vms().empty())
    account.unanswered_commit = commit.record;
  for (const records::Vm& vm : commit.record.vms()) {
    if (commit.arrivals && std::ranges::count(commit.arrivals->vms(), vm.name()) == 0) {
      account.left_out.push_back(vm.name());
    } else if (awaited) {
      account.unconfirmed.push_back(vm.name());
    } else if (std::ranges::count(commit.arrivals->missing(), vm.name()) == 0) {
      account.confirmed.push_back(vm.name());
      if (!commit.arrivals->answered() ||
          std::ranges::count(commit.arrivals->lost(), vm.name()) > 0)
        account.at_risk.push_back(vm.name());
    }
  }
}

}  // namespace

void Account::apply_to(api::Migration& status) const {
  status.mutable_committed_vms()->Assign(confirmed.begin(), confirmed.end());
  if (!state) return;
  status.set_state(*state);
  status.set_in_doubt(false);
  status.clear_waits_for();
  if (state == api::Migration::COMMITTED) {
    status.clear_reason();
    *status.mutable_committed_vms() = status.vms();  // In their order, and not that of rounds.
  }
  if (!status.reason().empty()) return;
  if (state == api::Migration::UNCONFIRMED) {
    status.set_reason(fmt::format("{} has not said that it runs the VMs", status.destination()));
  } else if (state == api::Migration::ABORTED) {
    status.set_reason(fmt::format("{} did not take over every VM", status.destination()));
  }
}

Account account_of(const Decision& whole, std::span<const Decision> rounds) {
  Account account;
  // A migration that commits in rounds is itself aborted at its end, however they fared.
  const bool over = whole.outcome.has_value();
  if (whole.outcome == Outcome::kCommit) add_commit(account, whole);
  for (const Decision& round : rounds) {
    // The source opens a round only when it has had the word for the one before.
    account.at_risk.clear();
    account.unanswered_commit.reset();
    if (round.outcome == Outcome::kCommit) add_commit(account, round);
    if (!round.outcome) account.undecided_round = round.record.status().id();
  }

  if (!account.unconfirmed.empty()) {
    account.state = api::Migration::UNCONFIRMED;
  } else if (!account.confirmed.empty() &&
             std::ssize(account.confirmed) == whole.record.vms_size()) {
    account.state = api::Migration::COMMITTED;
  } else if (!account.undecided_round && (over || !account.left_out.empty())) {
    account.state = api::Migration::ABORTED;
  }
  return account;
}

}  // namespace caravan
