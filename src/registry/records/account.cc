#include "registry/records/account.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <string_view>

#include "base/ids.h"
#include "migration/evidence/evidence.h"

namespace caravan {
namespace {

bool among(const auto& names, const std::string& name) {
  return std::ranges::count(names, name) > 0;
}

void remove(auto& names, const std::string& name) {
  names.erase(std::remove(names.begin(), names.end(), name), names.end());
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
  // These two usually name the whole group, which may be thousands.
  const std::set<std::string_view> alive(destinations.alive().begin(), destinations.alive().end());
  std::set<std::string_view> listed;
  if (commit.arrivals) listed.insert(commit.arrivals->vms().begin(), commit.arrivals->vms().end());
  for (const records::Vm& vm : commit.record.vms()) {
    const std::string& name = vm.name();
    const bool unlisted = commit.arrivals && !listed.contains(name);
    if (unlisted || among(destinations.refused(), name) || among(commit.reclaimed, name)) {
      account.left_out.push_back(name);
      account.awaits_source |= unlisted && !commit.words.contains(status.source());
      if (!among(sources.alive(), name)) account.at_risk.push_back(name);
    } else if (heard || alive.contains(name)) {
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

bool Account::has_missing() const {
  return std::ranges::any_of(at_risk, [&](const std::string& vm) { return among(confirmed, vm); });
}

std::string Account::warning(const std::vector<std::string>& vms) const {
  return fmt::format(
      "; {0} may have the only copies of {1}, so see `caravan host show {0}` before you switch it "
      "off",
      keeper, fmt::join(vms, ", "));
}

void Account::apply_to(api::Migration& status) const {
  GroupEvidence all(status);
  for (auto& [vm, evidence] : all) evidence.committed = state == api::Migration::COMMITTED;
  for (const std::string& vm : confirmed) all[vm].committed = true;
  if (!state) return all.write_to(status);
  for (const std::string& vm : at_risk) all[vm].lacking |= among(confirmed, vm);
  const auto is_resolved = [&](const std::string& vm) { return all[vm].resolved; };
  const bool decided = !unconfirmed.empty() && std::ranges::all_of(unconfirmed, is_resolved);
  status.set_state(decided ? api::Migration::ABORTED : *state);
  all.write_to(status);
  status.set_in_doubt(false);
  status.clear_waits_for();
  if (status.state() == api::Migration::COMMITTED) {
    status.clear_reason();
    // No VM has leave until every page of it has passed the audit.
    status.set_pages_verified(status.unshared_bytes() / kPageBytes);
    vouch_for_figure(status, "pages_verified");
  }
  if (!status.reason().empty()) return;
  if (status.state() == api::Migration::UNCONFIRMED) {
    status.set_reason(fmt::format("{} has not said that it runs the VMs", status.destination()));
  } else if (status.state() == api::Migration::ABORTED) {
    status.set_reason(
        unconfirmed.empty()
            ? fmt::format("{} did not take over every VM", status.destination())
            : fmt::format("an operator decided before {} had said whether it runs the VMs",
                          status.destination()));
  }
}

// The counts of frames, pages and faults that scripts read stay, as the least that there were.
void disown_figures(api::Migration& status) {
  status.clear_unknown_figures();
  for (const char* const field :
       {"seconds", "footprint_bytes", "linked_bytes", "destination_free_bytes",
        "growth_bytes_per_s", "wire_bytes", "reverse_wire_bytes", "round_trip_ms", "pages_dirtied",
        "shared_fault_requests", "checkpoints", "pages_verified", "stall_ms", "fault_ms", "recalls",
        "link_busy_seconds", "destination_busy_seconds"})
    status.add_unknown_figures(field);
}

void vouch_for_figure(api::Migration& status, const std::string& field) {
  remove(*status.mutable_unknown_figures(), field);
}

void withhold_missing(api::Migration& status) { GroupEvidence(status).write_to(status); }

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
