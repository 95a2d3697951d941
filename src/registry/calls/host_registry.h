#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/mutex.h"
#include "base/port_blocks.h"
#include "base/status.h"
#include "proto/calls.pb.h"
#include "registry/records/entries.h"
#include "registry/recovery/membership.h"

namespace caravan {

// All that one agent can ask of the registry, in its host's name. Unless it says more, a method is
// one round trip, and does what its namesake in registry.h does.
//
// Thread-safe. Calls block, for a few seconds at most. After UNAVAILABLE a call may have taken
// effect, or may yet. Each is safe to repeat, and one that comes late undoes nothing that its
// caller has done since.
class HostRegistry {
 public:
  using Channel = Membership::Channel;

  HostRegistry(std::string host, Channel channel)
      : host_(std::move(host)), membership_(std::move(channel)) {}

  Membership& membership() { return membership_; }

  // The host. What follows `register_host` is done as that incarnation.

  Result<Incarnation> register_host(const records::Host& record);
  Result<calls::Synced> sync(const calls::Sync& request = {});  // See sync.h.
  Status sign_off();
  Status publish_roster(const records::Roster& roster);
  // Without figures or who has cordoned it, and another host's without its badge.
  Result<HostEntry> host(const std::string& name);
  Result<std::vector<HostEntry>> site();  // See `roomiest_neighbours`. They have figures.
  Result<bool> is_alive(const std::string& host);
  Status cordon(const std::string& by);
  Status record_events(std::span<const api::Event> events);
  Status expire_events();
  // Replaces the blocks of `ip` that this agent holds. `choose` is asked again if another agent
  // gets in first. Those that an earlier agent of the host held stay taken for `cooldown` from this
  // agent's first call, and so do those `remembered` ones that the registry has lost, until their
  // own end. It takes two round trips.
  Status hold_ports(const std::string& ip, Duration cooldown, const PortBlocks::Choice& choose,
                    const records::Ports& remembered = {});

  // Templates.

  Status hold_template(const records::Template& record);
  Result<TemplateVerdict> report_template(const records::Holding& holding);
  Status drop_template_unless_last(const records::Template& record, const Vouches& vouches);
  Result<records::Template> find_template(const std::string& name, TemplateUse use);
  Result<std::vector<HostEntry>> holders_of(const std::string& name);
  Result<std::vector<std::string>> own_templates();

  // VMs. A host learns nothing of another's VM unless it knows its uid.

  using Vms = std::span<const records::Vm>;
  Status add_vms(Vms vms);
  Status check_names_free(Vms vms);
  Status remove_vms(Vms vms);
  Status tombstone_vms(Vms vms);
  Result<bool> tombstone_unless_moved(Vms vms);  // All or none, of up to kMaxGroup.
  Result<std::vector<records::Vm>> own_vms();
  // Those of them that some rule selects, for as long as kEditionProviso has that value.
  struct Bound {
    std::string edition;
    std::vector<std::string> vms;
  };
  Result<Bound> bound_vms();
  Result<std::vector<records::Vm>> locate(Vms vms);
  struct Located {
    std::vector<records::Vm> vms;
    // No host is awaited, and the one that the first VM names has reported or been deleted.
    bool complete = false;
    std::vector<std::string> doubted;  // Their hosts may lack them, in spite of their records.
  };
  Result<Located> locate_after_loss(Vms vms);
  Result<std::vector<std::string>> prevailing(Vms peers_copies);  // See inventory.h.
  Result<std::vector<records::Vm>> tombstones();
  // PERMISSION_DENIED without an operator's permit.
  Status revive_vm(const records::Vm& vm, Epoch seen, const std::string& round);
  Result<std::vector<records::Vm>> spend_saves(Vms vms);  // See records/saves.h. Up to kMaxGroup.

  // Migrations and rounds that have this host at one end. A step fails with DATA_LOSS if etcd has
  // no record of it: a commit may have been lost with that.

  using Names = std::span<const std::string>;
  Status open_migration(const records::Migration& record, const Provisos& provisos = {});
  Status probe(const std::string& id);
  Status record_leave(const std::string& id, uint32_t attempt);
  // The commit point, which gives the outcome that stands. This, and never a read, is how doubt is
  // settled. A commit that cannot be made, because this agent has been replaced or its `attempt`
  // retracted, is followed by a proposal to abort.
  Result<Outcome> settle_doubt(const std::string& id, Outcome proposal, uint32_t attempt = 0);
  // The same, for a whole group that may be tried again. In place of `abort` the source retracts
  // the leave of this attempt. The answer is empty if that stands, and no outcome does.
  Result<std::optional<Outcome>> settle_attempt(const std::string& id, Outcome proposal,
                                                uint32_t attempt);
  // For a source that has given leave and then lost some of the VMs: it proposes `commit`.
  Result<Outcome> concede(const std::string& id, uint32_t attempt = 0);
  Result<Decision> list_arrivals(const std::string& id, Names arrivals);
  Result<Decision> withdraw_arrivals(const std::string& id, Names arrivals);
  Result<Decision> seal_arrivals(const std::string& id);
  Result<Decision> decision(const std::string& id);
  Result<std::vector<records::Vm>> take_back(const std::string& id, Names names, Names reclaimed);
  Status give_word(const std::string& id, Names alive, Names refused);
  Status record_kept(const std::string& id, Names vms);
  Status record_ending(const api::Migration& status);
  Status close_migration(const api::Migration& status, bool overwrite);
  Result<MigrationEntry> migration(const std::string& id);
  Result<std::vector<std::string>> open_ids();
  // It passes over those that are `attended`, and their rounds.
  Status expire_migrations(int64_t ended_before_unix_ms, Names attended);

 private:
  // Sends it again for as long as it is overtaken.
  Result<calls::Answer> call(const std::function<void(calls::Request&)>& fill);
  // With `seen`, the call rests on what was read at that revision.
  Result<calls::Answer> call_once(calls::Request request, std::optional<int64_t> seen = {});

  const std::string host_;
  Membership membership_;
  std::atomic<uint64_t> incarnation_ = 0;
  Mutex mutex_;
  std::string address_ GUARDED_BY(mutex_);
};

}  // namespace caravan
