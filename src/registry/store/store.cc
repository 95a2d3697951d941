#include "registry/store/store.h"

#include <algorithm>

namespace caravan {
namespace {

constexpr size_t kBundle = 32;
constexpr size_t kMostRanges = 2000;  // In one transaction.

Transaction page_of(const std::vector<KeyRange>& ranges, Revision revision) {
  Transaction page;
  for (const KeyRange& range : ranges) page.reads.push_back({range, Store::kPageKeys, revision});
  if (page.reads.size() <= kBundle) return page;

  std::vector<Transaction> parts;
  for (Read& read : std::exchange(page.reads, {})) parts.push_back({.reads = {std::move(read)}});
  page.add_parts(std::move(parts));
  return page;
}

}  // namespace

const Snapshot::Entry* Snapshot::find(const std::string& key) const {
  const auto found = entries.find(key);
  return found == entries.end() ? nullptr : &found->second;
}

std::string Snapshot::value_of(const std::string& key) const {
  const Entry* const entry = find(key);
  return entry != nullptr ? entry->value : "";
}

bool Snapshot::has(const std::string& key, const std::string& value) const {
  const Entry* const entry = find(key);
  return entry != nullptr && entry->value == value;
}

void Transaction::add_parts(std::vector<Transaction> many) {
  for (size_t i = 0; i < many.size(); ++i) {
    if (i % kBundle == 0) parts.emplace_back();
    parts.back().parts.push_back(std::move(many[i]));
  }
}

bool Transaction::has_writes() const {
  return !writes.empty() || std::ranges::any_of(parts, &Transaction::has_writes);
}

Result<std::vector<Write>> Store::changes(Revision, Revision) {
  return error(Code::kOutOfRange, "those changes are not known");
}

Result<Snapshot> Store::read(const std::vector<KeyRange>& ranges) {
  return read_pages(ranges, Revision::kNone, true);
}

Result<Snapshot> Store::read_at(Revision revision, const std::vector<KeyRange>& ranges) {
  return read_pages(ranges, revision, false);
}

Result<Snapshot> Store::glance(const std::vector<KeyRange>& ranges) {
  return read_pages(ranges, Revision::kNone, false);
}

Result<Snapshot> Store::read_pages(std::vector<KeyRange> ranges, Revision revision, bool ordered) {
  Snapshot whole{revision};
  while (!ranges.empty()) {
    const std::vector some(ranges.end() - std::min(ranges.size(), kMostRanges), ranges.end());
    ranges.resize(ranges.size() - some.size());
    Transaction request = page_of(some, whole.revision);
    request.ordered = std::exchange(ordered, false);  // The first page fixes the revision.
    ASSIGN_OR_RETURN(Reply page, transact(request));
    if (whole.revision == Revision::kNone) whole.revision = page.revision;

    for (const KeyRange& range : some) {
      const auto found = page.within(range);
      if (std::ranges::distance(found) < static_cast<ptrdiff_t>(kPageKeys)) continue;
      ranges.push_back({std::prev(found.end())->first + '\0', range.end});
    }
    whole.entries.merge(page.entries);
  }
  return whole;
}

}  // namespace caravan
