#include "registry/account.h"

#include <fmt/format.h>

#include <algorithm>

namespace caravan {
namespace {

bool among(const auto& names, const std::string& name) {
  return std::ranges::count(names, name) > 0;
}

// A source that goes on to another round has `heard` the word for this one, if only over the link.
void add_commit(Account& account, const Decision& commit, bool heard) {
  const api::Migration& status = commit.record.status();
  const auto word_of = [&](const std::string& host) {
    return commit.words.contains(host) ? commit.words.at(host) : records::Word();
  };
  const records::Word sources = word_of(status.source());
  const records::Word destinations = word_of(status.destination());
  const bool by_source = commit.arrivals && commit.arrivals->by_source();
  account.keeper = by_source ? status.destination() : status.source();
  for (const records::Vm& vm : commit.record.vms()) {
    const std::string& name = vm.name();
    const bool unlisted = commit.arrivals && !among(commit.arrivals->vms(), name);
    if (unlisted || among(destinations.refused(), name)) {
      account.left_out.push_back(name);
      account.awaits_source |= unlisted && !commit.words.contains(status.source());
      if (!among(sources.alive(), name)) account.at_risk.push_back(name);
    } else if (heard || among(destinations.alive(), name)) {
      account.confirmed.push_back(name);
    } else if (!commit.words.contains(status.destination())) {
      account.unconfirmed.push_back(name);
    } else if (!by_source) {  // It may have run there, and the source may have been told so.
      account.confirmed.push_back(name);
      account.at_risk.push_back(name);
    }
  }
}

}  // namespace

std::string Account::warning(const std::vector<std::string>& vms) const {
  return fmt::format(
      "; {0} may have the only copies of {1}, so see `caravan host show {0}` before you switch it "
      "off",
      keeper, fmt::join(vms, ", "));
}

void Account::apply_to(api::Migration& status) const {
  status.mutable_committed_vms()->Assign(confirmed.begin(), confirmed.end());
  if (!state) return;
  status.set_state(*state);
  const auto quarantined = [&](const std::string& vm) {
    return among(status.quarantined_vms(), vm);
  };
  if (!unconfirmed.empty() && std::ranges::all_of(unconfirmed, quarantined)) {
    status.mutable_committed_vms()->Add(unconfirmed.begin(), unconfirmed.end());
    const bool all = status.committed_vms_size() == status.vms_size();
    status.set_state(all ? api::Migration::COMMITTED : api::Migration::ABORTED);
  }
  for (const std::string& vm : at_risk) {
    if (among(confirmed, vm) && !quarantined(vm) && !among(status.missing_vms(), vm))
      status.add_missing_vms(vm);
  }
  status.set_in_doubt(false);
  status.clear_waits_for();
  if (status.state() == api::Migration::COMMITTED) {
    status.clear_reason();
    *status.mutable_committed_vms() = status.vms();  // In their order, and not that of rounds.
  }
  if (!status.reason().empty()) return;
  if (status.state() == api::Migration::UNCONFIRMED) {
    status.set_reason(fmt::format("{} has not said that it runs the VMs", status.destination()));
  } else if (status.state() == api::Migration::ABORTED) {
    status.set_reason(fmt::format("{} did not take over every VM", status.destination()));
  }
}

Account account_of(const Decision& whole, std::span<const Decision> rounds) {
  Account account;
  // A migration that commits in rounds is itself aborted at its end, however they fared.
  const bool over = whole.outcome.has_value();
  if (whole.outcome == Outcome::kCommit) add_commit(account, whole, /*heard=*/false);
  for (const Decision& round : rounds) {
    if (round.outcome == Outcome::kCommit) add_commit(account, round, &round != &rounds.back());
    account.last_round = round.record.status().id();
    account.undecided_round = !round.outcome;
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
