#include "registry/catalogue.h"

#include <algorithm>

#include "base/ids.h"
#include "registry/keys.h"
#include "registry/listing.h"
#include "registry/ownership.h"
#include "registry/validation.h"

namespace caravan {
namespace {

using LabelMap = google::protobuf::Map<std::string, std::string>;
using store::Page;
using store::Query;

// A member that is still loading must not gather callers, who have others to ask.
constexpr Duration kPatience = 2s;

bool includes(const LabelMap& labels, const LabelMap& wanted) {
  return std::ranges::all_of(wanted, [&](const auto& label) {
    const auto found = labels.find(label.first);
    return found != labels.end() && found->second == label.second;
  });
}

template <typename Record>
Status anything(const Record&, const std::string&) {
  return ok();
}

// A record that is damaged counts as absent.
template <typename Record>
void mirror(std::map<std::string, Record>& records, const std::string& prefix, const Write& change,
            Validator<Record> validator) {
  if (!change.key.starts_with(prefix)) return;
  const std::string name = change.key.substr(prefix.size());
  records.erase(name);
  if (!change.value) return;
  if (Result<Record> record = decode(change.key, *change.value, validator); record.ok())
    records.emplace(name, *std::move(record));
}

auto from(const auto& by_name, const std::string& first) {
  return std::ranges::subrange(by_name.lower_bound(first), by_name.end());
}

// Says when a page is full.
class Filling {
 public:
  Filling(const Query& query, Page& page) : limit_(query.limit()), page_(page) {}

  bool has_room_for(const std::string& name) {
    const bool full = bytes >= Catalogue::kPageBytes || (limit_ > 0 && items_++ == limit_);
    if (full) page_.set_next(name);
    return !full;
  }

  size_t bytes = 0;

 private:
  const uint64_t limit_;
  uint64_t items_ = 0;
  Page& page_;
};

}  // namespace

Result<Page> Catalogue::list(const Query& query) {
  RETURN_IF_ERROR(catch_up());
  const MutexLock lock(mutex_);
  return query.of() == Query::VMS ? list_vms(query) : list_hosts(query);
}

Status Catalogue::catch_up() {
  MutexLock lock(mutex_);
  const Revision before = seen_;
  lock.unlock();
  ASSIGN_OR_RETURN(const Store::Reply head, store_.transact({}));
  lock.lock();
  const auto is_current = [&]() REQUIRES(mutex_) {
    return seen_ >= head.revision && head.revision >= before;
  };
  if (!followed_.wait_for(lock, kPatience,
                          [&]() REQUIRES(mutex_) { return !following_ || is_current(); }))
    return error(Code::kUnavailable, "a member is still reading the fleet");
  if (following_ || (is_current() && seen_ != head.revision)) return ok();
  // Even if nothing has changed, so that the store keeps its watch.
  following_ = true;
  const Revision seen = seen_;
  lock.unlock();
  Status followed = follow(seen, head.revision);
  lock.lock();
  following_ = false;
  followed_.notify_all();
  return followed;
}

Status Catalogue::follow(Revision seen, Revision head) {
  if (seen == Revision::kNone || head < seen) return load();
  Result<std::vector<Write>> changes = store_.changes(seen, head);
  if (absl::IsOutOfRange(changes.status())) return load();
  RETURN_IF_ERROR(changes.status());
  RETURN_IF_ERROR(add_moving_records(*changes, head));
  const MutexLock lock(mutex_);
  for (const Write& change : *changes) note(change);
  seen_ = head;
  return ok();
}

Status Catalogue::load() {
  // For each page, etcd 3.4 walks all the rest of the range. These keys are small.
  constexpr size_t kVmsAtOnce = 25'000;
  ASSIGN_OR_RETURN(Snapshot all, store_.glance({KeyRange::under(keys::hosts()),
                                                KeyRange::under(keys::moving())}));
  for (const std::string& prefix : {keys::vm(), keys::labels()}) {
    ASSIGN_OR_RETURN(Snapshot more,
                     store_.read_at(all.revision, {KeyRange::under(prefix)}, kVmsAtOnce));
    all.entries.merge(more.entries);
  }
  std::vector<Write> changes;
  for (auto& [key, entry] : std::exchange(all.entries, {}))
    changes.push_back({key, std::move(entry.value)});
  RETURN_IF_ERROR(add_moving_records(changes, all.revision));
  const MutexLock lock(mutex_);
  hosts_.clear();
  vms_.clear();
  labels_.clear();
  moving_.clear();
  for (const Write& change : changes) note(change);
  seen_ = all.revision;
  return ok();
}

// Each key of a migration that is moving in the end gets that migration's record as its value.
Status Catalogue::add_moving_records(std::vector<Write>& changes, Revision revision) {
  const std::string prefix = keys::moving();
  std::map<std::string, Write*> moving;  // By the key of the record.
  for (Write& change : changes) {
    if (change.key.starts_with(prefix))
      moving[keys::migration_record(change.key.substr(prefix.size()))] = &change;
  }
  std::erase_if(moving, [](const auto& each) { return !each.second->value; });
  std::vector<KeyRange> ranges;
  for (const auto& [key, change] : moving) ranges.push_back(KeyRange::only(key));
  ASSIGN_OR_RETURN(const Snapshot records, store_.read_at(revision, ranges));
  for (const auto& [key, change] : moving) {
    const Result<records::Migration> record = decode<records::Migration>(records, key);
    change->value = record.ok() ? record->SerializeAsString() : "";
  }
  return ok();
}

void Catalogue::note(const Write& change) {
  mirror<records::Vm>(vms_, keys::vm(), change, validate);
  mirror<records::Labels>(labels_, keys::labels(), change, anything);
  mirror<records::Migration>(moving_, keys::moving(), change, anything);
  if (!change.key.starts_with(keys::hosts())) return;
  const std::string rest = change.key.substr(keys::hosts().size());
  const std::string name = rest.substr(0, rest.find('/'));
  if (check_name("host", name).ok()) note_host(name, change);
}

void Catalogue::note_host(const std::string& name, const Write& change) {
  const auto kept = {keys::host_record, keys::alive,  keys::cordoned,   keys::held,
                     keys::figures,     keys::roster, keys::incarnation};
  if (std::ranges::none_of(kept, [&](auto key) { return key(name) == change.key; })) return;
  Host& host = hosts_[name];
  host.keys.erase(change.key);
  if (change.value) host.keys[change.key] = *change.value;
  if (change.key != keys::host_record(name)) return;
  host.record.reset();
  if (change.value)
    host.record = decode<records::Host>(change.key, *change.value).value_or(records::Host());
}

Catalogue::Names Catalogue::picked_by(const Query& query) const {
  Names names(query.hosts().begin(), query.hosts().end());
  std::erase_if(names, [&](const std::string& name) REQUIRES(mutex_) {
    return !hosts_.contains(name) || !hosts_.at(name).record;
  });
  if (query.hosts().empty() && query.of() != Query::ROSTERS) {
    for (const auto& [name, host] : hosts_) {
      if (host.record && includes(host.record->labels(), query.selector()))
        names.insert(names.end(), name);
    }
  }
  if (!query.with_neighbours() || (query.hosts().empty() && query.selector().empty())) return names;
  Names sites;
  for (const std::string& name : names) sites.insert(site_of(*hosts_.at(name).record));
  for (const auto& [name, host] : hosts_) {
    if (host.record && (sites.contains("") || sites.contains(site_of(*host.record))))
      names.insert(name);
  }
  return names;
}

Page Catalogue::list_hosts(const Query& query) const {
  Page page;
  Filling filling(query, page);
  const Names picked = picked_by(query);
  for (const std::string& name : from(picked, query.first())) {
    if (!filling.has_room_for(name)) break;
    const std::string unwanted =
        query.of() == Query::ROSTERS ? keys::figures(name) : keys::roster(name);
    for (const auto& [key, value] : hosts_.at(name).keys) {
      if (key == unwanted) continue;
      store::Reply::Entry& entry = *page.mutable_keys()->add_entries();
      entry.set_key(key);
      entry.set_value(value);
      filling.bytes += key.size() + value.size();
    }
  }
  return page;
}

Page Catalogue::list_vms(const Query& query) const {
  Page page;
  Filling filling(query, page);
  const Names owners = query.selector().empty() ? Names() : picked_by(query);
  const Moves moved = moves();
  const bool needs_labels = query.only_labelled() || !query.labels().empty();
  const auto offer = [&](const records::Vm& stored) REQUIRES(mutex_) {
    const auto move = moved.find(stored.name());
    const bool has_moved = move != moved.end() && same_place(move->second.first, stored);
    const records::Vm& vm = has_moved ? move->second.second : stored;
    if (!query.selector().empty() && !owners.contains(vm.host())) return true;
    if (!query.owner().empty() && vm.host() != query.owner()) return true;
    const auto own = labels_.find(vm.name());
    const bool labelled = own != labels_.end() && own->second.uid() == vm.uid();
    if (needs_labels && !(labelled && includes(own->second.labels(), query.labels()))) return true;
    if (!filling.has_room_for(vm.name())) return false;
    filling.bytes += (*page.add_vms() = vm).ByteSizeLong();
    if (labelled)
      filling.bytes += ((*page.mutable_labels())[vm.name()] = own->second).ByteSizeLong();
    return true;
  };
  if (needs_labels) {
    for (const auto& [name, labels] : from(labels_, query.first())) {
      if (vms_.contains(name) && !offer(vms_.at(name))) break;
    }
  } else {
    for (const auto& [name, vm] : from(vms_, query.first())) {
      if (!offer(vm)) break;
    }
  }
  return page;
}

Catalogue::Moves Catalogue::moves() const {
  Moves moves;
  for (const auto& [id, move] : moving_) {
    for (const records::Vm& vm : move.vms()) moves[vm.name()] = {vm, after_move(vm, move)};
  }
  return moves;
}

}  // namespace caravan
