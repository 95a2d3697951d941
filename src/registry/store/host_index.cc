#include "registry/store/host_index.h"

#include <algorithm>
#include <ranges>

#include "base/ids.h"
#include "registry/records/keys.h"
#include "registry/records/validation.h"

namespace caravan {

HostIndex::HostIndex(const KeyHistory& keys) {
  const auto all = keys.answer({.reads = {{KeyRange::under(keys::hosts())}}});
  for (const auto& [key, entry] : all.value_or(Store::Reply()).entries) note({key, entry.value});
}

void HostIndex::note(const Write& change) {
  static const std::string kPrefix = keys::hosts();
  if (!change.key.starts_with(kPrefix)) return;
  const std::string name =
      change.key.substr(kPrefix.size(), change.key.find('/', kPrefix.size()) - kPrefix.size());
  if (change.key != keys::host_record(name) || !check_name("host", name).ok()) return;
  for (const auto& label : hosts_[name]) {
    labelled_[label].erase(name);
    if (labelled_[label].empty()) labelled_.erase(label);
  }
  hosts_.erase(name);
  if (!change.value) return;
  const auto record = decode<records::Host>(change.key, *change.value).value_or(records::Host());
  hosts_[name] = {record.labels().begin(), record.labels().end()};
  for (const auto& label : hosts_[name]) labelled_[label].insert(name);
}

std::vector<std::string> HostIndex::picked_by(const HostPick& pick) const {
  Labels wanted = pick.labels;
  if (const auto host = hosts_.find(pick.neighbours_of); host != hosts_.end()) {
    if (const auto site = host->second.find("site"); site != host->second.end())
      wanted.insert(*site);
  }
  std::vector<std::string> names;
  const auto take = [&](const auto& candidates) {
    for (const std::string& name : candidates) {
      if (pick.limit > 0 && names.size() == pick.limit) break;
      if (std::ranges::includes(hosts_.at(name), wanted)) names.push_back(name);
    }
  };
  if (wanted.empty()) {
    take(hosts_ | std::views::keys);
  } else if (const auto some = labelled_.find(*wanted.begin()); some != labelled_.end()) {
    take(some->second);
  }
  return names;
}

Store::Reply HostIndex::answer(const Read& read, const HostPick& pick,
                               const KeyHistory& keys) const {
  std::vector<std::string> names = picked_by(pick);
  for (std::string& name : names) name += '/';
  std::ranges::sort(names);  // As keys, "a-b/" comes before "a/".
  Transaction few;
  const auto first = std::ranges::partition_point(names, [&](const std::string& name) {
    return KeyRange::under(keys::hosts() + name).end <= read.range.begin;
  });
  // Each has a record, so one more than the limit have enough keys.
  for (auto name = first; name != names.end(); ++name) {
    if (read.limit > 0 && std::cmp_greater(name - first, read.limit)) break;
    const std::string host = name->substr(0, name->size() - 1);
    for (const auto key_of :
         {keys::alive, keys::cordoned, keys::figures, keys::held, keys::host_record}) {
      const KeyRange key = KeyRange::only(key_of(host));
      if (read.range.covers(key)) few.reads.push_back({key});
    }
  }
  Store::Reply reply = keys.answer(few).value_or(Store::Reply());
  while (read.limit > 0 && reply.entries.size() > read.limit)
    reply.entries.erase(std::prev(reply.entries.end()));
  return reply;
}

}  // namespace caravan
