#include "agent/migrations/forgotten_migration.h"

#include <algorithm>

#include "agent/migrations/settlement.h"
#include "agent/vms/quarantine.h"
#include "migration/evidence/evidence.h"
#include "registry/records/account.h"

namespace caravan {
namespace {

std::string reason_for(const api::Migration& status) {
  std::string reason = "etcd has forgotten the migration";
  if (!is_final(status))
    reason += fmt::format(", and {} may have taken the VMs over", status.destination());
  if (status.quarantined_vms().empty())
    return status.state() == api::Migration::COMMITTED ? "" : reason;
  return reason + "; see `caravan vm list`, and then revive or discard the copies in quarantine";
}

}  // namespace

void ForgottenMigration::note_homecomings(const Host& host, const records::Migration& record) {
  for (const records::Vm& before : record.vms()) {
    const std::shared_ptr<Vm> vm = host.hypervisor.find(before.name());
    if (vm && raw(vm->metadata().id) == before.uid() &&
        vm->metadata().standing == Standing::kResident)
      stayed_.insert(before.name());
  }
}

api::Migration ForgottenMigration::report(const Host& host, const records::Migration& record,
                                          const HostRegistry::Located& located,
                                          api::Migration last) const {
  bool open = false;
  GroupEvidence all(last);
  for (const auto& vm : copies_left_by(host, last.id())) {
    Evidence& evidence = all[vm->name()];
    if (evidence.quarantined || evidence.resolved) continue;
    evidence.quarantined = is_quarantined(*vm);
    open |= !evidence.quarantined;  // Its round has yet to let go of it.
  }
  all.write_to(last);
  const bool settling = open;

  Account account;
  for (const records::Vm& before : record.vms()) {
    const auto now = std::ranges::find(located.vms, before.uid(), &records::Vm::uid);
    const bool later = now != located.vms.end() && now->epoch() > before.epoch();
    const bool stayed =
        stayed_.contains(before.name()) || (later && now->epoch() - before.epoch() >= kRevivalLeap);
    if (all[before.name()].committed || (!stayed && later && now->host() != host.name())) {
      account.confirmed.push_back(before.name());
    } else {
      open |= !stayed && !located.complete;
    }
  }
  account.state = open                                                 ? api::Migration::UNCONFIRMED
                  : std::ssize(account.confirmed) == record.vms_size() ? api::Migration::COMMITTED
                                                                       : api::Migration::ABORTED;
  account.apply_to(last);
  if (open && !settling) last.set_waits_for(api::Migration::REVIVAL);
  last.set_reason(reason_for(last));
  return last;
}

}  // namespace caravan
