#include "registry/recovery/generation.h"

#include <fmt/format.h>

#include <set>

#include "proto/fleet.pb.h"
#include "registry/records/access.h"
#include "registry/records/keys.h"

namespace caravan {
namespace {

constexpr const char* kSpoken = "spoken";
constexpr const char* kGivenUp = "given up";
constexpr size_t kPartsAtOnce = 500;

// Does nothing once the conditions have ceased to hold.
Status write_parts(Store& store, const std::vector<Condition>& conditions,
                   const std::vector<Transaction>& parts) {
  for (const auto some : batches_of(std::span(parts), kPartsAtOnce)) {
    Transaction batch{.conditions = conditions};
    batch.add_parts({some.begin(), some.end()});
    ASSIGN_OR_RETURN(const bool applied, try_write(store, batch));
    if (!applied) break;
  }
  return ok();
}

std::vector<Transaction> awaiting(GenerationId id, std::span<const std::string> hosts) {
  std::vector<Transaction> parts;
  for (const std::string& host : std::set(hosts.begin(), hosts.end())) {
    if (!check_name("host", host).ok()) continue;
    parts.push_back({.conditions = {Condition::absent(KeyRange::only(heard_key(host, id)))},
                     .writes = {{keys::awaited(host), ""}}});
  }
  return parts;
}

Result<Store::Reply> read_hearing(Store& store, const std::string& host) {
  return store.transact({.reads = Hearing::reads(host), .ordered = true});
}

Write new_edition(const std::string& host, const Snapshot& before) {
  return {keys::heard_edition(), fmt::format("{} {}", host, raw(before.revision))};
}

Transaction hearing_from(const std::string& host, const char* word, const Snapshot& before) {
  return {.conditions = {same_generation(before)},
          .writes = {{heard_key(host, GenerationId{generation_in(before).id()}), word},
                     Write::erase(keys::awaited(host)),
                     new_edition(host, before)}};
}

// A migration that the data has as undecided may have committed since, and its source would abort
// it. The keys by which such migrations are found come last.
Result<std::vector<KeyRange>> open_migrations(Store& store) {
  const std::vector indexes = {KeyRange::under(keys::open()), KeyRange::under(keys::moving())};
  ASSIGN_OR_RETURN(const Snapshot open, store.read(indexes));
  std::vector<KeyRange> stale;
  for (const auto& [key, entry] : open.entries) {
    const size_t slash = key.rfind('/');
    const std::string id = migration_of(key.substr(slash + 1));
    stale.push_back(KeyRange::under(keys::migration(id)));
    stale.push_back(KeyRange::under(keys::rounds(id)));
    if (!key.starts_with(keys::open()) || slash < keys::open().size()) continue;
    const std::string host = key.substr(0, slash).substr(keys::open().size());
    stale.push_back(KeyRange::only(keys::claim(host, id)));
    stale.push_back(KeyRange::under(keys::claim(host, id + ".")));
  }
  stale.insert(stale.end(), indexes.begin(), indexes.end());
  return stale;
}

// A roll that has gone on since would service its hosts again. Its cordons stay. Its keys are those
// of control/roll/roll_store.h, and its head comes last.
Result<std::vector<KeyRange>> unfinished_rolls(Store& store) {
  const std::string heads = "/caravan/roll/heads/";
  ASSIGN_OR_RETURN(const Snapshot rolls, store.read({KeyRange::under(heads)}));
  std::vector<KeyRange> stale;
  for (const auto& [key, entry] : rolls.entries) {
    api::Roll roll;
    if (roll.ParseFromString(entry.value) && roll.state() >= api::Roll::CANCELLED) continue;
    const std::string id = key.substr(heads.size());
    stale.insert(stale.end(), {KeyRange::under("/caravan/roll/hosts/" + id + "/"),
                               KeyRange::under("/caravan/roll/doublings/" + id + "/"),
                               KeyRange::only("/caravan/roll/members/" + id),
                               KeyRange::only("/caravan/roll/alive/" + id), KeyRange::only(key)});
  }
  return stale;
}

Status erase_in_order(Store& store, const std::vector<Condition>& conditions,
                      const std::vector<KeyRange>& ranges) {
  for (const auto some : batches_of(std::span(ranges), kPartsAtOnce)) {
    ASSIGN_OR_RETURN(Snapshot found, store.read({some.begin(), some.end()}));
    std::vector<Transaction> parts;
    for (const KeyRange& range : some) {
      const auto entries = found.within(range);
      for (const auto& [key, entry] : entries) parts.push_back({.writes = {Write::erase(key)}});
      found.entries.erase(entries.begin(), entries.end());
    }
    RETURN_IF_ERROR(write_parts(store, conditions, parts));
  }
  return ok();
}

// Several members may do this at once. What a slow one writes after the end counts for nothing.
Status finish_beginning(Store& store, const Snapshot& begun) {
  const records::Generation generation = generation_in(begun);
  const GenerationId id{generation.id()};
  const std::vector unfinished = {same_generation(begun), Condition::equals(keys::beginning(), "")};
  if (generation.cause() != records::Generation::UPGRADED) {
    for (const auto find : {open_migrations, unfinished_rolls}) {
      ASSIGN_OR_RETURN(const std::vector<KeyRange> stale, find(store));
      RETURN_IF_ERROR(erase_in_order(store, unfinished, stale));
    }
  }
  RETURN_IF_ERROR(erase_in_order(store, unfinished, {KeyRange::under(keys::ended_run())}));
  ASSIGN_OR_RETURN(const Snapshot fleet,
                   store.read({KeyRange::under(keys::hosts()), KeyRange::under(keys::heard())}));
  std::vector<std::string> hosts = names_under(fleet, keys::hosts());
  std::erase_if(hosts, [&](const auto& host) { return !fleet.has(keys::host_record(host)); });
  std::vector<Transaction> parts = awaiting(id, hosts);
  for (const std::string& host : names_under(fleet, keys::heard())) {
    for (const auto& [key, entry] : fleet.within(KeyRange::under(keys::heard(host)))) {
      if (key != heard_key(host, id)) parts.push_back({.writes = {Write::erase(key)}});
    }
  }
  parts.push_back({.writes = {Write::erase(keys::beginning())}});
  return write_parts(store, unfinished, parts);
}

}  // namespace

Status begin_generation(Store& store, GenerationId after, records::Generation next) {
  const std::vector<Read> reads = {{KeyRange::only(keys::generation())},
                                   {KeyRange::only(keys::beginning())}};
  ASSIGN_OR_RETURN(auto now, store.transact({.reads = reads, .ordered = true}));
  if (const records::Generation last = generation_in(now); last.id() == raw(after)) {
    next.set_revision(raw(now.revision));
    next.set_began_unix_ms(std::max(next.began_unix_ms(), last.began_unix_ms() + 1));
    const Transaction first{
        .conditions = {same_generation(now)},
        .writes = {{keys::generation(), next.SerializeAsString()}, {keys::beginning(), ""}},
        .reads = reads};
    ASSIGN_OR_RETURN(now, store.transact(first));
  }
  return now.has(keys::beginning()) ? finish_beginning(store, now) : ok();
}

std::string heard_key(const std::string& host, GenerationId id) {
  return keys::heard(host, fmt::format("{:016x}", raw(id)));
}

std::string met_key(const std::string& host, GenerationId id) {
  return heard_key(host, id) + ".met";
}

records::Generation generation_in(const Snapshot& snapshot) {
  records::Generation generation;
  if (!generation.ParseFromString(snapshot.value_of(keys::generation()))) generation.Clear();
  return generation;
}

Condition same_generation(const Snapshot& snapshot) {
  const KeyRange key = KeyRange::only(keys::generation());
  return snapshot.has(key.begin) ? Condition::equals(key.begin, snapshot.value_of(key.begin))
                                 : Condition::absent(key);
}

std::vector<Read> Hearing::reads(const std::string& host) {
  return {{KeyRange::only(keys::generation())},
          {KeyRange::under(keys::awaited()), 1},
          {KeyRange::only(keys::awaited(host))},
          {KeyRange::under(keys::heard(host))}};
}

Hearing Hearing::in(const Snapshot& snapshot, const std::string& host) {
  const GenerationId id{generation_in(snapshot).id()};
  return {.generation = id,
          .recovering = !snapshot.within(KeyRange::under(keys::awaited())).empty(),
          .awaited = snapshot.has(keys::awaited(host)),
          .spoken = snapshot.has(heard_key(host, id), kSpoken),
          .given_up = snapshot.has(heard_key(host, id), kGivenUp)};
}

Result<Hearing> hearing_of(Store& store, const std::string& host) {
  ASSIGN_OR_RETURN(const auto now, read_hearing(store, host));
  return Hearing::in(now, host);
}

Status note_spoken(Store& store, GenerationId generation, const std::string& host,
                   std::span<const std::string> peers) {
  ASSIGN_OR_RETURN(const auto now, read_hearing(store, host));
  const Hearing hearing = Hearing::in(now, host);
  if (hearing.generation != generation || hearing.spoken) return ok();
  RETURN_IF_ERROR(write_parts(store, {same_generation(now)}, awaiting(generation, peers)));
  return store.transact(hearing_from(host, kSpoken, now)).status();
}

Status await_hosts(Store& store, GenerationId generation, std::span<const std::string> hosts) {
  ASSIGN_OR_RETURN(const Snapshot now, store.read({KeyRange::only(keys::generation())}));
  if (generation_in(now).id() != raw(generation)) return ok();
  return write_parts(store, {same_generation(now)}, awaiting(generation, hosts));
}

Result<bool> give_up_host(Store& store, const std::string& host) {
  Hearing hearing;
  RETURN_IF_ERROR(until_applied([&]() -> Result<bool> {
    ASSIGN_OR_RETURN(const auto now, read_hearing(store, host));
    hearing = Hearing::in(now, host);
    if (!hearing.awaited) return true;
    Transaction write = hearing_from(host, kGivenUp, now);
    write.conditions.push_back(Condition::equals(keys::awaited(host), ""));
    return try_write(store, write);
  }));
  return hearing.awaited || hearing.given_up;
}

std::vector<Write> farewell_to(const std::string& host, const Snapshot& snapshot) {
  if (snapshot.has(keys::awaited(host))) return hearing_from(host, kGivenUp, snapshot).writes;
  return {new_edition(host, snapshot)};
}

Result<Recovery> read_recovery(Store& store) {
  ASSIGN_OR_RETURN(const Snapshot now,
                   store.read({KeyRange::only(keys::generation()), KeyRange::under(keys::awaited()),
                               KeyRange::under(keys::heard())}));
  Recovery recovery{generation_in(now), names_under(now, keys::awaited()),
                    names_under(now, keys::heard())};
  std::erase_if(recovery.given_up, [&](const std::string& host) {
    return !now.has(heard_key(host, recovery.id()), kGivenUp);
  });
  return recovery;
}

Result<size_t> count_awaited(Store& store) {
  ASSIGN_OR_RETURN(const Snapshot now, store.glance({KeyRange::under(keys::awaited())}));
  return now.entries.size();
}

Condition nobody_awaited() { return Condition::absent(KeyRange::under(keys::awaited())); }

Status check_nobody_awaited(Store& store, std::string_view what, const std::string& but) {
  constexpr size_t kMostNamed = 5;
  const Read some{KeyRange::under(keys::awaited()), kMostNamed + 2};
  ASSIGN_OR_RETURN(auto now, store.transact({.reads = {some}, .ordered = true}));
  now.entries.erase(keys::awaited(but));
  if (now.entries.empty()) return ok();
  std::vector<std::string> hosts = names_under(now, keys::awaited());
  if (hosts.empty()) hosts = {"the hosts"};  // The recovery is only beginning.
  if (hosts.size() > kMostNamed) {
    hosts.resize(kMostNamed);
    hosts.back() += " and others";
  }
  return error(Code::kFailedPrecondition,
               "cannot {} while the registry is recovering: it has yet to hear from {}; see "
               "`caravan etcd recovery`",
               what, fmt::join(hosts, ", "));
}

}  // namespace caravan
