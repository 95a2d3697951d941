#include "registry/saves.h"

#include <algorithm>
#include <set>

#include "proto/fleet.pb.h"
#include "registry/access.h"
#include "registry/keys.h"
#include "registry/listing.h"
#include "registry/ownership.h"

namespace caravan {
namespace {

template <typename Record>
Result<Record> parse(const Snapshot& snapshot, const std::string& key) {
  return decode<Record>(snapshot, key, [](auto&, auto&) { return ok(); });
}

bool selects(const api::Rule& rule, const records::Labels& vm) {
  return !vm.labels().empty() &&
         std::all_of(rule.selector().begin(), rule.selector().end(), [&](const auto& wanted) {
           const auto found = vm.labels().find(wanted.first);
           return found != vm.labels().end() && found->second == wanted.second;
         });
}

// Each VM, with the rules that select it.
using Bound = std::map<std::string, std::vector<const api::Rule*>>;
Result<Bound> bound_among(Store& store, std::span<const records::Vm> vms,
                          const std::vector<api::Rule>& rules) {
  Bound bound;
  for (const auto some : batches_of<records::Vm>(vms, kMaxGroup)) {
    std::vector<KeyRange> ranges;
    for (const records::Vm& vm : some) ranges.push_back(KeyRange::only(keys::labels(vm.name())));
    ASSIGN_OR_RETURN(const Snapshot found, store.read(ranges));
    for (const records::Vm& vm : some) {
      auto& own = bound[vm.name()];
      const auto labels = parse<records::Labels>(found, keys::labels(vm.name()));
      for (const api::Rule& rule : rules) {
        if (labels.ok() && labels->uid() == vm.uid() && selects(rule, *labels))
          own.push_back(&rule);
      }
    }
  }
  return bound;
}

Result<Bound> bound_on(Store& store, const std::string& host, const std::vector<api::Rule>& rules) {
  ASSIGN_OR_RETURN(const Ownership ownership, Ownership::read_host(store, host));
  std::vector<records::Vm> vms;
  for (const auto& [name, vm] : ownership.vms()) {
    if (vm.host() == host) vms.push_back(vm);
  }
  return bound_among(store, vms, rules);
}

struct Surroundings {
  std::vector<api::Rule> rules;
  std::vector<HostEntry> neighbours;
};

Result<Surroundings> surroundings_of(Store& store, const std::string& host, size_t limit = 0) {
  ASSIGN_OR_RETURN(const Snapshot now, store.read({KeyRange::only(keys::host_record(host)),
                                                   KeyRange::under(keys::rule())}));
  ASSIGN_OR_RETURN(auto own, decode<records::Host>(now, keys::host_record(host)));
  Surroundings found;
  for (const std::string& name : names_under(now, keys::rule())) {
    if (auto rule = parse<api::Rule>(now, keys::rule(name)); rule.ok() && rule->name() == name)
      found.rules.push_back(*std::move(rule));
  }
  store::Query around;
  around.add_hosts(host);
  around.set_with_neighbours(true);
  around.set_limit(limit);
  ASSIGN_OR_RETURN(found.neighbours, find_hosts(store, around));
  std::erase_if(found.neighbours, [&](const HostEntry& other) {
    return site_of(other.record) != site_of(own) || other.record.name() == host;
  });
  return found;
}

uint64_t free_frames(const HostEntry& host) {
  const uint64_t cap = host.record.memory_cap_bytes() / kPageBytes;
  uint64_t taken = host.figures.frames_used() + host.figures.frames_reserved();
  for (const auto& [source, idle] : host.figures.prepared_frames()) taken -= std::min(taken, idle);
  return cap - std::min(cap, taken);
}

}  // namespace

Result<std::vector<records::Vm>> spend_saves(Store& store, const Incarnation& self,
                                             std::span<const records::Vm> vms) {
  RETURN_IF_ERROR(check_group(self.host, vms));
  std::vector<records::Vm> raised;
  RETURN_IF_ERROR(until_applied([&]() -> Result<bool> {
    RETURN_IF_ERROR(read_as(store, self, {}).status());
    ASSIGN_OR_RETURN(const Ownership ownership, Ownership::read(store, own_keys(vms)));
    RETURN_IF_ERROR(ownership.settle(store, vms));
    raised.clear();
    std::vector<Transaction> parts;
    for (const records::Vm& vm : vms) {
      const records::Vm* const recorded = ownership.find(vm);
      if (recorded == nullptr || recorded->host() != vm.host()) continue;
      records::Vm next = *recorded;
      next.set_epoch(vm.epoch() + 1);
      if (same_place(*recorded, vm)) parts.push_back(plan_replacement(*recorded, next));
      if (same_place(*recorded, next)) raised.push_back(next);
    }
    if (parts.empty()) return true;
    // A commit gives a VM away without touching its key.
    Transaction all{.conditions = {is_current(self),
                                   Condition::not_written_since(KeyRange::under(keys::moving()),
                                                                ownership.revision())}};
    all.add_parts(std::move(parts));
    RETURN_IF_ERROR(try_write(store, all).status());
    return false;  // Each part may have failed alone, so the records are read again.
  }));
  return raised;
}

Result<std::vector<calls::Refuge>> find_refuges(Store& store, const std::string& host) {
  ASSIGN_OR_RETURN(const Surroundings around, surroundings_of(store, host));
  const auto& [rules, neighbours] = around;
  ASSIGN_OR_RETURN(const Bound leaving, bound_on(store, host, rules));

  std::vector<calls::Refuge> refuges;
  for (const HostEntry& neighbour : neighbours) {
    if (!neighbour.alive || neighbour.cordoned) continue;
    calls::Refuge& refuge = refuges.emplace_back();
    refuge.set_host(neighbour.record.name());
    refuge.set_free_frames(free_frames(neighbour));
    std::set<const api::Rule*> present;
    if (!rules.empty()) {
      ASSIGN_OR_RETURN(const Bound residents, bound_on(store, refuge.host(), rules));
      for (const auto& [name, its] : residents) present.insert(its.begin(), its.end());
    }
    for (const auto& [name, its] : leaving) {
      const auto forbids = [&](const api::Rule* rule) {
        return rule->kind() == api::Rule::STAY || present.contains(rule);
      };
      if (std::ranges::none_of(its, forbids)) refuge.add_vms(name);
    }
  }
  std::ranges::stable_sort(refuges, std::greater(), &calls::Refuge::free_frames);
  return refuges;
}

}  // namespace caravan
