#include "registry/store/key_history.h"

#include <algorithm>

namespace caravan {
namespace {

std::optional<Snapshot::Entry> take_entry(Write& write) {
  if (!write.value) return std::nullopt;
  return Snapshot::Entry{*std::move(write.value), write.lease};
}

// Null if the key was first written later.
const auto* version_at(const auto& versions, Revision revision) {
  const auto later = std::ranges::partition_point(
      versions, [&](const auto& version) { return version.written <= revision; });
  return later == versions.begin() ? nullptr : &*std::prev(later);
}

}  // namespace

KeyHistory::KeyHistory(Revision revision, std::vector<Change> keys)
    : earliest_(revision), latest_(revision) {
  for (Change& each : keys) {
    const auto key = keys_.try_emplace(keys_.end(), std::move(each.write.key));
    key->second.push_back({each.revision, take_entry(each.write)});
  }
}

void KeyHistory::add(Change change) {
  const auto key = keys_.try_emplace(std::move(change.write.key)).first;
  auto& versions = key->second;
  latest_ = change.revision;
  if (versions.empty() || versions.back().written != latest_) {
    versions.push_back({latest_, std::nullopt});
    events_.push_back({latest_, key});
  }
  versions.back().entry = take_entry(change.write);
}

void KeyHistory::forget_before(Revision revision) {
  for (; !events_.empty() && events_.front().revision <= revision; events_.pop_front()) {
    const Event& event = events_.front();
    auto& versions = event.key->second;
    if (versions.front().written < event.revision) versions.erase(versions.begin());
    if (versions.size() > 1) continue;
    versions.shrink_to_fit();
    if (!versions.front().entry) keys_.erase(event.key);
  }
  earliest_ = std::max(earliest_, revision);
}

// Calls `visit(key, written, entry)` for the keys that exist then, until it returns false.
template <typename Visit>
void KeyHistory::scan(const KeyRange& range, Revision revision, Visit visit) const {
  for (auto key = keys_.lower_bound(range.begin); key != keys_.end() && key->first < range.end;
       ++key) {
    const Version* const version = version_at(key->second, revision);
    if (version && version->entry && !visit(key->first, version->written, *version->entry)) return;
  }
}

bool KeyHistory::holds(const Condition& condition) const {
  bool holds = !condition.value;  // For an empty range.
  scan(condition.range, latest_, [&](const auto&, Revision written, const Snapshot::Entry& entry) {
    holds = condition.value ? entry.value == *condition.value : written <= condition.revision;
    return holds;
  });
  return holds;
}

bool KeyHistory::gather(const Transaction& transaction, std::vector<const Read*>& reads) const {
  for (const Read& read : transaction.reads) reads.push_back(&read);
  if (!std::ranges::all_of(transaction.conditions, [&](const auto& each) { return holds(each); }))
    return false;
  for (const Transaction& part : transaction.parts) gather(part, reads);
  return true;
}

std::optional<Store::Reply> KeyHistory::answer(const Transaction& transaction) const {
  std::vector<const Read*> reads;
  Store::Reply reply{{latest_}, gather(transaction, reads)};
  for (const Read* const read : reads) {
    const Revision revision = read->revision == Revision::kNone ? latest_ : read->revision;
    if (revision < earliest_ || revision > latest_) return std::nullopt;
    size_t count = 0;
    scan(read->range, revision, [&](const auto& key, Revision, const Snapshot::Entry& entry) {
      reply.entries.insert_or_assign(reply.entries.end(), key, entry);
      return ++count != read->limit;
    });
  }
  return reply;
}

Result<std::vector<Write>> KeyHistory::changes(Revision after, Revision until) const {
  if (after < earliest_ || until > latest_)
    return error(Code::kOutOfRange, "those changes are not known");
  std::vector<Write> writes;
  for (auto event = std::ranges::upper_bound(events_, after, {}, &Event::revision);
       event != events_.end() && event->revision <= until; ++event) {
    Write& write = writes.emplace_back(Write::erase(event->key->first));
    if (const auto& entry = version_at(event->key->second, event->revision)->entry)
      write = {write.key, entry->value, entry->lease};
  }
  return writes;
}

}  // namespace caravan
