#include "registry/records/events.h"

#include <cstdlib>
#include <set>
#include <utility>

#include "base/random.h"
#include "registry/records/access.h"
#include "registry/records/keys.h"

namespace caravan {
namespace {

// In revisions: how far behind the last key a new one may be.
constexpr int64_t kSlack = 1024;

std::string first_key_of(int64_t revision) {
  return fmt::format("{}{:016x}", keys::events(), std::max<int64_t>(revision, 0));
}

KeyRange from(const std::string& key) { return {key, KeyRange::under(keys::events()).end}; }

// No writer can have known the revision of such a key.
bool is_forged(const std::string& key, const Snapshot& snapshot) {
  return key >= first_key_of(raw(snapshot.revision));
}

// By its writer's clock. An agent that was cut off records events long after they happened.
int64_t recorded_unix_ms(const std::string& key) {
  const size_t start = std::min(key.size(), first_key_of(0).size() + 1);
  return std::strtoll(key.c_str() + start, nullptr, 16);
}

// Such an event is dated by that host's clock, and not by an operator's.
bool is_an_agents_own(const api::Event& event) {
  return !event.hosts().empty() && event.who() == event.hosts(0);
}

Result<Revision> current_revision(Store& store) {
  ASSIGN_OR_RETURN(const Snapshot nothing, store.glance({KeyRange::only(keys::events())}));
  return nothing.revision;
}

Result<api::Event> event_in(const Snapshot& snapshot, const std::string& key) {
  return decode<api::Event>(snapshot, key);
}

std::string abridged(const std::string& text) {
  constexpr size_t kMostBytes = 1000;
  return printable(text.size() > kMostBytes ? text.substr(0, kMostBytes) + "..." : text);
}

bool matches(const api::Event& event, const EventFilter& filter) {
  return (filter.who.empty() || filter.who == event.who()) &&
         (filter.host.empty() || std::ranges::count(event.hosts(), filter.host) > 0) &&
         (filter.by_agents_but.empty() ||
          (is_an_agents_own(event) && event.who() != filter.by_agents_but)) &&
         event.migration().starts_with(filter.migration) &&
         event.time_unix_ms() >= filter.since_unix_ms;
}

}  // namespace

api::Event event_of(const std::string& who, const Deed& deed) {
  api::Event event;
  event.set_id(fmt::format("e-{:016x}", fresh_seed()));
  event.set_time_unix_ms(unix_ms());
  event.set_who(who);
  event.set_action(deed.action);
  event.set_what(abridged(deed.what));
  event.set_error(abridged(deed.error));
  if (check_name("migration", deed.migration).ok()) event.set_migration(deed.migration);
  for (const std::string& host : deed.hosts) {
    if (check_name("host", host).ok()) event.add_hosts(host);
  }
  return event;
}

Status record_events(Store& store, std::span<const api::Event> events) {
  ASSIGN_OR_RETURN(Revision known, current_revision(store));
  return until_applied([&]() -> Result<bool> {
    const std::string stem =
        fmt::format("{}-{:012x}-{}-", first_key_of(raw(known)), unix_ms(), events.front().id());
    const KeyRange far_ahead = from(first_key_of(raw(known) + kSlack));
    Transaction write{.conditions = {Condition::absent(far_ahead)},
                      .reads = {{from(stem), kMostEventsAtOnce}}};
    for (const api::Event& event : events) {
      write.writes.push_back(
          {fmt::format("{}{:02}", stem, write.writes.size()), event.SerializeAsString()});
    }
    ASSIGN_OR_RETURN(const Store::Reply reply, store.transact(write));
    known = reply.revision;

    Transaction clearing;
    for (const auto& [key, entry] : reply.entries) {
      if (is_forged(key, reply)) clearing.writes.push_back(Write::erase(key));
    }
    if (!clearing.writes.empty()) RETURN_IF_ERROR(store.transact(clearing).status());
    return reply.applied;
  });
}

Status expire_events(Store& store, const std::string& host, Duration age) {
  ASSIGN_OR_RETURN(const std::vector<api::Event> witness,
                   EventReader(store, {.limit = 1, .by_agents_but = host}).next());
  if (witness.empty()) return ok();
  const int64_t now = unix_ms();
  const int64_t before = std::clamp<int64_t>(witness.front().time_unix_ms(), 0, now) - age / 1ms;

  // What a clock that is far ahead has dated neither stops the sweep nor outstays those after it.
  std::vector<Write> passed;
  for (std::string cursor = keys::events();;) {
    ASSIGN_OR_RETURN(const Store::Reply oldest,
                     store.transact({.reads = {{from(cursor), kMostEventsAtOnce}}}));
    std::vector<Write> erasures;
    bool more = !oldest.entries.empty();
    for (const auto& [key, entry] : oldest.entries) {
      const Result<api::Event> event = event_in(oldest, key);
      cursor = key + '\0';
      if (!event.ok()) {
        erasures.push_back(Write::erase(key));
        continue;
      }
      const bool ahead = event->time_unix_ms() > now + age / 1ms;
      more = ahead || event->time_unix_ms() < before;
      if (!more) break;
      passed.push_back(Write::erase(key));
      if (!ahead) std::ranges::move(std::exchange(passed, {}), std::back_inserter(erasures));
    }
    for (std::span rest(erasures); !rest.empty();) {
      const auto some = rest.first(std::min(rest.size(), kMostEventsAtOnce));
      RETURN_IF_ERROR(store.transact({.writes = {some.begin(), some.end()}}).status());
      rest = rest.subspan(some.size());
    }
    if (!more) return ok();
  }
}

Result<std::vector<api::Event>> EventReader::next() {
  std::vector<api::Event> events;
  if (cursor_.empty()) {
    ASSIGN_OR_RETURN(events, latest());
  } else {
    ASSIGN_OR_RETURN(const Snapshot news, store_.glance({from(floor_)}));
    const bool gone = cursor_ != keys::events() && !news.has(cursor_);
    ASSIGN_OR_RETURN(events, gone ? find_place_again() : take(news));
  }
  // An agent that was cut off from etcd records its events late.
  std::ranges::stable_sort(events, {}, &api::Event::time_unix_ms);
  return events;
}

// etcd may have been restored, and then new events have lower keys. So this goes by the time.
Result<std::vector<api::Event>> EventReader::find_place_again() {
  constexpr Duration kClockSkew = 1min;
  EventFilter lately = filter_;
  lately.limit = 0;
  const int64_t last_read_ms = std::clamp<int64_t>(recorded_unix_ms(cursor_), 0, unix_ms());
  lately.since_unix_ms = std::max(filter_.since_unix_ms, last_read_ms - kClockSkew / 1ms);
  EventReader anew(store_, std::move(lately));
  anew.given_ = given_;
  ASSIGN_OR_RETURN(std::vector<api::Event> events, anew.latest());
  cursor_ = std::move(anew.cursor_);
  floor_ = std::move(anew.floor_);
  read_ = std::move(anew.read_);
  given_ = std::move(anew.given_);
  return events;
}

// etcd cannot read backwards without reading everything, so this reads ever longer stretches.
Result<std::vector<api::Event>> EventReader::latest() {
  ASSIGN_OR_RETURN(const Revision now, current_revision(store_));
  Snapshot found{now};
  std::set<std::string> wanted;
  bool too_old = false;
  for (int64_t end = raw(now), width = kSlack;
       end > 0 && !too_old && (filter_.limit == 0 || wanted.size() < filter_.limit);
       end -= width, width *= 4) {
    ASSIGN_OR_RETURN(Snapshot stretch,
                     store_.read_at(now, {{first_key_of(end - width), first_key_of(end)}}));
    floor_ = first_key_of(end - width);
    bool any_recent = false;
    std::set<std::string> clocks;
    for (const auto& [key, entry] : stretch.entries) {
      const Result<api::Event> event = event_in(stretch, key);
      if (!event.ok()) continue;
      any_recent |= recorded_unix_ms(key) >= filter_.since_unix_ms;
      if (is_an_agents_own(*event)) clocks.insert(event->who());
      if (matches(*event, filter_)) wanted.insert(event->id());
    }
    too_old = !any_recent && clocks.size() > 1;  // One clock alone may be behind.
    found.entries.merge(stretch.entries);
  }
  cursor_ = keys::events();
  std::vector<api::Event> events = take(found);
  if (filter_.limit > 0 && events.size() > filter_.limit)
    events.erase(events.begin(), events.end() - static_cast<ptrdiff_t>(filter_.limit));
  return events;
}

std::vector<api::Event> EventReader::take(const Snapshot& snapshot) {
  constexpr size_t kRemembered = 100'000;
  std::vector<api::Event> events;
  for (const auto& [key, entry] : snapshot.entries) {
    if (is_forged(key, snapshot)) break;
    if (!read_.insert(key).second) continue;
    cursor_ = std::max(cursor_, key);
    Result<api::Event> event = event_in(snapshot, key);
    if (!event.ok() || !matches(*event, filter_) || !given_.ids.insert(event->id()).second)
      continue;
    given_.oldest_first.push_back(event->id());
    events.push_back(*std::move(event));
  }
  for (; given_.ids.size() > kRemembered; given_.oldest_first.pop_front())
    given_.ids.erase(given_.oldest_first.front());
  const int64_t last = std::strtoll(cursor_.substr(keys::events().size(), 16).c_str(), nullptr, 16);
  floor_ = std::max(floor_, first_key_of(last - kSlack));
  read_.erase(read_.begin(), read_.lower_bound(floor_));
  return events;
}

}  // namespace caravan
