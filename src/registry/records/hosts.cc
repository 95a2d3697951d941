// Hosts: incarnations, signs of life and cordons.

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <algorithm>

#include "base/ids.h"
#include "base/random.h"
#include "registry/records/access.h"
#include "registry/records/keys.h"
#include "registry/records/listing.h"
#include "registry/registry.h"

namespace caravan {
namespace {

api::Host figures_in(const Snapshot& snapshot, const std::string& name) {
  return decode<api::Host>(snapshot, keys::figures(name)).value_or(api::Host());
}

}  // namespace

HostEntry cordon_in(const Snapshot& snapshot, const std::string& name) {
  const Snapshot::Entry* const cordon = snapshot.find(keys::cordoned(name));
  absl::string_view order = cordon != nullptr ? cordon->value : absl::string_view();
  const bool cordoned = absl::ConsumePrefix(&order, keys::kBy);
  const std::pair<std::string, std::string> lines =
      absl::StrSplit(cordoned ? order : "", absl::MaxSplits('\n', 1));
  const bool held = snapshot.has(keys::held(name));
  return {.cordoned = cordoned || held,
          .cordoned_by = printable(lines.first),
          .cordon_reason = printable(lines.second),
          .held = held};
}

Result<HostEntry> host_in(const Snapshot& snapshot, const std::string& name) {
  if (!snapshot.has(keys::host_record(name))) {
    return error(Code::kNotFound, "no host is named '{}'; see `caravan host list`", name);
  }
  ASSIGN_OR_RETURN(auto record, decode<records::Host>(snapshot, keys::host_record(name)));
  HostEntry entry = cordon_in(snapshot, name);
  entry.record = std::move(record);
  entry.alive = snapshot.has(keys::alive(name));
  entry.figures = figures_in(snapshot, name);
  return entry;
}

namespace {

// It reads their keys by name, since rosters are large.
Result<std::vector<HostEntry>> those_alive(Store& store, std::span<const std::string> names) {
  std::vector<KeyRange> ranges;
  for (const std::string& host : names) {
    for (const auto key :
         {keys::host_record, keys::alive, keys::cordoned, keys::held, keys::figures})
      ranges.push_back(KeyRange::only(key(host)));
  }
  ASSIGN_OR_RETURN(const Snapshot found, store.glance(ranges));
  std::vector<HostEntry> hosts;
  for (const std::string& host : names) {
    if (Result<HostEntry> entry = host_in(found, host); entry.ok() && entry->alive)
      hosts.push_back(*std::move(entry));
  }
  return hosts;
}

uint64_t incarnation_in(const Snapshot& snapshot, const std::string& name) {
  const Snapshot::Entry* const latest = snapshot.find(keys::incarnation(name));
  uint64_t number = 0;
  return latest != nullptr && absl::SimpleAtoi(latest->value, &number) ? number : 0;
}

std::vector<KeyRange> keys_of_name(const std::string& host) {
  return {KeyRange::only(keys::alive(host)), KeyRange::only(keys::incarnation(host)),
          KeyRange::only(keys::host_record(host))};
}

// A record that is damaged keeps nobody out, so starting the agent again repairs it.
Status check_name_free(const Snapshot& snapshot, const records::Host& host) {
  if (!snapshot.has(keys::alive(host.name()))) return ok();
  const Result<HostEntry> earlier = host_in(snapshot, host.name());
  if (!earlier.ok()) return ok();
  // Two agents cannot listen on one address of one network, so one that had ours is gone.
  if (earlier->record.api_address() == host.api_address() &&
      earlier->record.network() == host.network())
    return ok();
  return error(Code::kAlreadyExists,
               "host '{}' already has an agent, at {}; choose another name, or stop that agent "
               "and allow {} s for it to be missed",
               host.name(), earlier->record.api_address(), kLongestSilence / 1s);
}

// After a restore of etcd, another machine's agent can be given the same number.
Status check_held(const Incarnation& self, const std::string& address, const Snapshot& snapshot) {
  RETURN_IF_ERROR(check_current(self, snapshot));
  const Result<HostEntry> holder = host_in(snapshot, self.host);
  if (address.empty() || !holder.ok() || holder->record.incarnation() != self.number ||
      holder->record.api_address() == address)
    return ok();
  return error(Code::kAborted, "another agent has taken over host '{}', at {}", self.host,
               holder->record.api_address());
}

Status set_cordon(Store& store, const std::string& host, const std::optional<std::string>& by,
                  const std::string& reason = "", bool (*yields)(const std::string&) = nullptr) {
  const std::string key = keys::cordoned(host);
  bool was_cordoned = false;
  return until_applied([&]() -> Result<bool> {
    ASSIGN_OR_RETURN(const Snapshot before, store.read({KeyRange::under(keys::host(host))}));
    RETURN_IF_ERROR(host_in(before, host).status());
    const bool cordoned = before.value_of(key).starts_with(keys::kBy);
    std::string value = by ? keys::kBy + *by : keys::kNo;
    if (!reason.empty()) {
      value += '\n' + reason;
    } else if (by && cordoned && (yields == nullptr || !yields(before.value_of(key)))) {
      value = before.value_of(key);
    }
    const KeyRange hold = KeyRange::only(keys::held(host));
    if (!by && before.has(hold.begin)) {
      return error(Code::kFailedPrecondition, "a roll has {} in hand; see `caravan fleet status`",
                   host);
    }
    // An operator lifts only the cordon that they can have seen.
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
    return after.applied || after.has(key, value);
  });
}

}  // namespace

Result<Incarnation> Registry::register_host(records::Host host) {
  RETURN_IF_ERROR(validate(host, keys::host_record(host.name())));
  Incarnation self{host.name()};
  RETURN_IF_ERROR(until_applied([&]() -> Result<bool> {
    ASSIGN_OR_RETURN(const Snapshot before, store_->read(keys_of_name(self.host)));
    RETURN_IF_ERROR(check_name_free(before, host));
    self.number = incarnation_in(before, self.host) + 1;
    host.set_incarnation(self.number);

    // No member keeps it until its first heartbeat. The value only tells this write from a rival's.
    const Write life{keys::alive(self.host), fmt::format("new {:016x}", fresh_seed())};
    Transaction claim{.writes = {life,
                                 {keys::incarnation(self.host), std::to_string(self.number)},
                                 {keys::host_record(self.host), host.SerializeAsString()}},
                      .reads = {{KeyRange::only(life.key)}}};
    for (const KeyRange& range : keys_of_name(self.host))
      claim.conditions.push_back(Condition::not_written_since(range, before.revision));
    ASSIGN_OR_RETURN(const auto after, store_->transact(claim));
    return after.has(life.key, *life.value);
  }));
  return self;
}

Status Registry::keep_alive(const Incarnation& self, const std::string& address,
                            const std::string& keeper) {
  const std::string key = keys::alive(self.host);
  return until_applied([&]() -> Result<bool> {
    ASSIGN_OR_RETURN(const Snapshot before, store_->read(keys_of_name(self.host)));
    RETURN_IF_ERROR(check_held(self, address, before));
    if (before.has(key, keeper)) return true;
    return try_write(
        *store_, {.conditions = {is_current(self), Condition::not_written_since(KeyRange::only(key),
                                                                                before.revision)},
                  .writes = {{key, keeper}}});
  });
}

Status Registry::sign_off(const Incarnation& self) {
  ASSIGN_OR_RETURN(const Store::Reply after,
                   store_->transact({.conditions = {is_current(self)},
                                     .writes = {Write::erase(keys::alive(self.host))},
                                     .reads = {{KeyRange::only(keys::incarnation(self.host))}}}));
  return check_current(self, after);
}

Status Registry::publish_roster(const Incarnation& self, records::Roster roster) {
  roster.set_incarnation(self.number);
  return try_write(*store_, {.conditions = {is_current(self)},
                             .writes = {{keys::roster(self.host), roster.SerializeAsString()}}})
      .status();
}

Result<HostEntry> Registry::host(const std::string& name) {
  ASSIGN_OR_RETURN(const Snapshot snapshot, store_->glance({KeyRange::under(keys::host(name))}));
  return host_in(snapshot, name);
}

Result<bool> Registry::is_alive(const std::string& host) {
  ASSIGN_OR_RETURN(const Snapshot snapshot, store_->read({KeyRange::only(keys::alive(host))}));
  return snapshot.has(keys::alive(host));
}

Result<std::vector<HostEntry>> Registry::hosts() { return find_hosts(*store_, {}); }

Result<std::map<std::string, records::Roster>> Registry::rosters(
    const std::set<std::string>& hosts) {
  std::vector<KeyRange> ranges;
  for (const std::string& host : hosts) {
    for (const auto key : {keys::alive, keys::incarnation, keys::roster})
      ranges.push_back(KeyRange::only(key(host)));
  }
  ASSIGN_OR_RETURN(const Snapshot snapshot, store_->glance(ranges));
  std::map<std::string, records::Roster> rosters;
  for (const std::string& name : hosts) {
    if (!snapshot.has(keys::alive(name))) continue;
    Result<records::Roster> roster = decode<records::Roster>(snapshot, keys::roster(name));
    if (roster.ok() && roster->incarnation() == incarnation_in(snapshot, name))
      rosters[name] = *std::move(roster);
  }
  return rosters;
}

Result<std::vector<HostEntry>> Registry::holders_of(const std::string& name) {
  ASSIGN_OR_RETURN(const TemplateCopies copies, copies_of_template(name));
  std::vector<std::string> names;
  for (const auto& [host, holding] : copies.by_host) names.push_back(host);
  return those_alive(*store_, names);
}

Status Registry::cordon(const std::string& host, const std::string& by, const std::string& reason,
                        bool (*yields)(const std::string&)) {
  return set_cordon(*store_, host, by, reason, yields);
}

Status Registry::uncordon(const std::string& host) {
  return set_cordon(*store_, host, std::nullopt);
}

}  // namespace caravan
