#include "registry/calls/presence.h"

#include <absl/strings/str_split.h>

#include "base/batches.h"
#include "base/random.h"
#include "registry/calls/sync.h"
#include "registry/records/access.h"
#include "registry/records/keys.h"
#include "registry/recovery/stamps.h"

namespace caravan {
namespace {

// After a longer gap between ticks the member has stood still, or has been without etcd.
constexpr Duration kLongestGap = 2s;
constexpr Duration kMissed = 2 * kAliveInterval;
static_assert(kLongestGap + kAliveInterval < kLongestSilence);
constexpr size_t kSmallestCrowd = 16;
constexpr Duration kReturning = 10s;  // A crowd is coming back if so many have within this time.

// All that the answer depends on, beside what is in etcd.
uint64_t question_in(calls::Request request) {
  request.clear_seen();
  request.clear_neighbours();
  request.mutable_stamp()->clear_revision();
  request.mutable_stamp()->clear_signature();
  request.mutable_stamp()->clear_run();
  request.mutable_sync()->clear_sequence();
  request.mutable_sync()->clear_figures();
  return hash_text(request.SerializeAsString());
}

calls::Answer later(const char* why) {
  calls::Answer answer;
  answer.set_code(static_cast<int>(Code::kUnavailable));
  answer.set_error(why);
  return answer;
}

// A host that has only just registered has none.
bool is_a_members(const std::optional<std::string>& keeper) { return keeper && keeper != "new"; }

void mirror(std::set<std::string>& names, const std::string& prefix, const Write& change) {
  if (!change.key.starts_with(prefix)) return;
  const std::string name = change.key.substr(prefix.size());
  names.erase(name);
  if (change.value) names.insert(name);
}

}  // namespace

Presence::Presence(std::shared_ptr<Store> store, uint64_t id, std::function<Instant()> now)
    : store_(std::move(store)), id_(fmt::format("{:016x}", id)), now_(std::move(now)) {}

bool Presence::is_current(Instant now) const {
  return ticked_at_ && now - *ticked_at_ <= kLongestGap;
}

void Presence::note_life(Host& host) {
  const Instant now = host.shown_at = now_();
  if (now - std::exchange(host.heard_at, now) <= kMissed || !host.keeper) return;
  returns_.push_back(now);
  if (returns_.size() > kSmallestCrowd) returns_.pop_front();
}

void Presence::excuse(const std::string& name) {
  const MutexLock lock(mutex_);
  if (const auto found = hosts_.find(name); found != hosts_.end()) note_life(found->second);
  doubted_at_ = now_();
}

std::optional<calls::Answer> Presence::recall(const std::string& name,
                                              const calls::Request& request) {
  const uint64_t question = question_in(request);
  const MutexLock lock(mutex_);
  Host& host = hosts_[name];
  std::optional<calls::Answer> known = from_memory(host, request, question);
  if (known && known->code() != 0) return known;
  if (now_() - host.heard_at > kMissed) doubted_at_ = now_();
  note_life(host);
  return known;
}

std::optional<calls::Answer> Presence::from_memory(Host& host, const calls::Request& request,
                                                   uint64_t question) {
  const calls::Sync& sync = request.sync();
  if (sync.has_figures()) {  // All else in it is safe to come late.
    if (request.incarnation() == host.latest.first && sync.sequence() < host.latest.second)
      return later("a later heartbeat has overtaken this one");
    host.latest = {request.incarnation(), sync.sequence()};
  }

  if (request.has_neighbours() && request.neighbours().roster() == roster_) host.roster = roster_;
  host.drifted.reset();
  const bool has_news = sync.has_inventory() || is_news(host.figures, sync.figures()) ||
                        needs_neighbours(host, request) ||
                        request.stamp().revision() > stamp_.revision();
  if (!is_current(now_()) || !host.answer || host.question != question || has_news)
    return std::nullopt;
  if (host.figures.SerializeAsString() != sync.figures().SerializeAsString())
    host.drifted = sync.figures();
  calls::Answer same;
  *same.mutable_synced() = *host.answer;
  *same.mutable_stamp() = stamp_;
  return same;
}

Result<calls::Answer> Presence::hear(const std::string& name, const calls::Request& request,
                                     const Answerer& afresh) {
  if (std::optional<calls::Answer> known = recall(name, request)) return *std::move(known);
  return answer(name, request, afresh);
}

Result<calls::Answer> Presence::answer(const std::string& name, const calls::Request& request,
                                       const Answerer& afresh) {
  const calls::Sync& sync = request.sync();
  const uint64_t question = question_in(request);
  MutexLock lock(mutex_);
  const Instant now = now_();
  Host& host = hosts_[name];
  if (std::optional<calls::Answer> known = from_memory(host, request, question))
    return *std::move(known);

  host.forget_answer();
  const uint64_t edition = host.edition;
  const std::string keeper = fmt::format("{} {}", id_, host.lapses);
  lock.unlock();
  Result<calls::Answer> answer = afresh(keeper);
  lock.lock();
  if (!answer.ok() || answer->overtaken() || !answer->has_synced()) return answer;
  has_answered_ = true;
  if (host.edition == edition && answer->has_neighbours())
    host.roster = answer->neighbours().roster();
  if (host.edition == edition && answer->synced().settled() && !sync.has_inventory()) {
    host.question = question;
    host.answer = answer->synced();
    host.figures = sync.figures();
    host.stored_at = now;
  }
  return answer;
}

bool Presence::needs_neighbours(const Host& host, const calls::Request& request) const {
  const std::string& has = request.neighbours().roster();
  if (!request.has_neighbours() || has == roster_) return false;
  return has != host.roster || !host.recorded || !host.met || !awaited_.empty();
}

Status Presence::tick() {
  ASSIGN_OR_RETURN(const Snapshot head, store_->glance(stamp_keys()));
  RETURN_IF_ERROR(catch_up(head));
  RETURN_IF_ERROR(show_life());
  MutexLock lock(mutex_);
  stamp_ = stamp_of(head);
  std::vector<Transaction> writes = give_up_silent();
  add_drift(writes);
  lock.unlock();
  for (const auto some : batches_of(std::span(std::as_const(writes)), kMaxGroup)) {
    Transaction batch;
    batch.add_parts({some.begin(), some.end()});
    RETURN_IF_ERROR(store_->transact(batch).status());
  }
  return ok();
}

Status Presence::show_life() {
  constexpr std::chrono::seconds kLife = 3s;
  MutexLock lock(mutex_);
  if (!has_answered_) return ok();
  const bool shown = keepers_.contains(id_);
  lock.unlock();
  if (shown) return store_->renew_lease(lease_).status();
  ASSIGN_OR_RETURN(lease_, store_->grant_lease(kLife));
  return store_->transact({.writes = {{keys::keeper(id_), "", lease_}}}).status();
}

Status Presence::catch_up(const Snapshot& head) {
  if (head.revision == seen_) return ok();
  if (seen_ != Revision::kNone && seen_ < head.revision) {
    const Result<std::vector<Write>> changes = store_->changes(seen_, head.revision);
    if (!absl::IsOutOfRange(changes.status())) {
      RETURN_IF_ERROR(changes.status());
      const MutexLock lock(mutex_);
      for (const Write& change : *changes) note(change);
      seen_ = head.revision;
      return ok();
    }
  }

  ASSIGN_OR_RETURN(
      const Snapshot all,
      store_->glance({KeyRange::under(keys::hosts()), KeyRange::under(keys::keeper()),
                      KeyRange::under(keys::awaited()), KeyRange::only(keys::heard_edition())}));
  const MutexLock lock(mutex_);
  keepers_.clear();
  awaited_.clear();
  ring_.clear();
  for (auto& [name, host] : hosts_) host = {.lapses = host.lapses, .edition = host.edition + 1};
  for (const auto& [key, entry] : all.entries) note({key, entry.value});
  seen_ = all.revision;
  return ok();
}

void Presence::note(const Write& change) {
  const std::string& key = change.key;
  const bool was_whole = awaited_.empty();
  mirror(keepers_, keys::keeper(), change);
  mirror(awaited_, keys::awaited(), change);
  if (key == keys::heard_edition()) note_roster(change.value.value_or(""));
  // A new run voids nothing, since this member has seen that it lost no data. Hosts rejoin by and
  // by.
  if (key == keys::revocations() || key == keys::generation() || was_whole != awaited_.empty()) {
    for (auto& [name, host] : hosts_) {
      host.forget_answer();
      host.roster.reset();
    }
  }
  const std::vector<std::string> parts = absl::StrSplit(key, '/');
  for (const std::string& name : parts) {
    note_ring(name, change);
    if (key == keys::roster(name)) return;
    if (key == keys::alive(name)) {
      Host& host = hosts_[name];
      const std::optional<std::string> was = std::exchange(host.keeper, std::nullopt);
      if (change.value) host.keeper = change.value->substr(0, change.value->find(' '));
      if (is_a_members(was) && is_a_members(host.keeper) && was != host.keeper) ++moves_;
      if (host.keeper == id_ && host.heard_at != Instant()) return;
      if (!was) host.heard_at = now_();
      note_life(host);
    }
    const auto named = hosts_.find(name);
    if (named == hosts_.end()) continue;
    Host& host = named->second;
    if (key == keys::incarnation(name)) {
      host.latest = {};
      doubted_at_ = now_();
    }
    if (key != keys::figures(name) || change.value != host.figures.SerializeAsString())
      host.forget_answer();
  }
}

void Presence::note_ring(const std::string& name, const Write& change) {
  const std::string place = keys::heard(name);
  const bool is_record = change.key == keys::host_record(name);
  if (!is_record && !change.key.starts_with(place)) return;
  Host& host = hosts_[name];
  (is_record ? host.recorded : host.met) = change.value.has_value();
  ring_.erase(place);
  if (host.recorded && host.met) ring_[place] = &host;
}

// An edition names the host that has come or gone, which is news only to the few before it. Some of
// those may be so new that the others do not count them yet.
void Presence::note_roster(const std::string& edition) {
  roster_ = edition;
  auto before = ring_.upper_bound(keys::heard(edition.substr(0, edition.find(' '))));
  for (size_t i = 0; i < std::min(2 * kNeighbours, ring_.size()); ++i) {
    before = std::prev(before == ring_.begin() ? ring_.end() : before);
    before->second->forget_answer();
    before->second->roster.reset();
  }
}

// Those whose beacons used to arrive, and have been missing for too long.
std::set<std::string> Presence::without_beacon(Instant now) {
  size_t sending = 0;
  std::map<std::string, Instant> stopped;
  for (const auto& [name, host] : hosts_) {
    if (!host.keeper) continue;
    const Instant beacon_at = beacons_.latest(hash_text(name));
    // If a host has long outlived its beacons, something blocks them.
    if (beacon_at == Instant() || host.heard_at - beacon_at > 2 * kLongestSilence) continue;
    ++sending;
    if (now - beacon_at > Beacons::kGap)
      stopped[name] = std::max({beacon_at, host.shown_at, listening_since_});
  }
  if (stopped.size() > std::max(kSmallestCrowd, sending / 10)) deaf_at_ = now;
  const bool hears = now - std::max(deaf_at_, beacons_.lossy_at()) >= kLongestSilence;
  std::set<std::string> names;
  for (const auto& [name, since] : stopped) {
    if (now - since >= (hears ? kLongestSilence : kCrowdsSilence)) names.insert(name);
  }
  return names;
}

std::vector<Transaction> Presence::give_up_silent() {
  const Instant now = now_();
  if (!is_current(now)) doubted_at_ = listening_since_ = now;
  ticked_at_ = now;
  count_ = hosts_.size();

  std::set<std::string> silent = without_beacon(now);
  size_t minded = 0;
  std::vector<std::string> missed;
  for (auto& [name, host] : hosts_) {
    if (!host.keeper) continue;
    if (host.keeper != id_ && keepers_.contains(*host.keeper)) {
      host.heard_at = now;
      silent.erase(name);
      continue;
    }
    ++minded;
    if (now - host.heard_at <= kMissed) continue;
    missed.push_back(name);
    if (host.keeper != id_) doubted_at_ = now;
  }
  // A member that goes on hearing most of its hosts in time is not why the rest are silent.
  const bool doubts = 2 * missed.size() > minded || now - doubted_at_ < kLongestSilence;
  if (doubts && missed.size() > std::max(kSmallestCrowd, minded / 10)) crowd_missed_at_ = now;
  // Most of a lost member's hosts find another before they are missed, and the rest queue behind.
  if (moves_ > static_cast<double>(std::max(kSmallestCrowd, hosts_.size() / 10)))
    crowd_missed_at_ = now;
  moves_ *= 0.9;

  // The last of a crowd come back long after the rest.
  const bool awaits_a_crowd =
      crowd_missed_at_ != Instant() && now - crowd_missed_at_ < kCrowdsSilence;
  const bool returning = returns_.size() == kSmallestCrowd && now - returns_.front() < kReturning;
  const Duration limit = !awaits_a_crowd ? kLongestSilence
                         : returning     ? kReturningCrowdsSilence
                                         : kCrowdsSilence;
  for (const std::string& name : missed) {
    if (now - std::max(hosts_[name].heard_at, listening_since_) >= limit) silent.insert(name);
  }
  std::vector<Transaction> erasures;
  for (const std::string& name : silent) {
    Host& host = hosts_[name];
    ++host.lapses;
    host.forget_answer();
    const std::string key = keys::alive(name);
    erasures.push_back({.conditions = {Condition::not_written_since(KeyRange::only(key), seen_)},
                        .writes = {Write::erase(key)}});
  }
  return erasures;
}

// Guests split pages all the time, so a tick stores all figures that are due in one write. Readers
// check them, as they do any record.
void Presence::add_drift(std::vector<Transaction>& writes) {
  // Figures are up to a heartbeat old when they are stored, and then wait for a tick.
  constexpr Duration kDue = kOldestFigures - kAliveInterval - 2 * kTickInterval;
  const Instant now = now_();
  for (auto& [name, host] : hosts_) {
    if (!host.drifted || !host.answer || now - host.stored_at < kDue) continue;
    host.figures = std::exchange(host.drifted, std::nullopt).value_or(host.figures);
    host.stored_at = now;
    const std::string key = keys::figures(name);
    writes.push_back({.conditions = {caravan::is_current({name, host.latest.first}),
                                     Condition::not_written_since(KeyRange::only(key), seen_)},
                      .writes = {{key, host.figures.SerializeAsString()}}});
  }
}

}  // namespace caravan
