#include "agent/migrations/recovered_status.h"

#include <algorithm>

#include "agent/vms/quarantine.h"
#include "migration/custody.h"
#include "migration/evidence/evidence.h"
#include "migration/report.h"

namespace caravan {
namespace {

bool among(const auto& names, const std::string& name) {
  return std::ranges::count(names, name) > 0;
}

// No word for these is in etcd yet, or the copies have yet to be told of it.
bool awaits_word(const Account& account, const api::Migration& status) {
  return std::ranges::any_of(status.quarantined_vms(), [&](const std::string& vm) {
    return among(account.unconfirmed, vm) || among(account.left_out, vm) ||
           (among(account.confirmed, vm) && !among(account.at_risk, vm));
  });
}

// A commit adds one to a VM's epoch, and to take it back adds another. A revival leaps far ahead.
bool is_revived_on(Host& host, const records::Vm& before) REQUIRES(host_lock) {
  const std::shared_ptr<Vm> vm = host.hypervisor.find(before.name());
  return vm && raw(vm->metadata().id) == before.uid() &&
         raw(vm->metadata().epoch) > before.epoch() + 2;
}

// It has ended before. Only the destination's word makes good a VM that was in quarantine. If that
// says that it lacks the VM, a copy that has gone unrevived has taken the VM with it.
void note_resolved_since_end(const MigrationEntry& entry, const Account& account,
                             GroupEvidence& now) {
  for (const auto& [vm, then] : GroupEvidence(*entry.ending)) {
    if (!then.committed) continue;
    const bool revived = among(entry.record.status().resolved_vms(), vm);
    const bool unmended = among(account.unconfirmed, vm) || (among(account.at_risk, vm) && revived);
    now[vm].resolved = then.resolved || (then.quarantined && !now[vm].quarantined && unmended);
  }
}

}  // namespace

void leave_unconfirmed(api::Migration& status) {
  GroupEvidence all(status);
  for (auto& [vm, evidence] : all) evidence.committed &= !evidence.quarantined;
  status.set_state(api::Migration::UNCONFIRMED);
  all.write_to(status);
  status.set_waits_for(api::Migration::REVIVAL);
  status.set_reason(
      fmt::format("{1} has not said whether it runs the VMs, so {0} keeps their copies in "
                  "quarantine until it does, or until you revive them",
                  status.source(), status.destination()));
}

Result<Departures> find_departures(Host& host, const MigrationEntry& entry, bool cancelled) {
  const Account& account = entry.account;
  Departures departures;
  if (account.state ? account.unconfirmed.empty() && !account.has_missing() : !cancelled)
    return departures;
  const api::Migration& status = entry.record.status();
  const std::string& expected = account.state ? status.destination() : status.source();
  const std::vector<records::Vm> group(entry.record.vms().begin(), entry.record.vms().end());
  ASSIGN_OR_RETURN(const std::vector<records::Vm> records, host.registry.locate(group));
  for (const records::Vm& before : entry.record.vms()) {
    const bool confirmed = among(account.confirmed, before.name());
    const bool open = account.state ? among(account.unconfirmed, before.name()) : !confirmed;
    const bool missing = confirmed && among(account.at_risk, before.name());
    const auto now = std::ranges::find(records, before.uid(), &records::Vm::uid);
    if ((!open && !missing) || (now != records.end() && now->host() == expected)) continue;
    if (now == records.end()) {
      if (open) departures.deleted.push_back(before.name());
    } else if (account.state && now->epoch() > before.epoch() + 2) {
      departures.revived.push_back(before.name());
    }
  }
  return departures;
}

// No word is awaited for a VM that an operator has dealt with.
void Departures::apply_to(Account& account, api::Migration& status) const {
  if (deleted.empty()) return;
  for (const std::string& vm : deleted) std::erase(account.unconfirmed, vm);
  const bool all = account.state
                       ? account.unconfirmed.empty()
                       : std::ssize(deleted) + std::ssize(account.confirmed) == status.vms_size();
  if (!all) return;
  account.state = api::Migration::ABORTED;
  status.set_reason(fmt::format("VM {} was deleted before {} had said that it runs it",
                                deleted.front(), status.destination()));
}

Recovered recover_status(Host& host, const records::Migration& record,
                         const Settlement<protocol::SourceProtocol>& settlement,
                         const std::optional<api::Migration>& unheard_end,
                         const Result<MigrationEntry>& entry, const Departures& departures) {
  using namespace protocol::source_commit;
  const State& commit = settlement.rules().state().commit;
  // Only the agent that drove it knew its figures, which an end on record has kept.
  api::Migration status =
      unheard_end.value_or(entry.ok() && entry->ending ? *entry->ending : record.status());
  std::optional<bool> owes_word;
  GroupEvidence all(status);
  for (auto& [vm, evidence] : all) evidence = {};
  status.set_in_doubt(protocol::is<Deciding>(commit));
  status.set_reason(reason_of_commit(settlement.rules()).value_or(""));
  status.set_state(protocol::is<Unconfirmed, Settling>(commit)   ? api::Migration::UNCONFIRMED
                   : settlement.holds_copies() && at_end(commit) ? api::Migration::RELEASING
                                                                 : api::Migration::COMMITTING);
  const std::vector<std::shared_ptr<Vm>> copies = copies_left_by(host, status.id());
  for (const auto& vm : copies)
    all[vm->name()].quarantined = holding_of(*vm) == protocol::Holding::kQuarantined;
  all.write_to(status);
  if (!settlement.holds_copies() && entry.ok()) {
    Account account = entry->account;
    owes_word = account.awaits_source;
    // A word that came over the link may be missing from etcd.
    if (unheard_end) {
      for (const std::string& vm : unheard_end->committed_vms()) {
        if (std::erase(account.unconfirmed, vm) > 0) account.confirmed.push_back(vm);
      }
    }
    if (account.state && !at_end(commit))
      status.set_reason(settlement.rules().state().facts.trouble->reason);
    if (entry->ending) {
      if (account.state == api::Migration::REFUSED) status.set_reason(entry->ending->reason());
      note_resolved_since_end(*entry, account, all);
    } else {
      for (const std::string& vm : entry->record.status().resolved_vms())
        all[vm].resolved = !entry->open;
      for (const std::string& vm : departures.revived) all[vm].resolved = true;
      departures.apply_to(account, status);
    }
    // A word that comes after a revival moves nothing, so this host still runs the VM.
    for (const records::Vm& vm : record.vms())
      all[vm.name()].resolved |= among(account.confirmed, vm.name()) && is_revived_on(host, vm);
    all.write_to(status);
    account.apply_to(status);
    std::vector<std::string> lost = account.at_risk;
    std::erase_if(lost, [&](const std::string& vm)
                            REQUIRES(host_lock) { return host.hypervisor.find(vm) != nullptr; });
    if (account.keeper == status.destination() && !lost.empty())
      status.mutable_reason()->append(account.warning(lost));
    // One of its rounds may yet put a copy in quarantine.
    if (is_final(status) && !account.at_risk.empty() &&
        std::ssize(copies) > status.quarantined_vms_size())
      status.set_state(api::Migration::UNCONFIRMED);
    if (!entry->ending && awaits_word(account, status) &&
        std::ssize(copies) == status.quarantined_vms_size())
      leave_unconfirmed(status);
  }
  GroupEvidence(status).write_to(status);
  return {status, owes_word};
}

}  // namespace caravan
