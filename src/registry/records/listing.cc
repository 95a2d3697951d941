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
  for (size_t keys = limit; keys > 0 && keys <= Store::kPageKeys; keys *= 2) {
    KeyRange range = KeyRange::under(keys::vm());
    ASSIGN_OR_RETURN(const Store::Reply first, store.transact({.reads = {{range, keys}}}));
    const bool is_all = first.entries.size() < keys;
    if (!is_all) range.end = first.entries.rbegin()->first + '\0';
    ASSIGN_OR_RETURN(const auto some, Ownership::read(store, {range}, /*glance=*/true));
    std::vector<records::Vm> vms;
    for (const auto& [name, vm] : some.vms()) {
      if (vms.size() < limit) vms.push_back(vm);
    }
    if (is_all || vms.size() == limit) return vms;
  }
  ASSIGN_OR_RETURN(std::vector<records::Vm> all, Ownership::glance_at_all(store));
  if (limit > 0 && all.size() > limit) all.resize(limit);
  return all;
}

Result<std::vector<records::Vm>> vms_on(Store& store, const std::set<std::string>& hosts) {
  ASSIGN_OR_RETURN(const auto nearby, Ownership::read_hosts(store, hosts));
  std::vector<records::Vm> vms;
  for (const auto& [name, vm] : nearby.vms()) {
    if (hosts.contains(vm.host())) vms.push_back(vm);
  }
  return vms;
}

// A host without a site has neighbours only if no host has one.
Result<std::vector<HostEntry>> roomiest_neighbours(Store& store, const std::string& host) {
  constexpr size_t kMost = 64;
  ASSIGN_OR_RETURN(std::vector<HostEntry> hosts, find_hosts(store, {.neighbours_of = host}));
  const auto has_site = [](const HostEntry& each) {
    const auto site = each.record.labels().find("site");
    return site != each.record.labels().end() && !site->second.empty();
  };
  if (std::ranges::any_of(hosts, has_site) && !std::ranges::all_of(hosts, has_site)) hosts.clear();
  std::erase_if(hosts, [&](const HostEntry& each) { return each.record.name() == host; });
  std::ranges::stable_sort(hosts, std::greater(), [](const HostEntry& each) {
    const uint64_t cap = each.record.memory_cap_bytes() / kPageBytes;
    return std::pair(each.alive && !each.cordoned, cap - std::min(cap, each.figures.frames_used()));
  });
  hosts.resize(std::min(hosts.size(), kMost));
  return hosts;
}

void set_state(api::Host& host, api::Host::State in_registry) {
  const bool open = in_registry == api::Host::READY || in_registry == api::Host::CLOSED;
  host.set_state(!open                           ? in_registry
                 : host.closed_because().empty() ? api::Host::READY
                                                 : api::Host::CLOSED);
}

api::Host as_published(const HostEntry& entry) {
  api::Host host = entry.alive ? entry.figures : api::Host();
  host.set_name(entry.record.name());
  set_state(host, !entry.alive     ? api::Host::UNREACHABLE
                  : entry.cordoned ? api::Host::CORDONED
                                   : api::Host::READY);
  host.set_cordoned_by(entry.cordoned_by);
  host.set_cordon_reason(entry.cordon_reason);
  host.set_version(entry.record.version());
  host.set_address(entry.record.api_address());
  *host.mutable_labels() = entry.record.labels();
  host.set_memory_cap_bytes(entry.record.memory_cap_bytes());
  host.set_incarnation(entry.record.incarnation());
  return host;
}

}  // namespace caravan
