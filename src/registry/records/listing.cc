#include "registry/records/listing.h"

#include <algorithm>

#include "registry/records/access.h"
#include "registry/records/keys.h"
#include "registry/records/ownership.h"

namespace caravan {
namespace {

Result<Snapshot> read_picked(Store& store, const HostPick& pick) {
  constexpr size_t kKeysAtOnce = 4 * Store::kPageKeys;
  Snapshot all;
  for (KeyRange rest = KeyRange::under(keys::hosts());;) {
    ASSIGN_OR_RETURN(Store::Reply page,
                     store.transact({.reads = {{rest, kKeysAtOnce}}, .pick = pick}));
    const bool more = page.entries.size() == kKeysAtOnce;
    if (more) rest.begin = page.entries.rbegin()->first + '\0';
    all.entries.merge(page.entries);
    if (!more) return all;
  }
}

}  // namespace

Result<std::vector<HostEntry>> find_hosts(Store& store, const HostPick& pick) {
  ASSIGN_OR_RETURN(const Snapshot found, read_picked(store, pick));
  std::map<std::string, std::string> wanted = pick.labels;
  if (const Result<HostEntry> self = host_in(found, pick.neighbours_of);
      self.ok() && self->record.labels().contains("site"))
    wanted.emplace("site", self->record.labels().at("site"));

  std::vector<HostEntry> hosts;
  for (const std::string& name : names_under(found, keys::hosts())) {
    if (pick.limit > 0 && hosts.size() == pick.limit) break;
    Result<HostEntry> entry = host_in(found, name);
    if (absl::IsNotFound(entry.status())) continue;
    // A host whose record is damaged cannot be reached, but it may well have guests.
    HostEntry host = std::move(entry).value_or(HostEntry());
    host.record.set_name(name);
    const auto has = [&labels = host.record.labels()](const auto& label) {
      return labels.contains(label.first) && labels.at(label.first) == label.second;
    };
    if (std::ranges::all_of(wanted, has)) hosts.push_back(std::move(host));
  }
  return hosts;
}

Result<std::vector<records::Vm>> first_vms(Store& store, size_t limit) {
  // A record that is damaged is left out, and then more must be read.
  for (size_t keys = limit;; keys *= 2) {
    KeyRange range = KeyRange::under(keys::vm());
    bool is_all = keys == 0 || keys > Store::kPageKeys;
    if (!is_all) {
      ASSIGN_OR_RETURN(const Store::Reply first, store.transact({.reads = {{range, keys}}}));
      is_all = first.entries.size() < keys;
      if (!is_all) range.end = first.entries.rbegin()->first + '\0';
    }
    ASSIGN_OR_RETURN(const auto some, Ownership::read(store, {range}, /*glance=*/true));
    std::vector<records::Vm> vms;
    for (const auto& [name, vm] : some.vms()) {
      if (limit == 0 || vms.size() < limit) vms.push_back(vm);
    }
    if (is_all || vms.size() == limit) return vms;
  }
}

Result<std::vector<records::Vm>> vms_on(Store& store, const std::set<std::string>& hosts) {
  ASSIGN_OR_RETURN(const auto nearby, Ownership::read_hosts(store, hosts));
  std::vector<records::Vm> vms;
  for (const auto& [name, vm] : nearby.vms()) {
    if (hosts.contains(vm.host())) vms.push_back(vm);
  }
  return vms;
}

}  // namespace caravan
