#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/status.h"
#include "proto/records.pb.h"
#include "registry/records/entries.h"
#include "registry/store/store.h"

namespace caravan {

struct MigrationFilter {
  std::string host;       // At either end, and not yet past that host's history. Empty is any.
  size_t limit = 0;       // The newest so many. 0 is all.
  bool all_open = false;  // Beyond the limit, too.
};

// The fleet's durable truth: hosts, template names, who owns each VM, and how migrations ended.
//
// It believes its caller. Commands use it directly, and hosts through host_registry.h.
//
// Thread-safe. Calls block, for a few seconds at most. After UNAVAILABLE a write may or may not
// have happened; every write is safe to repeat with the same arguments. Reads see every write that
// came before them, except that `host` and the lists of the whole fleet can be as stale as etcd is.
class Registry {
 public:
  explicit Registry(std::shared_ptr<Store> store) : store_(std::move(store)) {}

  // Hosts.

  // Takes the next incarnation of the host's name. ALREADY_EXISTS while an agent at another address
  // is alive under it.
  Result<Incarnation> register_host(records::Host host);
  // Records that `keeper` hears the agent at `address`. ABORTED if that has been replaced or
  // deleted.
  Status keep_alive(const Incarnation& self, const std::string& address = "",
                    const std::string& keeper = "");
  Status sign_off(const Incarnation& self);
  Status publish_roster(const Incarnation& self, records::Roster roster);
  // By host, for those of them whose present agent has published one.
  Result<std::map<std::string, records::Roster>> rosters(const std::set<std::string>& hosts);
  Result<HostEntry> host(const std::string& name);
  Result<std::vector<HostEntry>> hosts();
  Result<bool> is_alive(const std::string& host);  // Never stale.
  // A host that is cordoned already stays in the name of whoever did that, unless there is a new
  // reason or that cordon `yields`.
  Status cordon(const std::string& host, const std::string& by, const std::string& reason = "",
                bool (*yields)(const std::string& cordon) = nullptr);
  Status uncordon(const std::string& host);

  // Ports.

  Result<records::Ports> ports(const std::string& ip);
  // Replaces all that the host holds of that address.
  Status hold_ports(const Incarnation& self, const std::string& ip, const records::Ports& own);

  // Templates. template_tag.h says what a name means. Whatever needs the meaning fails with
  // FAILED_PRECONDITION while the name is conflicted, or a recovery may yet change the answer.

  // Adds a copy that an operator has asked for. ALREADY_EXISTS if the name stands for other bytes.
  Status hold_template(const Incarnation& self, const records::Template& record);
  // Records all that the host has under a name, which may be nothing. No copy is refused.
  Result<TemplateVerdict> report_template(const Incarnation& self, const records::Holding& report);
  // Gives the name to the copies whose digest begins so.
  Result<records::Template> pick_template(const std::string& name, const std::string& digest);
  Status drop_template(const Incarnation& self, const std::string& name);  // Each of its copies.
  // FAILED_PRECONDITION unless another host has the same bytes, and is alive, at the moment of the
  // write. So of two last holders that ask at once, one is refused. A record proves no copy, so
  // that host must also have just said that its file is sound, which `vouches` asks it.
  Status drop_template_unless_last(const Incarnation& self, const records::Template& record,
                                   const Vouches& vouches);
  Result<records::Template> find_template(const std::string& name,
                                          TemplateUse use = TemplateUse::kCopy);
  Result<TemplateCopies> copies_of_template(const std::string& name);
  Result<std::vector<std::string>> conflicted_templates();  // Some may have no copies left.
  Result<std::vector<std::string>> template_names();
  Result<std::vector<HostEntry>> holders_of(const std::string& name);  // Those that are alive.
  Result<std::vector<std::string>> templates_held_by(const std::string& host);

  // VMs. Reads give the true owner, even between a commit and the update of the VM's own key.

  static constexpr size_t kMaxGroup = caravan::kMaxGroup;
  // All or none, for up to kMaxGroup. ALREADY_EXISTS if a name is taken by another uid, and
  // FAILED_PRECONDITION while any host is awaited.
  Status add_vms(const Incarnation& self, std::span<const records::Vm> vms);
  // Fails as `add_vms` would just now, if one of their names is taken.
  Status check_names_free(std::span<const records::Vm> vms);
  // Removes each only if its uid, epoch and host are still these.
  Status remove_vms(std::span<const records::Vm> vms);
  // The same, and leaves a tombstone for the owner, which is all that it ends a guest on. It holds
  // for that uid up to that epoch, and so is true however late it is read.
  Status tombstone_vms(std::span<const records::Vm> vms);
  // The same, for all or none of up to kMaxGroup, and for one who has asked `hosts` after `since`
  // whether the VMs are moving. False if one of those has opened a migration meanwhile, or a VM has
  // moved, or a proviso fails, so that it must look again.
  Result<bool> tombstone_unless_moving(std::span<const records::Vm> vms,
                                       const std::vector<std::string>& hosts, Revision since,
                                       std::vector<Condition> provisos = {});
  Result<std::vector<VmId>> tombstones_of(const std::string& host);
  // The same, as the VMs that they name.
  Result<std::vector<records::Vm>> tombstoned_on(const std::string& host);
  // Lets `host` make that revival while `order` is carried out, and for a minute at most.
  Status permit_revival(const std::string& host, const std::string& name, VmId uid, Epoch seen,
                        const std::function<Status()>& order);
  // Records a copy that an operator revives, unless the VM's record has left the epoch at which
  // they saw it. That is 0 if there was none. So of two revivals, only one succeeds. It also
  // fails if the VM's owner is alive, and has given its word for it in the copy's `round`.
  Status revive_vm(const Incarnation& self, const records::Vm& vm, Epoch seen,
                   const std::string& round = "");
  Result<std::optional<records::Vm>> record_of(const std::string& name);
  // NOT_FOUND only if no host that is awaited may have one of that name.
  Result<records::Vm> vm(const std::string& name);
  // The records of those that have one, with the same name and uid.
  Result<std::vector<records::Vm>> locate(std::span<const records::Vm> vms);
  Result<std::vector<records::Vm>> vms();
  Result<std::vector<records::Vm>> vms_on(const std::string& host);

  // Migrations.

  // FAILED_PRECONDITION unless the source owns every VM, with that uid and epoch. A round can be
  // opened only while its migration has no outcome, and a migration only while its `provisos` hold.
  // A drain with nothing to move passes the same checks, but only takes its id.
  Status open_migration(const Incarnation& source, const records::Migration& record,
                        const Provisos& provisos = {});
  // Makes a small write, since an etcd that has reached its quota still answers reads. NOT_FOUND if
  // the migration has no record.
  Status probe(const Incarnation& self, const std::string& id);
  // The same, before the source gives leave, and so that its next agent knows that it may have.
  Status record_leave(const Incarnation& self, const records::Migration& move, uint32_t attempt);
  // What stands after a proposal. There is neither if the proposal was not allowed.
  struct AfterProposal {
    std::optional<Outcome> outcome;
    bool retracted = false;  // The leave of that attempt.
  };
  // The commit point. Each is one write, which is made unless there is an outcome already. Only the
  // latest agent of an open migration's end can commit, and only if the attempt has not been
  // retracted; only that of its source can retract. DATA_LOSS if the migration has no record.
  Result<AfterProposal> commit(const Incarnation& self, const records::Migration& move,
                               uint32_t attempt);
  Result<AfterProposal> retract(const Incarnation& self, const records::Migration& move,
                                uint32_t attempt);
  Result<AfterProposal> abort(const Incarnation& self, const std::string& id);
  // A destination's proposal, which is one to abort if it is not allowed.
  Result<Outcome> decide(const Incarnation& self, const std::string& id, Outcome proposal);
  // After a commit: points each VM's own key at the destination, with the next epoch. Either side
  // may call it, any number of times; a VM that has since moved on or been deleted is left alone.
  Status transfer_ownership(const records::Migration& record);
  // After a commit: transfers ownership, and records which VMs the destination takes over. That is
  // written once, and the list that stands is returned. No other may run there beyond its loan.
  // Once a list has been withdrawn, only a caller who has seen that can write the next.
  Result<Decision> list_arrivals(const Incarnation& self, const records::Migration& move,
                                 std::span<const std::string> arrivals,
                                 bool after_withdrawal = false);
  // For a destination that has taken over none of the `arrivals` that it listed: erases that list.
  // It has one try, so whatever list this returns, or is written later, stands for good.
  Result<Decision> withdraw_arrivals(const Incarnation& self, const records::Migration& move,
                                     std::span<const std::string> arrivals);
  // For a source: uses up that try, so that whatever list this returns stands for good.
  Result<Decision> seal_arrivals(const Incarnation& self, const records::Migration& move);
  // How far it has come. Only this and the three above say which VMs are gone.
  Result<Decision> decision(const Incarnation& self, const records::Migration& move);
  // Makes the source the owner again, and returns the new records of those that still exist. Name
  // only VMs that the list leaves out, or that the destination has refused. Those that it has
  // refused only over the link are also `reclaimed`.
  Result<std::vector<records::Vm>> take_back(const Incarnation& self,
                                             const records::Migration& move,
                                             std::span<const std::string> names,
                                             std::span<const std::string> reclaimed = {});
  // A host's first word stands.
  Status give_word(const Incarnation& self, const std::string& id, const records::Word& word);
  // Stores the final status, and writes `abort` first if nothing was decided. A committed migration
  // has its ownership transferred before it closes. The source's account is the fuller one, so only
  // it may `overwrite` the status of a migration that is already closed. One that was never opened,
  // such as a refusal, is recorded too.
  Status close_migration(const api::Migration& status, bool overwrite);
  // Keeps a final status that the source cannot close the migration with yet.
  Status record_ending(const Incarnation& source, const api::Migration& status);
  // For whoever passes on a source's word that a migration was aborted or refused. If etcd cannot
  // tell that yet, this keeps it, in case the source never gets to. It decides nothing.
  Status keep_reported_end(const api::Migration& status);
  // Replaces the list of the copies that an open migration has left on its destination.
  Status record_kept(const Incarnation& destination, const std::string& id,
                     const std::vector<std::string>& vms);
  Result<MigrationEntry> migration(const std::string& id);
  // The ids that begin so, without those of rounds.
  Result<std::vector<std::string>> migration_ids(const std::string& prefix);
  // Oldest first, without their rounds. It reads the records of only those that it gives.
  Result<std::vector<MigrationEntry>> migrations(const MigrationFilter& filter = {});
  // The open migrations that have `host` at either end.
  Result<std::vector<MigrationEntry>> open_migrations_of(const std::string& host);
  Result<std::vector<std::string>> open_ids_of(const std::string& host);  // Without reading them.
  // Gives up this host's claim on the migrations that were closed before then, except for those
  // that it is still `attending`. A migration is forgotten once both of its hosts have done so.
  Status expire_migrations(const Incarnation& self, int64_t ended_before_unix_ms,
                           const std::function<bool(const std::string& id)>& attending);

 private:
  std::shared_ptr<Store> store_;
};

}  // namespace caravan
