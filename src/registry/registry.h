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
#include "base/outcome.h"
#include "base/port_blocks.h"
#include "base/status.h"
#include "proto/records.pb.h"
#include "registry/account.h"
#include "registry/store.h"

namespace caravan {

class Keyring;

struct HostEntry {
  records::Host record;
  bool alive = false;  // A sign of life. It never decides who owns anything.
  bool cordoned = false;
  std::string cordoned_by;
  std::string cordon_reason;
  api::Host figures;  // As its agent last published them.
};

// What operators have left in the registry for an agent to find.
struct Notices {
  bool cordoned = false;
  // PEM text, or empty. Whoever can write to etcd may have forged it.
  std::string renewal;
  std::string revocations;
};

// An agent's standing in the registry. Its writes fail with ABORTED once a later one has its name.
struct Incarnation {
  std::string host;
  uint64_t number = 0;
};

inline bool is_final(api::Migration::State state) {
  return state == api::Migration::COMMITTED || state == api::Migration::ABORTED ||
         state == api::Migration::REFUSED || state == api::Migration::FITS;
}
inline bool is_final(const api::Migration& status) { return is_final(status.state()); }

struct MigrationEntry : Decision {
  bool open = false;  // Not closed yet: `record.status` is not final.
  // With its rounds. Once it is closed, that is only the state and the VMs that were confirmed.
  Account account;
  // The source's final status, while copies in quarantine keep the record open.
  // Or the one that a command has heard, of a migration that the source could not close.
  std::optional<api::Migration> ending;
  // If the destination has put copies in quarantine, the only ones that it may still have.
  std::optional<std::vector<std::string>> kept;
  // Looked up only while the record may be open for its source's sake.
  bool source_deleted = false;

  // Nobody waits for a source that has been deleted. So it has ended, whoever closes its record, as
  // soon as the destination has had its say and keeps no copy.
  bool is_over_without_source() const;
  // Its final status if the source says no more. No copy is left in quarantine there.
  api::Migration end_without_source() const;
};

// What some keys must hold, by their names for keys::proviso. An empty value means no key.
using Provisos = std::map<std::string, std::string>;

// A host has no copy of a VM that was there in that epoch.
struct Denial {
  records::Vm vm;
  // The host that says that it has sent the VM here. It is empty if the VM's record says so.
  std::string sender;
  std::optional<records::Vm> moved_to;
};

struct MigrationFilter {
  std::string host;       // At either end, and not yet past that host's history. Empty is any.
  size_t limit = 0;       // The newest so many. 0 is all.
  bool all_open = false;  // Beyond the limit, too.
};

// The fleet's durable truth: hosts, template names, who owns each VM, and how migrations ended.
//
// Thread-safe. Calls block, for a few seconds at most. After UNAVAILABLE a write may or may not
// have happened; every write is safe to repeat with the same arguments. Reads see every write that
// came before them, except that `host` and the lists of the whole fleet can be as stale as etcd is.
class Registry {
 public:
  // With a keyring, it signs the orders that end VMs and checks them, as signatures.h explains.
  explicit Registry(std::shared_ptr<Store> store, std::shared_ptr<Keyring> security = nullptr);

  // Hosts.

  // Takes the next incarnation of the host's name. ALREADY_EXISTS while an agent at another address
  // is alive under it.
  Result<Incarnation> register_host(records::Host host);
  // An agent of an earlier release did not sign its record.
  enum class Records { kAny, kSigned };
  // The host's last agent, for its next. A record that is not believed counts as damaged.
  Result<HostEntry> predecessor(const std::string& name, Records believed);
  // The agent calls this every kAliveInterval. ABORTED tells it that it has been replaced or
  // deleted. It takes the name back only if the host's record is still its own, and nobody entitled
  // to has signed a takeover.
  static constexpr Duration kAliveInterval = 1500ms;
  Status keep_alive(const Incarnation& self);
  Status defend_name(const Incarnation& self);  // The same, without trusting to its lease.
  Status sign_off(const Incarnation& self);
  Status publish_figures(const Incarnation& self, const api::Host& figures);
  Status publish_roster(const Incarnation& self, records::Roster roster);
  // By host, for those whose present agent has published one.
  Result<std::map<std::string, records::Roster>> rosters();
  Result<HostEntry> host(const std::string& name);
  Result<std::vector<HostEntry>> hosts();
  Result<bool> is_alive(const std::string& host);  // Never stale.
  // A host that is cordoned already stays in the name of whoever did that, unless there is a new
  // reason.
  Status cordon(const std::string& host, const std::string& by, const std::string& reason = "");
  Status uncordon(const std::string& host);
  Result<Notices> notices_for(const std::string& host);
  // Takes the next incarnation of a host that shows no sign of life, so that an agent which is only
  // cut off can write no more. FAILED_PRECONDITION if the host is alive.
  Result<Incarnation> seize_host(const std::string& host);
  // Forgets a host that was seized. FAILED_PRECONDITION if it owns a VM or holds a template. Its
  // incarnation, its tombstones and its claims stay, since it needs them if it ever returns.
  Status remove_host(const Incarnation& seized);

  // Ports.

  // Replaces the blocks of `ip` that `self` holds. `choose` is asked again if another agent gets in
  // first. Those that an earlier agent of the host held stay taken for `cooldown` from this agent's
  // first call.
  Status hold_ports(const Incarnation& self, const std::string& ip, Duration cooldown,
                    const PortBlocks::Choice& choose);

  // Templates. A name means one thing for as long as any host holds it.

  // ALREADY_EXISTS if the name stands for other bytes. The `mark` tells this write from others.
  Status hold_template(const Incarnation& self, const records::Template& record, uint64_t mark = 0);
  // That of the host's record. It is 0 if there is no record, or that has no mark.
  Result<uint64_t> template_mark(const std::string& host, const std::string& name);
  Status drop_template(const Incarnation& self, const std::string& name);
  // FAILED_PRECONDITION unless another host has the same bytes, and is alive, at the moment of the
  // write. So of two last holders that ask at once, one is refused. A record proves no copy, so
  // that host must also have just said that its file is sound, which `vouches` asks it.
  using Vouches = std::function<bool(const std::string& host, const records::Template&)>;
  Status drop_template_unless_last(const Incarnation& self, const records::Template& record,
                                   const Vouches& vouches);
  Result<records::Template> find_template(const std::string& name);
  // By holder, whether that is alive or not.
  Result<std::map<std::string, records::Template>> template_records(const std::string& name);
  Result<std::vector<std::string>> template_names();
  // Those that are alive.
  Result<std::vector<HostEntry>> holders_of(const std::string& name);
  Result<std::vector<std::string>> templates_held_by(const std::string& host);

  // VMs. Reads give the true owner, even between a commit and the update of the VM's own key.

  static constexpr size_t kMaxGroup = 1000;
  // All or none, for up to kMaxGroup. ALREADY_EXISTS if a name is taken by another uid.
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
  // moved, so that it must look again. The same write leaves tombstones `elsewhere`, for copies
  // that etcd has forgotten.
  Result<bool> tombstone_unless_moving(std::span<const records::Vm> vms,
                                       const std::vector<std::string>& hosts, Revision since,
                                       std::span<const records::Vm> elsewhere = {});
  // Forgeries among them.
  Result<std::vector<VmId>> tombstones_of(const std::string& host);
  // The same, as the VMs that they name.
  Result<std::vector<records::Vm>> tombstoned_on(const std::string& host);
  // Those of `vms` for which `host` has a tombstone that is duly signed. Without a signature, one
  // counts only if `unsigned_too` says so of that VM, and the VM's record has gone. Each is given
  // the epoch of its tombstone, which may be a later one.
  Result<std::vector<records::Vm>> deleted_on(
      const std::string& host, std::span<const records::Vm> vms,
      const std::function<bool(const records::Vm&)>& unsigned_too = nullptr);
  // By uid: when a host last found no tombstone for each of its copies, in unix_ms.
  using Looks = std::map<uint64_t, int64_t>;
  // Those of `vms` that have no record, and a tombstone for any epoch whose term had not ended at
  // the last look. That is too little to end a copy, and too much to run it.
  Result<std::vector<records::Vm>> perhaps_deleted_on(const std::string& host,
                                                      std::span<const records::Vm> vms,
                                                      const Looks& looks);
  // Puts the host's own signature on the bequests of `vms` whose terms have ended since the last
  // look.
  Status renew_bequests(const std::string& host, std::span<const records::Vm> vms,
                        const Looks& looks);
  // Likewise on the marks of revivals that have passed over `vms`.
  Status renew_marks(const std::string& host, std::span<const records::Vm> vms, const Looks& looks);
  // Signs anew the valid tombstones of these operators, before they are revoked. Gives their VMs.
  Result<std::vector<records::Vm>> countersign_tombstones(const std::set<std::string>& operators);
  // A machine that takes over a name cannot tell whether the tombstones that it finds have been
  // obeyed, since the machine before it may return. This notes them, for all of its agents.
  Status inherit_tombstones(const std::string& host);
  Result<std::set<VmId>> inherited_tombstones(const std::string& host);
  Status clear_tombstones(const std::string& host, std::span<const VmId> ids);
  // Records VMs that run on `self`, after etcd has lost data. It passes over one that has a
  // tombstone, or whose name stands for another VM on another host, or for itself at a later epoch.
  Status reinstate_vms(const Incarnation& self, std::span<const records::Vm> vms);
  // Those of the VMs that run on `host` which a signed revival has taken away from it, and for the
  // others any record, signed by nobody, that has given them to another host since they came.
  Result<std::vector<records::Vm>> superseded_vms(const std::string& host,
                                                  std::span<const records::Vm> vms);
  // Records a copy that an operator revives, unless the VM's record has left the epoch at which
  // they saw it. That is 0 if there was none. So of two revivals, only one succeeds. It also
  // fails if the VM's owner is alive, and has given its word for it in the copy's `round`.
  Status revive_vm(const Incarnation& self, const records::Vm& vm, Epoch seen,
                   const std::string& round = "");
  // Replaces the list of the VMs that are recorded on `self`, or have moved there since, and of
  // which it has no copy. No copy can come to it later in the same epoch, so that stays true while
  // the host is away. But a sender may lie, so a denial that rests on its word holds only for
  // whoever has that word too.
  Status record_lacking(const Incarnation& self, std::span<const Denial> denials);
  // What `host` would have to deny, of the VMs that have moved to it by the lists of the `sources`.
  Result<std::vector<Denial>> passed_on_to(const std::string& host,
                                           const std::set<std::string>& sources);
  // Those of the `possible` ones that are on their host's list.
  Result<std::vector<Denial>> lacking_among(const std::string& host,
                                            const std::vector<Denial>& possible);
  Result<records::Vm> vm(const std::string& name);
  Result<std::vector<records::Vm>> vms();
  Result<std::vector<records::Vm>> vms_on(const std::string& host);

  // Migrations.

  // FAILED_PRECONDITION unless the source owns every VM, with that uid and epoch. A round can be
  // opened only while its migration has no outcome, and a migration only while its `provisos` hold.
  Status open_migration(const Incarnation& source, const records::Migration& record,
                        const Provisos& provisos = {});
  // Makes a small write, since an etcd that has reached its quota still answers reads. NOT_FOUND if
  // the migration has no record.
  Status probe(const Incarnation& self, const std::string& id);
  // The same, before the source gives leave, and so that its next agent knows that it may have.
  Status record_leave(const Incarnation& self, const records::Migration& move, uint32_t attempt);
  // The commit point. Writes `proposal` unless an outcome is already there, and returns the outcome
  // that stands. This, and never a read, is how doubt is settled. A migration with no record can
  // only abort, and `self` can commit only while it is the destination's latest incarnation: a
  // commit that is not allowed, or whose `attempt` has been retracted, is taken as a proposal to
  // abort.
  Result<Outcome> decide(const Incarnation& self, const std::string& id, Outcome proposal);
  // The same for a host that holds guests of the migration, and so knows that it had a record.
  // DATA_LOSS if there is none: a commit may have been lost with it. If this call writes `abort`,
  // any `signature` goes with that.
  Result<Outcome> settle_doubt(const Incarnation& self, const std::string& id, Outcome proposal,
                               const std::string& signature = "", uint32_t attempt = 0);
  // As `settle_doubt`, for a whole group that may be tried again. In place of `abort` the source
  // retracts the leave of this attempt. The answer is empty if that stands, and no outcome does.
  Result<std::optional<Outcome>> settle_attempt(const Incarnation& self,
                                                const records::Migration& move, Outcome proposal,
                                                const std::string& signature, uint32_t attempt);
  // Whether the source has signed the migration's `abort`, or the retraction of this attempt, and
  // so has all of its VMs.
  Result<bool> is_abort_signed(const records::Migration& move, uint32_t attempt = 0);
  // As `settle_doubt`, for a source that has given leave and then lost some of the VMs: it proposes
  // `commit`.
  Result<Outcome> concede(const Incarnation& self, const std::string& id, uint32_t attempt = 0);
  // After a commit: points each VM's own key at the destination, with the next epoch. Either side
  // may call it, any number of times; a VM that has since moved on or been deleted is left alone.
  Status transfer_ownership(const records::Migration& record);
  // After a commit: transfers ownership, and records which VMs the destination takes over. That is
  // written once, and the list that stands is returned. No other may run there beyond its loan.
  Result<Decision> list_arrivals(const Incarnation& self, const records::Migration& move,
                                 std::span<const std::string> arrivals);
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
  // Signs that this host has revived the copy that a migration left it, so that the other host may
  // end its own. The second gives those of `vms` of which `host` has done so.
  Status attest_revival(const std::string& id, const records::Vm& vm);
  Result<std::vector<records::Vm>> revived_on(const std::string& host, const std::string& id,
                                              std::vector<records::Vm> vms);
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
  class Leases;

  std::shared_ptr<Store> store_;
  std::shared_ptr<Keyring> security_;
  std::shared_ptr<Leases> leases_;
};

}  // namespace caravan
