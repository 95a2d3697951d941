#include "control/roll/roll_store.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <set>

#include "control/roll/cordon.h"
#include "control/roll/roll.h"
#include "registry/records/access.h"
#include "registry/records/keys.h"

namespace caravan {
namespace {

using keys::Name;

std::string head_key(Name id = "") { return "/caravan/roll/heads/" + id; }
std::string members_key(Name id) { return "/caravan/roll/members/" + id; }
std::string host_key(Name id, Name host = "") { return "/caravan/roll/hosts/" + id + "/" + host; }
std::string alive_key(Name id = "") { return "/caravan/roll/alive/" + id; }
std::string steering_key(Name id) { return "/caravan/roll/steering/" + id; }
std::string erasing_key(Name id = "") { return "/caravan/roll/erasing/" + id; }
constexpr const char* kOpened = "/caravan/roll/opened";

Status validate_head(const api::Roll& head, const std::string& key) {
  if (key != head_key(head.id())) return invalid("it is the record of '{}'", head.id());
  if (!head.hosts().empty()) return invalid("it lists hosts");
  return check_name("roll", head.id());
}

Status validate_host(const api::RollHost& host, const std::string& key) {
  if (!key.ends_with("/" + host.name())) return invalid("it is the record of '{}'", host.name());
  RETURN_IF_ERROR(check_name("host", host.name()));
  for (const std::string& vm : host.lodgers()) RETURN_IF_ERROR(check_name("VM", vm));
  if (!host.refill_source().empty()) RETURN_IF_ERROR(check_name("host", host.refill_source()));
  return host.destination().empty() ? ok() : check_name("host", host.destination());
}

std::vector<KeyRange> keys_of_roll(Name id) {
  std::vector<KeyRange> ranges = keys_of_head(id);
  ranges.insert(ranges.end(), {KeyRange::only(members_key(id)), KeyRange::under(host_key(id)),
                               KeyRange::under("/caravan/roll/vouchers/" + id + "/")});
  return ranges;
}

Result<api::Roll> head_in(const Snapshot& snapshot, Name id) {
  const Snapshot::Entry* const entry = snapshot.find(head_key(id));
  if (entry == nullptr)
    return error(Code::kNotFound, "there is no roll '{}'; see `caravan fleet list`", id);
  ASSIGN_OR_RETURN(auto roll, decode<api::Roll>(snapshot, head_key(id), validate_head));
  // The hook is a script, and is kept as it was written. Its signature vouches for it.
  api::Roll written;
  written.ParseFromString(entry->value);
  roll.mutable_options()->set_exec(written.options().exec());
  roll.set_runner_alive(snapshot.has(alive_key(id)));
  return roll;
}

// In order, each once, and without any line that is not a name.
std::set<std::string> members_in(const Snapshot& snapshot, Name id) {
  const Snapshot::Entry* const members = snapshot.find(members_key(id));
  if (members == nullptr) return {};
  std::set<std::string> names = absl::StrSplit(members->value, '\n');
  std::erase_if(names, [](const std::string& name) { return !check_name("host", name).ok(); });
  return names;
}

// If its record is damaged, nobody knows whether its hook has run.
api::RollHost host_in(const Snapshot& snapshot, Name id, Name name) {
  api::RollHost host;
  if (snapshot.has(host_key(id, name))) {
    const auto stored = decode<api::RollHost>(snapshot, host_key(id, name), validate_host);
    if (stored.ok()) return *stored;
    host.set_step(api::RollHost::INTERRUPTED);
    host.set_reason(std::string(message_of(stored.status())));
  }
  host.set_name(name);
  return host;
}

Result<api::Roll> roll_in(const Snapshot& snapshot, Name id) {
  ASSIGN_OR_RETURN(api::Roll roll, head_in(snapshot, id));
  for (Name name : members_in(snapshot, id)) *roll.add_hosts() = host_in(snapshot, id, name);
  return roll;
}

// A revision alone would miss that a restore of etcd has erased the head, or put back an older one.
std::vector<Condition> unchanged(Name id, Revision since, const std::string& head) {
  std::vector conditions = {Condition::not_written_since(KeyRange::only(head_key(id)), since)};
  if (since != Revision::kNone) conditions.push_back(Condition::equals(head_key(id), head));
  return conditions;
}

// A host may have been given another site since the one roll began.
bool overlap(const api::Roll& one, const api::Roll& other) {
  const std::set sites(other.sites().begin(), other.sites().end());
  return std::ranges::any_of(one.sites(), [&](Name site) { return sites.contains(site); }) ||
         std::ranges::any_of(one.hosts(), [&](const api::RollHost& host) {
           return std::ranges::binary_search(other.hosts(), host.name(), {}, &api::RollHost::name);
         });
}

// A roll can end as incomplete while a hook that it began still runs.
Status check_holds_none_of(const api::Roll& roll, const api::Roll& ended) {
  for (const api::RollHost& host : ended.hosts()) {
    if (!holds(ended, host) ||
        std::ranges::count(roll.hosts(), host.name(), &api::RollHost::name) == 0)
      continue;
    return error(Code::kFailedPrecondition,
                 "roll {0} was interrupted on {1}, where its hook may still run; see `caravan "
                 "fleet status {0}`, and retry or accept that host, or cancel that roll",
                 ended.id(), host.name());
  }
  return ok();
}

Result<std::vector<Transaction>> changes_of_hosts(Store& store, const api::Roll& before,
                                                  const api::Roll& after) {
  std::vector<KeyRange> ranges;
  for (int i = 0; i < after.hosts_size(); ++i) {
    if (depends_on_cordon(before.hosts(i), after.hosts(i)))
      ranges.push_back(KeyRange::only(keys::cordoned(after.hosts(i).name())));
  }
  ASSIGN_OR_RETURN(const Snapshot cordons, ranges.empty() ? Snapshot() : store.read(ranges));
  std::vector<Transaction> parts;
  for (int i = 0; i < after.hosts_size(); ++i) {
    const api::RollHost& host = after.hosts(i);
    const bool same = is_same(host, before.hosts(i));
    if (same && after.state() == before.state()) continue;
    Transaction part{.parts = change_of_cordon(before, after, i, cordons)};
    if (!same) part.writes.push_back({host_key(after.id(), host.name()), host.SerializeAsString()});
    if (!part.writes.empty() || !part.parts.empty()) parts.push_back(std::move(part));
  }
  return parts;
}

api::Roll head_of(api::Roll& roll) {
  google::protobuf::RepeatedPtrField<api::RollHost> hosts;
  hosts.Swap(roll.mutable_hosts());  // So that they are not copied.
  api::Roll head = roll;
  hosts.Swap(roll.mutable_hosts());
  head.clear_runner_alive();
  return head;
}

// Of the rolls that have lost their heads. Whoever was erasing one may have died.
Status erase_remains(Store& store) {
  ASSIGN_OR_RETURN(const Snapshot marks, store.read({KeyRange::under(erasing_key())}));
  for (Name id : names_under(marks, erasing_key())) {
    std::vector<KeyRange> ranges = keys_of_roll(id);
    ranges.push_back(KeyRange::under(doublings_prefix(id)));
    ASSIGN_OR_RETURN(const Snapshot rest, store.read(ranges));
    std::vector<Write> erasures;
    for (const auto& [key, entry] : rest.entries) erasures.push_back(Write::erase(key));
    erasures.push_back(Write::erase(erasing_key(id)));
    for (const auto some : batches_of<Write>(erasures, Transaction::kMaxOperations / 2)) {
      RETURN_IF_ERROR(store
                          .transact({{Condition::absent(KeyRange::only(head_key(id)))},
                                     {some.begin(), some.end()}})
                          .status());
    }
  }
  return ok();
}

}  // namespace

std::string doublings_prefix(Name id) { return "/caravan/roll/doublings/" + id + "/"; }

std::vector<KeyRange> keys_of_head(Name id) {
  return {KeyRange::only(head_key(id)), KeyRange::only(alive_key(id))};
}

Result<Rolls> read_roll_heads(Store& store) {
  ASSIGN_OR_RETURN(const Snapshot snapshot,
                   store.read({KeyRange::under(head_key()), KeyRange::under(alive_key())}));
  Rolls heads;
  for (Name id : names_under(snapshot, head_key())) {
    if (Result<api::Roll> head = head_in(snapshot, id); head.ok())
      heads.push_back(*std::move(head));
  }
  std::ranges::stable_sort(heads, {}, &api::Roll::started_unix_ms);
  return heads;
}

Result<api::Roll> read_roll_head(Store& store, const std::string& id) {
  ASSIGN_OR_RETURN(const Snapshot snapshot, store.read(keys_of_head(id)));
  return head_in(snapshot, id);
}

Result<Rolls> with_hosts(Store& store, Rolls heads) {
  std::vector<KeyRange> ranges;
  for (const api::Roll& head : heads)
    std::ranges::move(keys_of_roll(head.id()), std::back_inserter(ranges));
  ASSIGN_OR_RETURN(const Snapshot snapshot, store.read(ranges));
  for (api::Roll& roll : heads) roll = roll_in(snapshot, roll.id()).value_or(roll);
  return heads;
}

Result<StoredRoll> read_roll(Store& store, const std::string& id) {
  ASSIGN_OR_RETURN(const Snapshot snapshot, store.read(keys_of_roll(id)));
  ASSIGN_OR_RETURN(api::Roll roll, roll_in(snapshot, id));
  return StoredRoll{std::move(roll), snapshot.revision, snapshot.value_of(head_key(id))};
}

Result<Rolls> read_current_rolls(Store& store) {
  ASSIGN_OR_RETURN(Rolls heads, read_roll_heads(store));
  std::map<std::string, const api::Roll*> by_site;
  for (const api::Roll& head : heads) {
    for (const std::string& site : head.sites()) {
      const api::Roll*& current = by_site[site];
      if (current == nullptr || !is_open(*current)) current = &head;
    }
  }
  Rolls current;
  std::ranges::copy_if(heads, std::back_inserter(current), [&](const api::Roll& head) {
    return std::ranges::any_of(head.sites(), [&](Name site) { return by_site[site] == &head; });
  });
  return with_hosts(store, std::move(current));
}

std::vector<Condition> unchanged(const StoredRoll& stored) {
  return unchanged(stored.roll.id(), stored.revision, stored.head);
}

Result<bool> has_changed(Store& store, const StoredRoll& stored) {
  ASSIGN_OR_RETURN(const bool same, try_write(store, {.conditions = unchanged(stored)}));
  return !same;
}

Status check_sites_are_free(Store& store, const api::Roll& roll) {
  ASSIGN_OR_RETURN(Rolls others, read_roll_heads(store));
  std::erase_if(others, [&](const api::Roll& head) {
    return head.state() >= api::Roll::CANCELLED || head.id() == roll.id();
  });
  ASSIGN_OR_RETURN(others, with_hosts(store, std::move(others)));
  for (const api::Roll& other : others) {
    if (!is_open(other)) RETURN_IF_ERROR(check_holds_none_of(roll, other));
    if (!is_open(other) || !overlap(roll, other)) continue;
    return error(
        Code::kFailedPrecondition,
        "roll {0} has not ended, and a site can have only one roll at a time; see `caravan "
        "fleet status {0}`, and resume or cancel it, or take it over with its own --selector and "
        "--exec",
        other.id());
  }
  return ok();
}

Result<std::optional<StoredRoll>> write_roll(const Client& client, const StoredRoll& before,
                                             api::Roll after) {
  Store& store = client.store();
  const bool fresh = before.roll.id().empty();
  after.set_writes(before.roll.writes() + 1);
  Transaction write{.conditions = unchanged(after.id(), before.revision, before.head)};
  if (after.advances() != before.roll.advances()) {
    write.conditions.push_back(Condition::absent(KeyRange::only(steering_key(after.id()))));
    write.repeatable = true;  // A runner knows its own write by the count.
  }
  std::vector<Transaction> parts;
  if (is_open(after) && (fresh || !is_open(before.roll))) {
    ASSIGN_OR_RETURN(const Snapshot now, store.read({KeyRange::only(kOpened)}));
    RETURN_IF_ERROR(check_sites_are_free(store, after));
    write.conditions.push_back(Condition::not_written_since(KeyRange::only(kOpened), now.revision));
    write.writes.push_back({kOpened, after.id()});
  }
  if (fresh) {
    std::string names;
    for (const api::RollHost& host : after.hosts()) names += host.name() + '\n';
    write.writes.push_back({members_key(after.id()), std::move(names)});
  } else {
    ASSIGN_OR_RETURN(parts, changes_of_hosts(store, before.roll, after));
  }
  while (true) {
    const auto some = parts.end() - std::min<ptrdiff_t>(std::ssize(parts), kMostHostsAtOnce);
    write.add_parts({some, parts.end()});
    parts.erase(some, parts.end());
    api::Roll head = head_of(after);
    if (!parts.empty()) {  // A runner has taken over only once all of that is written.
      head.set_runner(before.roll.runner());
      head.set_advances(before.roll.advances());
    }
    const std::string bytes = head.SerializeAsString();
    write.writes.push_back({head_key(after.id()), bytes});
    ASSIGN_OR_RETURN(const Store::Reply reply, store.transact(write));
    if (!reply.applied) return std::nullopt;
    if (parts.empty()) return StoredRoll{std::move(after), reply.revision, bytes};
    write = {.conditions = unchanged(after.id(), reply.revision, bytes)};
  }
}

Result<api::Roll> change_roll(const Client& client, const std::string& id,
                              const std::function<Status(api::Roll&)>& change) {
  api::Roll after;
  std::unique_ptr<LeasedKey> right_of_way;
  RETURN_IF_ERROR(until_applied([&]() -> Result<bool> {
    ASSIGN_OR_RETURN(const StoredRoll before, read_roll(client.store(), id));
    after = before.roll;
    RETURN_IF_ERROR(change(after));
    ASSIGN_OR_RETURN(const auto written, write_roll(client, before, after));
    // A busy runner that is nearer to etcd would win every time.
    if (!written && !right_of_way) {
      ASSIGN_OR_RETURN(right_of_way, LeasedKey::acquire(client.store(), steering_key(id)));
    }
    return written.has_value();
  }));
  return after;
}

Status forget_old_rolls(Store& store, size_t kept) {
  ASSIGN_OR_RETURN(Rolls ended, read_roll_heads(store));
  std::erase_if(ended, is_open);
  ended.resize(ended.size() - std::min(ended.size(), kept));
  for (const api::Roll& head : ended) {
    const std::string key = head_key(head.id());
    ASSIGN_OR_RETURN(const Snapshot snapshot, store.read(keys_of_head(head.id())));
    if (is_open(head_in(snapshot, head.id()).value_or(head))) continue;
    // The head goes first, since a roll that had lost only some hosts would take them for pending.
    RETURN_IF_ERROR(store
                        .transact({unchanged(head.id(), snapshot.revision, snapshot.value_of(key)),
                                   {Write::erase(key), {erasing_key(head.id()), head.id()}}})
                        .status());
  }
  return erase_remains(store);
}

Result<std::unique_ptr<LeasedKey>> acquire_runner_lease(Store& store, const std::string& id) {
  return LeasedKey::acquire(store, alive_key(id));
}

}  // namespace caravan
