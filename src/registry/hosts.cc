// Hosts: incarnations, signs of life and cordons.
//
// A name changes hands only while its `alive` key is absent, and that key goes only with its lease.
// So an agent that can renew the key's lease has not been replaced, and one request tells it so.

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <map>

#include "base/ids.h"
#include "base/mutex.h"
#include "registry/access.h"
#include "registry/keys.h"
#include "registry/registry.h"
#include "registry/signatures.h"

namespace caravan {
namespace {

constexpr std::chrono::seconds kAliveTtl = 5s;

api::Host figures_in(const Snapshot& snapshot, const std::string& name) {
  return decode<api::Host>(snapshot, keys::figures(name)).value_or(api::Host());
}

Result<HostEntry> host_in(const Snapshot& snapshot, const std::string& name) {
  if (!snapshot.has(keys::host_record(name))) {
    return error(Code::kNotFound, "no host is named '{}'; see `caravan host list`", name);
  }
  ASSIGN_OR_RETURN(auto record, decode<records::Host>(snapshot, keys::host_record(name)));
  const Snapshot::Entry* const cordon = snapshot.find(keys::cordoned(name));
  absl::string_view order = cordon != nullptr ? cordon->value : absl::string_view();
  const bool cordoned = absl::ConsumePrefix(&order, keys::kBy);
  const std::pair<std::string, std::string> lines =
      absl::StrSplit(cordoned ? order : "", absl::MaxSplits('\n', 1));
  return HostEntry{.record = std::move(record),
                   .alive = snapshot.has(keys::alive(name)),
                   .cordoned = cordoned || snapshot.has(keys::held(name)),
                   .cordoned_by = printable(lines.first),
                   .cordon_reason = printable(lines.second),
                   .figures = figures_in(snapshot, name)};
}

uint64_t incarnation_in(const Snapshot& snapshot, const std::string& name) {
  const Snapshot::Entry* const latest = snapshot.find(keys::incarnation(name));
  uint64_t number = 0;
  return latest != nullptr && absl::SimpleAtoi(latest->value, &number) ? number : 0;
}

// By name, since anybody may have put any number of others beside them.
std::vector<KeyRange> keys_of_name(const std::string& host) {
  std::vector<KeyRange> ranges;
  for (const auto key :
       {keys::alive, keys::incarnation, keys::host_record, keys::host_signature, keys::taken})
    ranges.push_back(KeyRange::only(key(host)));
  return ranges;
}

// Ends the life of the agent before `host`, if that is allowed. A record that is damaged keeps
// nobody out, so starting the agent again repairs it.
Status displace_predecessor(Store& store, const Snapshot& snapshot, const records::Host& host) {
  const Snapshot::Entry* const alive = snapshot.find(keys::alive(host.name()));
  // No agent writes one without a lease.
  if (alive == nullptr || alive->lease == LeaseId::kNone) return ok();
  const Result<HostEntry> earlier = host_in(snapshot, host.name());
  // Two agents cannot listen on one address, so one that had ours is gone.
  if (earlier.ok() && earlier->record.api_address() != host.api_address()) {
    return error(Code::kAlreadyExists,
                 "host '{}' already has an agent, at {}; choose another name, or stop that agent "
                 "and allow {} s for its lease to end",
                 host.name(), earlier->record.api_address(), kAliveTtl.count());
  }
  // A forged key may have a lease that this host may not end, and is written over anyway.
  store.revoke_lease(alive->lease).IgnoreError();
  return ok();
}

// Gives the host a sign of life, unless it has had one `since` then, and reads the keys of its
// name.
Transaction revival(const std::string& host, LeaseId lease, Revision since = Revision::kNone) {
  Transaction write{
      .conditions = {Condition::not_written_since(KeyRange::only(keys::alive(host)), since)},
      .writes = {{keys::alive(host), "", lease}}};
  for (KeyRange& range : keys_of_name(host)) write.reads.push_back({std::move(range)});
  return write;
}

LeaseId lease_in(const Snapshot& snapshot, const std::string& host) {
  const Snapshot::Entry* const alive = snapshot.find(keys::alive(host));
  return alive == nullptr ? LeaseId::kNone : alive->lease;
}

Status set_cordon(Store& store, const std::string& host, const std::optional<std::string>& by,
                  const std::string& reason = "") {
  const std::string key = keys::cordoned(host);
  bool was_cordoned = false;
  return until_applied([&]() -> Result<bool> {
    ASSIGN_OR_RETURN(const Snapshot before, store.read({KeyRange::under(keys::host(host))}));
    RETURN_IF_ERROR(host_in(before, host).status());
    std::string value = by ? keys::kBy + *by : keys::kNo;
    if (!reason.empty()) {
      value += '\n' + reason;
    } else if (by && before.value_of(key).starts_with(keys::kBy)) {
      value = before.value_of(key);
    }
    const KeyRange hold = KeyRange::only(keys::held(host));
    if (!by && before.has(hold.begin)) {
      return error(Code::kFailedPrecondition, "a roll has {} in hand; see `caravan fleet status`",
                   host);
    }
    // A write that was not applied may have been the second run of one that was.
    const bool cordoned = before.value_of(key).starts_with(keys::kBy);
    if (std::exchange(was_cordoned, cordoned) && cordoned && !by)
      return error(Code::kAborted, "host {0} has been cordoned again; see `caravan host show {0}`",
                   host);
    // Written even if it is no change, to void an earlier write that is still in flight.
    const Transaction write{
        .conditions = {Condition::not_written_since(KeyRange::only(key), before.revision),
                       Condition::not_written_since(hold, before.revision)},
        .writes = {{key, value}},
        .reads = {{KeyRange::only(key)}}};
    ASSIGN_OR_RETURN(const auto after, store.transact(write));
    return after.has(key, value);
  });
}

}  // namespace

// What each incarnation has put in etcd.
class Registry::Leases {
 public:
  struct Tenure {
    LeaseId lease = LeaseId::kNone;  // The one that its `alive` key was last seen to have.
    std::string record;
    std::string address;
    Revision since = Revision::kNone;
    std::shared_ptr<const Credentials> signed_with;

    std::vector<Write> writes(const Incarnation& self, const Security& security) const {
      std::vector<Write> all = {{keys::incarnation(self.host), std::to_string(self.number)},
                                {keys::host_record(self.host), record}};
      if (!security) return all;
      Signatures signatures(security);
      all.push_back({keys::host_signature(self.host), signatures.host_record(record)});
      all.push_back({keys::taken(self.host), signatures.takeover(self.host, since)});
      return all;
    }

    // After a restore of etcd, another machine's agent can be given the same number.
    Status check_held(const Incarnation& self, const Snapshot& snapshot) const {
      RETURN_IF_ERROR(check_current(self, snapshot));
      const Result<HostEntry> holder = host_in(snapshot, self.host);
      if (record.empty() || !holder.ok() || holder->record.incarnation() != self.number ||
          holder->record.api_address() == address)
        return ok();
      return error(Code::kAborted, "another agent has taken over host '{}', at {}", self.host,
                   holder->record.api_address());
    }
  };

  Tenure of(const Incarnation& self) {
    const MutexLock lock(mutex_);
    return tenures_[{self.host, self.number}];
  }

  void set(const Incarnation& self, Tenure tenure) {
    const MutexLock lock(mutex_);
    tenures_[{self.host, self.number}] = std::move(tenure);
  }

 private:
  Mutex mutex_;
  std::map<std::pair<std::string, uint64_t>, Tenure> tenures_ GUARDED_BY(mutex_);
};

Registry::Registry(std::shared_ptr<Store> store, std::shared_ptr<Keyring> security)
    : store_(std::move(store)),
      security_(std::move(security)),
      leases_(std::make_shared<Leases>()) {}

Result<Incarnation> Registry::register_host(records::Host host) {
  RETURN_IF_ERROR(validate(host, keys::host_record(host.name())));
  Incarnation self{host.name()};
  RETURN_IF_ERROR(until_applied([&]() -> Result<bool> {
    ASSIGN_OR_RETURN(const Snapshot before, store_->read(keys_of_name(self.host)));
    RETURN_IF_ERROR(displace_predecessor(*store_, before, host));
    self.number = incarnation_in(before, self.host) + 1;
    host.set_incarnation(self.number);

    ASSIGN_OR_RETURN(const LeaseId lease, store_->grant_lease(kAliveTtl));
    const Leases::Tenure tenure{lease, host.SerializeAsString(), host.api_address(),
                                before.revision, security_ ? security_->credentials() : nullptr};
    Transaction claim = revival(self.host, lease, before.revision);
    claim.conditions.push_back(Condition::not_written_since(
        KeyRange::only(keys::incarnation(self.host)), before.revision));
    std::ranges::move(tenure.writes(self, security_), std::back_inserter(claim.writes));
    ASSIGN_OR_RETURN(const auto after, store_->transact(claim));
    if (lease_in(after, self.host) != lease) return false;
    leases_->set(self, tenure);
    return true;
  }));
  return self;
}

Result<HostEntry> Registry::predecessor(const std::string& name, Records believed) {
  ASSIGN_OR_RETURN(const Snapshot snapshot, store_->glance(keys_of_name(name)));
  ASSIGN_OR_RETURN(HostEntry entry, host_in(snapshot, name));
  if (believed == Records::kAny ||
      Signatures(security_).is_host_record(snapshot.value_of(keys::host_signature(name)), name,
                                           snapshot.value_of(keys::host_record(name))))
    return entry;
  return damaged(keys::host_record(name), invalid("no agent of that host has signed it"));
}

Status Registry::keep_alive(const Incarnation& self) {
  Leases::Tenure tenure = leases_->of(self);
  // Its signatures must not lapse with a certificate that it has replaced.
  if (tenure.signed_with && tenure.signed_with != security_->credentials())
    RETURN_IF_ERROR(defend_name(self));
  tenure = leases_->of(self);
  if (tenure.lease != LeaseId::kNone) {
    ASSIGN_OR_RETURN(const bool renewed, store_->renew_lease(tenure.lease));
    if (renewed) return ok();
  }
  ASSIGN_OR_RETURN(const LeaseId lease, store_->grant_lease(kAliveTtl));
  Transaction write = revival(self.host, lease);
  write.conditions.push_back(is_current(self));
  ASSIGN_OR_RETURN(const auto after, store_->transact(write));
  const Status current = tenure.check_held(self, after);
  if (absl::IsAborted(current) && tenure.signed_with) return defend_name(self);
  RETURN_IF_ERROR(current);
  // Not always `lease`: an earlier call that seemed to fail may have written the key.
  tenure.lease = lease_in(after, self.host);
  leases_->set(self, tenure);
  return ok();
}

Status Registry::defend_name(const Incarnation& self) {
  Leases::Tenure tenure = leases_->of(self);
  const bool signs_anew = tenure.signed_with && tenure.signed_with != security_->credentials();
  return until_applied([&]() -> Result<bool> {
    ASSIGN_OR_RETURN(const Snapshot before, store_->read(keys_of_name(self.host)));
    const Status current = tenure.check_held(self, before);
    // Every successor writes a record and every deletion erases it, whether or not its signature
    // can be checked.
    const bool forged = tenure.signed_with && absl::IsAborted(current) &&
                        before.has(keys::host_record(self.host), tenure.record) &&
                        !Signatures(security_).is_takeover_since(
                            before.value_of(keys::taken(self.host)), self.host, tenure.since);
    if (!forged) RETURN_IF_ERROR(current);
    if (!forged && !signs_anew) return true;
    // If a forger has put this record back over a successor's, that must find its lease gone.
    const LeaseId other = lease_in(before, self.host);
    if (forged && other != LeaseId::kNone) store_->revoke_lease(other).IgnoreError();
    ASSIGN_OR_RETURN(tenure.lease, store_->grant_lease(kAliveTtl));
    tenure.signed_with = security_->credentials();
    Transaction claim = revival(self.host, tenure.lease, before.revision);
    claim.conditions.push_back(Condition::not_written_since(
        KeyRange::only(keys::incarnation(self.host)), before.revision));
    std::ranges::move(tenure.writes(self, security_), std::back_inserter(claim.writes));
    ASSIGN_OR_RETURN(const auto after, store_->transact(claim));
    if (lease_in(after, self.host) != tenure.lease) return false;
    leases_->set(self, tenure);
    return true;
  });
}

Status Registry::sign_off(const Incarnation& self) {
  ASSIGN_OR_RETURN(const Snapshot snapshot,
                   read_as(*store_, self, {KeyRange::only(keys::alive(self.host))}));
  const LeaseId lease = lease_in(snapshot, self.host);
  return lease == LeaseId::kNone ? ok() : store_->revoke_lease(lease);
}

Status Registry::publish_figures(const Incarnation& self, const api::Host& figures) {
  return try_write(*store_, {.conditions = {is_current(self)},
                             .writes = {{keys::figures(self.host), figures.SerializeAsString()}}})
      .status();
}

Status Registry::publish_roster(const Incarnation& self, records::Roster roster) {
  roster.set_incarnation(self.number);
  return try_write(*store_, {.conditions = {is_current(self)},
                             .writes = {{keys::roster(self.host), roster.SerializeAsString()}}})
      .status();
}

Result<std::map<std::string, records::Roster>> Registry::rosters() {
  ASSIGN_OR_RETURN(const Snapshot snapshot, store_->glance({KeyRange::under(keys::hosts())}));
  std::map<std::string, records::Roster> rosters;
  for (const std::string& name : names_under(snapshot, keys::hosts())) {
    if (!snapshot.has(keys::alive(name))) continue;
    Result<records::Roster> roster = decode<records::Roster>(snapshot, keys::roster(name));
    if (roster.ok() && roster->incarnation() == incarnation_in(snapshot, name))
      rosters[name] = *std::move(roster);
  }
  return rosters;
}

Result<HostEntry> Registry::host(const std::string& name) {
  ASSIGN_OR_RETURN(const Snapshot snapshot, store_->glance({KeyRange::under(keys::host(name))}));
  return host_in(snapshot, name);
}

Result<bool> Registry::is_alive(const std::string& host) {
  ASSIGN_OR_RETURN(const Snapshot snapshot, store_->read({KeyRange::only(keys::alive(host))}));
  return snapshot.has(keys::alive(host));
}

Result<std::vector<HostEntry>> Registry::hosts() {
  ASSIGN_OR_RETURN(const Snapshot snapshot, store_->glance({KeyRange::under(keys::hosts())}));
  std::vector<HostEntry> hosts;
  for (const std::string& name : names_under(snapshot, keys::hosts())) {
    const Result<HostEntry> entry = host_in(snapshot, name);
    if (absl::IsNotFound(entry.status())) continue;
    // A host whose record is damaged cannot be reached, but it may well have guests.
    hosts.push_back(entry.value_or(HostEntry()));
    hosts.back().record.set_name(name);
  }
  return hosts;
}

Status Registry::cordon(const std::string& host, const std::string& by, const std::string& reason) {
  return set_cordon(*store_, host, by, reason);
}

Status Registry::uncordon(const std::string& host) {
  return set_cordon(*store_, host, std::nullopt);
}

Result<Incarnation> Registry::seize_host(const std::string& host) {
  Incarnation seized{host};
  RETURN_IF_ERROR(until_applied([&]() -> Result<bool> {
    const KeyRange alive = KeyRange::only(keys::alive(host));
    const KeyRange latest = KeyRange::only(keys::incarnation(host));
    ASSIGN_OR_RETURN(const Snapshot before, store_->read({alive, latest}));
    if (before.has(alive.begin))
      return error(Code::kFailedPrecondition, "host {} has an agent that is alive", host);
    seized.number = incarnation_in(before, host) + 1;
    Transaction seizure{.conditions = {Condition::absent(alive),
                                       Condition::not_written_since(latest, before.revision)},
                        .writes = {{latest.begin, std::to_string(seized.number)}}};
    if (security_)
      seizure.writes.push_back(
          {keys::taken(host), Signatures(security_).takeover(host, before.revision)});
    return try_write(*store_, seizure);
  }));
  return seized;
}

Status Registry::remove_host(const Incarnation& seized) {
  const std::string& host = seized.host;
  return until_applied([&]() -> Result<bool> {
    ASSIGN_OR_RETURN(const Snapshot before,
                     read_as(*store_, seized, {KeyRange::under(keys::template_on(host))}));
    ASSIGN_OR_RETURN(const std::vector<records::Vm> vms, vms_on(host));
    if (!vms.empty() || !names_under(before, keys::template_on(host)).empty())
      return error(Code::kFailedPrecondition, "host {} still has VMs or templates", host);
    // A commit can give a host VMs without touching its index.
    Transaction removal{
        .conditions = {
            is_current(seized),
            Condition::not_written_since(KeyRange::under(keys::vm_on(host)), before.revision),
            Condition::not_written_since(KeyRange::under(keys::moving()), before.revision)}};
    for (const auto key : {keys::host_record, keys::host_signature, keys::cordoned, keys::figures,
                           keys::roster, keys::removals, keys::probed}) {
      removal.writes.push_back(Write::erase(key(host)));
    }
    return try_write(*store_, removal);
  });
}

Result<Notices> Registry::notices_for(const std::string& host) {
  ASSIGN_OR_RETURN(const Snapshot snapshot, store_->glance({KeyRange::only(keys::cordoned(host)),
                                                            KeyRange::only(keys::renewal(host)),
                                                            KeyRange::only(keys::revocations())}));
  return Notices{.cordoned = snapshot.value_of(keys::cordoned(host)).starts_with(keys::kBy),
                 .renewal = snapshot.value_of(keys::renewal(host)),
                 .revocations = snapshot.value_of(keys::revocations())};
}

}  // namespace caravan
