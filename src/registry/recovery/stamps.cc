#include "registry/recovery/stamps.h"

#include <absl/strings/numbers.h>
#include <openssl/crypto.h>
#include <openssl/hmac.h>

#include <algorithm>
#include <array>
#include <set>

#include "base/check.h"
#include "base/random.h"
#include "registry/records/access.h"
#include "registry/records/keys.h"
#include "registry/recovery/membership.h"

namespace caravan {
namespace {

using records::Generation;
using records::Stamp;

records::Run run_in(const Snapshot& snapshot) {
  records::Run run;
  if (!run.ParseFromString(snapshot.value_of(keys::run()))) run.Clear();
  return run;
}

constexpr size_t kSignatureBytes = 16;
constexpr int kSecretsKept = 2;

std::string signature_of(const Stamp& stamp, const std::string& secret) {
  const std::array<uint64_t, 4> facts = {stamp.generation(), stamp.run(),
                                         static_cast<uint64_t>(stamp.began_unix_ms()),
                                         static_cast<uint64_t>(stamp.revision())};
  std::array<unsigned char, EVP_MAX_MD_SIZE> signature{};
  CHECK(HMAC(EVP_sha256(), secret.data(), static_cast<int>(secret.size()),
             reinterpret_cast<const unsigned char*>(facts.data()), sizeof facts, signature.data(),
             nullptr) != nullptr);
  return {signature.begin(), signature.begin() + kSignatureBytes};
}

bool is_signed(const Stamp& stamp, const records::Run& run) {
  return std::ranges::any_of(run.secrets(), [&](const std::string& secret) {
    const std::string signature = signature_of(stamp, secret);
    const size_t end = std::min(stamp.signature().size(), kSecretsKept * kSignatureBytes);
    for (size_t at = 0; at + kSignatureBytes <= end; at += kSignatureBytes) {
      if (CRYPTO_memcmp(&stamp.signature()[at], signature.data(), kSignatureBytes) == 0)
        return true;
    }
    return false;
  });
}

// A stamp that fails the check may still be true, unless the data is from before the loss and the
// members have only ever had one key.
bool is_forged(const Stamp& stamp, const Snapshot& now) {
  const records::Run run = run_in(now);
  const Generation::Cause cause = generation_in(now).cause();
  return (cause == Generation::RESTORED || cause == Generation::ROLLED_BACK) &&
         run.secrets_size() == 1 && !is_signed(stamp, run);
}

// Whether the stamp proves that the registry once knew more than it does `now`. Its revision may
// have caught up again, but not within the same run.
Result<bool> proves_loss(Store& store, const Stamp& stamp, const Snapshot& now) {
  const records::Run run = run_in(now);
  if (!is_signed(stamp, run)) return false;
  const Generation current = generation_in(now);
  // The upgrade begins a fleet's first generation, so any other one is later than its data.
  if (stamp.generation() != current.id()) {
    return current.cause() == Generation::UPGRADED ||
           stamp.began_unix_ms() > current.began_unix_ms();
  }
  if (stamp.run() == run.id()) return stamp.revision() > raw(now.revision);
  const KeyRange end = KeyRange::only(keys::ended_run(std::to_string(stamp.run())));
  return try_write(store,
                   {.conditions = {Condition::not_written_since(end, Revision{stamp.revision()})},
                    .ordered = true});
}

Generation generation_of(uint64_t id, Generation::Cause cause, uint64_t data_id) {
  Generation generation;
  generation.set_id(id | 1);
  generation.set_cause(cause);
  generation.set_data_id(data_id);
  generation.set_began_unix_ms(unix_ms());
  return generation;
}

std::string met_key(const std::string& host, const Snapshot& snapshot) {
  return caravan::met_key(host, GenerationId{generation_in(snapshot).id()});
}

std::string brought_key(const std::string& host, const Snapshot& snapshot) {
  return met_key(host, snapshot) + ".incarnation";
}

// In this generation. A true agent rejoins first, so one that does so afterwards has no past.
Result<bool> has_registered(Store& store, const std::string& host, const Snapshot& now) {
  const KeyRange latest = KeyRange::only(keys::incarnation(host));
  const Revision beginning{generation_in(now).revision()};
  ASSIGN_OR_RETURN(const Store::Reply old,
                   store.transact({.conditions = {Condition::not_written_since(latest, beginning)},
                                   .reads = {{KeyRange::only(brought_key(host, now))}}}));
  return !old.applied && old.entries.empty();
}

// What a host brings counts once in a generation, so no host can keep a recovery going.
Status meet(Store& store, const std::string& host, const records::Memo& memo, const Snapshot& now) {
  const std::string met = met_key(host, now);
  ASSIGN_OR_RETURN(const Hearing hearing, hearing_of(store, host));
  if (now.has(met) || hearing.spoken) return ok();
  const bool remembers = memo.stamp().generation() != 0;
  ASSIGN_OR_RETURN(const bool registered, has_registered(store, host, now));
  if (remembers && !registered && !hearing.given_up) {
    std::vector<std::string> names(memo.neighbours().begin(), memo.neighbours().end());
    names.resize(is_forged(memo.stamp(), now) ? 0 : std::min(names.size(), 2 * kNeighbours));
    std::erase_if(names, [](const auto& name) { return !check_name("host", name).ok(); });
    // Once a recovery is over, a host that the registry has known was heard, or has been deleted.
    std::vector<KeyRange> ranges;
    for (const std::string& name : names) {
      if (!hearing.recovering) ranges.push_back(KeyRange::only(keys::incarnation(name)));
    }
    ASSIGN_OR_RETURN(const Snapshot known, store.glance(ranges));
    std::erase_if(names, [&](const auto& name) { return known.has(keys::incarnation(name)); });
    names.push_back(host);
    RETURN_IF_ERROR(await_hosts(store, hearing.generation, names));
  }
  Transaction meeting{.conditions = {same_generation(now), Condition::absent(KeyRange::only(met))},
                      .writes = {{met, ""}}};
  // A hook may be what has wiped the host's memo.
  const bool may_be_wiped = !remembers && (hearing.recovering || hearing.given_up) &&
                            generation_in(now).cause() != Generation::UPGRADED;
  if (may_be_wiped || check_name("roll", memo.hook()).ok()) {
    meeting.writes.push_back(
        {keys::forgotten_hook(host), may_be_wiped ? keys::kAnyRoll : memo.hook()});
  }
  // Its roll's cordon and hold may have been lost, and the hook may yet reboot or wipe it.
  if (check_name("roll", memo.hook()).ok()) {
    const KeyRange cordon = KeyRange::only(keys::cordoned(host));
    const KeyRange hold = KeyRange::only(keys::held(host));
    ASSIGN_OR_RETURN(const Snapshot before, store.read({cordon, hold}));
    if (!before.has(hold.begin)) meeting.writes.push_back({hold.begin, memo.hook()});
    if (!before.value_of(cordon.begin).starts_with(keys::kBy)) {
      meeting.writes.push_back(
          {cordon.begin,
           fmt::format("{}roll {}\nits hook may still run, and etcd has forgotten that roll",
                       keys::kBy, memo.hook())});
    }
  }
  return store.transact(meeting).status();
}

// Whether the agent that registered as `record` still has its name. It loses it to a later
// registration, and to any that was given out in this generation, whatever its number.
Result<bool> reinstate(Store& store, const records::Host& record, const Snapshot& now) {
  const std::string& host = record.name();
  RETURN_IF_ERROR(validate(record, keys::host_record(host)));
  const KeyRange latest = KeyRange::only(keys::incarnation(host));
  const std::string number = std::to_string(record.incarnation());
  const std::string brought = brought_key(host, now);
  uint64_t recorded = 0;
  if (!absl::SimpleAtoi(now.value_of(latest.begin), &recorded)) recorded = 0;
  const Revision since = now.has(brought, now.value_of(latest.begin))
                             ? now.revision
                             : Revision{generation_in(now).revision()};
  Transaction write{
      .conditions = {same_generation(now), Condition::not_written_since(latest, since)},
      .reads = {{latest}, {KeyRange::only(keys::host_record(host))}},
      .ordered = true};
  // Data that the host has never seen may have given its number to an earlier agent of its own.
  const auto known = decode<records::Host>(now, keys::host_record(host));
  const bool is_own = known.ok() && known->api_address() == record.api_address() &&
                      known->badge() == record.badge();
  const int64_t era = known.ok() ? known->era_unix_ms() : 0;
  const bool counted_apart = era != 0 && record.era_unix_ms() != 0 && era != record.era_unix_ms();
  if (counted_apart ? era < record.era_unix_ms() : recorded < record.incarnation()) {
    write.writes = {{latest.begin, number},
                    {brought, number},
                    {keys::host_record(host), record.SerializeAsString()}};
  } else if (recorded == record.incarnation() && is_own) {
    write.writes = {{keys::host_record(host), record.SerializeAsString()}};
  }
  ASSIGN_OR_RETURN(const Store::Reply after, store.transact(write));
  const auto holder = decode<records::Host>(after, keys::host_record(host));
  return after.has(latest.begin, number) && holder.ok() &&
         holder->incarnation() == record.incarnation() &&
         holder->api_address() == record.api_address();
}

// The next few names under `prefix` after the host's own, going round.
Status add_next_names(Store& store, const std::string& prefix, const std::string& own,
                      bool only_recorded, std::set<std::string>& names) {
  constexpr size_t kKeysAtOnce = 4 * kNeighbours;
  const size_t wanted = names.size() + kNeighbours;
  for (KeyRange rest : {KeyRange{own, KeyRange::under(prefix).end}, KeyRange{prefix, own}}) {
    for (bool more = true; more && names.size() < wanted;) {
      ASSIGN_OR_RETURN(const auto page, store.transact({.reads = {{rest, kKeysAtOnce}}}));
      more = page.entries.size() == kKeysAtOnce;
      if (more) rest.begin = page.entries.rbegin()->first + '\0';
      const std::vector<std::string> found = names_under(page, prefix);
      std::vector<KeyRange> ranges;
      for (const std::string& name : found) {
        if (only_recorded) ranges.push_back(KeyRange::only(keys::host_record(name)));
      }
      ASSIGN_OR_RETURN(const Snapshot records, store.glance(ranges));
      for (const std::string& name : found) {
        if (names.size() < wanted && (!only_recorded || records.has(keys::host_record(name))))
          names.insert(name);
      }
    }
  }
  return ok();
}

}  // namespace

Status open_generation(Store& store, const MemberStart& start) {
  const Transaction look{.reads = {{KeyRange::only(keys::generation())},
                                   {KeyRange::only(keys::run())},
                                   {KeyRange::only(keys::restored())},
                                   {KeyRange::under(keys::hosts()), 1}},
                         .ordered = true};
  Store::Reply now;
  const Status running = until_applied([&]() -> Result<bool> {
    ASSIGN_OR_RETURN(now, store.transact(look));
    const records::Run last = run_in(now);
    records::Run run;
    run.set_id(mix(start.random, raw(now.revision)));
    run.add_secrets(start.secret);
    for (const std::string& secret : last.secrets()) {
      if (secret != start.secret && run.secrets_size() < kSecretsKept) run.add_secrets(secret);
    }
    // A snapshot of 0.1.0 does not say which key the members have had since. This stands for it.
    if (last.id() == 0 && now.has(keys::restored()))
      run.add_secrets(start.secret + std::to_string(start.random));
    const KeyRange key = KeyRange::only(keys::run());
    const Transaction change{.conditions = {Condition::not_written_since(key, now.revision)},
                             .writes = {{key.begin, run.SerializeAsString()},
                                        {keys::ended_run(std::to_string(last.id())), ""}},
                             .reads = {{key}}};
    ASSIGN_OR_RETURN(const auto after, store.transact(change));
    return run_in(after).id() == run.id();
  });
  if (!absl::IsResourceExhausted(running)) RETURN_IF_ERROR(running);  // A full etcd still reads.

  const Generation last = generation_in(now);
  const bool is_empty = now.within(KeyRange::under(keys::hosts())).empty();
  const Generation::Cause cause = last.id() != 0 || now.has(keys::restored()) ? Generation::RESTORED
                                  : is_empty                                  ? Generation::NEW
                                             : Generation::UPGRADED;
  const bool stands = last.id() != 0 && last.data_id() == start.data_id;
  return begin_generation(store, GenerationId{stands ? 0 : last.id()},
                          generation_of(start.random, cause, start.data_id));
}

std::vector<KeyRange> stamp_keys() {
  return {KeyRange::only(keys::generation()), KeyRange::only(keys::beginning()),
          KeyRange::only(keys::run()), KeyRange::only(keys::heard_edition())};
}

Stamp stamp_of(const Snapshot& snapshot) {
  const Generation generation = generation_in(snapshot);
  const records::Run run = run_in(snapshot);
  Stamp stamp;
  stamp.set_generation(generation.id());
  stamp.set_began_unix_ms(generation.began_unix_ms());
  stamp.set_run(run.id());
  stamp.set_revision(raw(snapshot.revision));
  // Members that go back may know only the earlier secret, and empty ones only the later.
  for (const std::string& secret : run.secrets())
    *stamp.mutable_signature() += signature_of(stamp, secret);
  return stamp;
}

bool must_rejoin(const calls::Request& request, const Snapshot& snapshot) {
  const uint64_t generation = generation_in(snapshot).id();
  if (generation == 0 || !request.has_stamp()) return false;
  const Stamp& stamp = request.stamp();
  return stamp.generation() != generation || stamp.run() != run_in(snapshot).id() ||
         stamp.revision() > raw(snapshot.revision) || snapshot.has(keys::beginning());
}

Status stamp_answer(Store& store, const std::string& host, const calls::Request& request,
                    const Snapshot& snapshot, calls::Answer& answer) {
  *answer.mutable_stamp() = stamp_of(snapshot);
  answer.set_must_rejoin(must_rejoin(request, snapshot));
  const std::string roster = snapshot.value_of(keys::heard_edition());
  if (answer.must_rejoin() || !request.has_neighbours() || request.neighbours().roster() == roster)
    return ok();
  std::set<std::string> names = {host};
  RETURN_IF_ERROR(add_next_names(store, keys::heard(), keys::heard(host), true, names));
  RETURN_IF_ERROR(add_next_names(store, keys::awaited(), keys::awaited(host), false, names));
  names.erase(host);
  answer.mutable_neighbours()->set_roster(roster);
  answer.mutable_neighbours()->mutable_names()->Add(names.begin(), names.end());
  std::vector<KeyRange> ranges;
  ranges.reserve(names.size());
  for (const std::string& name : names) ranges.push_back(KeyRange::only(keys::host_record(name)));
  ASSIGN_OR_RETURN(const Snapshot hosts, store.glance(ranges));
  for (const auto& [key, entry] : hosts.entries) {
    if (const auto record = decode<records::Host>(hosts, key); record.ok())
      *answer.mutable_neighbours()->add_peers() = peer_of(*record);
  }
  return ok();
}

Status rejoin(Store& store, const std::string& host, const calls::Rejoining& rejoining,
              calls::Answer& answer) {
  const Stamp& stamp = rejoining.memo().stamp();
  std::vector<KeyRange> ranges = stamp_keys();
  ranges.push_back(KeyRange::under(keys::heard(host)));
  ranges.push_back(KeyRange::only(keys::incarnation(host)));
  ranges.push_back(KeyRange::only(keys::host_record(host)));
  Snapshot now;
  RETURN_IF_ERROR(until_applied([&]() -> Result<bool> {
    ASSIGN_OR_RETURN(now, store.read(ranges));
    ASSIGN_OR_RETURN(const bool lost, proves_loss(store, stamp, now));
    if (!lost && !now.has(keys::beginning())) return true;
    const Generation last = generation_in(now);
    Generation next = generation_of(hash_text(stamp.signature(), mix(run_in(now).id(), last.id())),
                                    Generation::ROLLED_BACK, last.data_id());
    next.set_began_unix_ms(std::max(next.began_unix_ms(), stamp.began_unix_ms() + 1));
    RETURN_IF_ERROR(begin_generation(store, GenerationId{lost ? last.id() : 0}, next));
    return false;
  }));
  bool has_name = true;
  if (const uint64_t current = generation_in(now).id();
      current != 0 && current != stamp.generation()) {
    if (rejoining.has_record()) {
      ASSIGN_OR_RETURN(has_name, reinstate(store, rejoining.record(), now));
    } else if (rejoining.memo().registration().name() == host) {
      // The machine may have got the name after the snapshot. Its new agent has none to lose yet.
      RETURN_IF_ERROR(reinstate(store, rejoining.memo().registration(), now).status());
    }
    if (has_name) RETURN_IF_ERROR(meet(store, host, rejoining.memo(), now));
  }
  answer.set_yes(has_name);
  *answer.mutable_stamp() = stamp_of(now);
  return ok();
}

}  // namespace caravan
