#include "control/fleet/placement.h"

#include <algorithm>
#include <bit>
#include <map>
#include <numeric>
#include <set>

#include "base/ids.h"
#include "base/random.h"
#include "base/units.h"
#include "control/client/hosts.h"

namespace caravan {
namespace {

using Pool = api::Census::Pool;
using Guests = std::set<int>;

// How many of a pool's frames a host has already.
struct Overlap {
  uint64_t least = 0;
  uint64_t most = 0;
};

Overlap overlap(const Pool& pool, const api::Host& host) {
  for (const api::Template& image : host.templates()) {
    if (!pool.is_template() || image.name() != pool.name() || image.digest() != pool.digest())
      continue;
    if (image.held()) return {pool.frames(), pool.frames()};
    const uint64_t both = pool.frames() + image.frames();
    return {both - std::min(both, image.pages()), std::min(pool.frames(), image.frames())};
  }
  return {};
}

// Rounded down to its leading four bits.
uint64_t roughly(uint64_t bytes) {
  const int dropped = std::max(0, static_cast<int>(std::bit_width(bytes)) - 4);
  return bytes >> dropped << dropped;
}

// The most that some of a group's guests can need on a host.
uint64_t most_bytes(const api::Census& group, const Guests& guests, const api::Host& host) {
  uint64_t frames = 0;
  std::set<int> pools;
  for (const int guest : guests) {
    frames += group.guests(guest).private_pages();
    for (const auto& share : group.guests(guest).shares())
      pools.insert(static_cast<int>(share.pool()));
  }
  for (const int pool : pools) {
    frames += group.pools(pool).frames() - overlap(group.pools(pool), host).least;
  }
  return frames * kPageBytes;
}

// The guests of `left` in sets that can be parted at no cost, or, if `by_template` is false, at the
// cost of template frames alone. The largest come first.
std::vector<Guests> kin_among(const api::Census& group, const Guests& left, bool by_template) {
  std::vector<int> label(group.guests_size());
  std::iota(label.begin(), label.end(), 0);
  std::map<uint32_t, int> first_user;
  for (const int guest : left) {
    for (const auto& share : group.guests(guest).shares()) {
      if (!by_template && group.pools(static_cast<int>(share.pool())).is_template()) continue;
      const int first = first_user.try_emplace(share.pool(), guest).first->second;
      std::ranges::replace(label, int{label[guest]}, int{label[first]});
    }
  }
  std::map<int, Guests> by_label;
  for (const int guest : left) by_label[label[guest]].insert(guest);
  std::vector<Guests> sets;
  sets.reserve(by_label.size());
  for (auto& [number, guests] : by_label) sets.push_back(std::move(guests));
  std::ranges::stable_sort(sets, std::greater(), [&](const Guests& guests) {
    return most_bytes(group, guests, api::Host());
  });
  return sets;
}

Bindings bindings_among(Bindings bound, const api::Census& group, const Guests& guests) {
  std::erase_if(bound, [&](const Binding& binding) {
    return std::ranges::none_of(
        guests, [&](int guest) { return group.guests(guest).name() == binding.vm; });
  });
  return bound;
}

std::vector<Guests> singly(const Guests& guests) {
  std::vector<Guests> sets;
  for (const int guest : guests) sets.push_back({guest});
  return sets;
}

}  // namespace

const std::string& site_of(const api::Host& host) {
  static const std::string kNone;
  const auto label = host.labels().find("site");
  return label != host.labels().end() ? label->second : kNone;
}

uint64_t need_bytes(const api::Census& group, const api::Host& host) {
  uint64_t frames = 0;
  for (const auto& guest : group.guests()) frames += guest.private_pages();
  for (const Pool& pool : group.pools()) frames += pool.frames() - overlap(pool, host).most;
  return frames * kPageBytes;
}

api::Placement::Candidate assess(const api::Census& group, const api::Host& host) {
  api::Placement::Candidate candidate;
  candidate.set_host(host.name());
  const uint64_t need = need_bytes(group, host);
  const uint64_t room = free_bytes(host);
  candidate.set_need_bytes(need);
  candidate.set_linked_bytes(need_bytes(group, api::Host()) - need);
  if (host.state() == api::Host::UNREACHABLE) {
    candidate.set_reason("it is unreachable");
    return candidate;
  }
  candidate.set_free_bytes(room);
  candidate.set_fits(host.state() == api::Host::READY && need <= room);
  candidate.set_reason(host.state() == api::Host::CORDONED ? "it is cordoned"
                       : need <= room                      ? format_bytes(room - need) + " to spare"
                                                           : format_bytes(need - room) + " short");
  return candidate;
}

Rating rate(const api::Census& group, const api::Host& host, const std::string& source) {
  const uint64_t need = need_bytes(group, host);
  const uint64_t room = free_bytes(host);
  const uint64_t shortfall = need - std::min(need, room);
  return {host.state(),   shortfall,
          need,           host.frames_reserved() > 0,
          ~roughly(room), hash_text(host.name(), hash_text(source))};
}

void rank(std::vector<api::Host>& hosts, const api::Census& group, const std::string& source) {
  std::ranges::sort(hosts, {}, [&](const api::Host& host) { return rate(group, host, source); });
}

std::vector<api::Placement::Group> propose_split(const api::Census& group,
                                                 std::vector<api::Host> hosts,
                                                 const Bindings& bound, const RuleMap& rules) {
  std::erase_if(hosts, [](const api::Host& host) { return host.state() != api::Host::READY; });
  std::ranges::stable_sort(hosts, std::greater(), free_bytes);
  Guests left;
  for (int guest = 0; guest < group.guests_size(); ++guest) left.insert(guest);

  // Each set goes whole to the first host with room, or is left to be cut along a finer line.
  std::vector<Guests> placed(hosts.size());
  const auto place = [&](const std::vector<Guests>& sets) {
    for (const Guests& set : sets) {
      const Bindings binding_set = bindings_among(bound, group, set);
      for (size_t i = 0; i < hosts.size(); ++i) {
        if (!rules.why_barred(binding_set, hosts[i].name()).empty()) continue;
        Guests joined = placed[i];
        joined.insert(set.begin(), set.end());
        if (most_bytes(group, joined, hosts[i]) > free_bytes(hosts[i])) continue;
        placed[i] = std::move(joined);
        for (const int guest : set) left.erase(guest);
        break;
      }
    }
  };
  place(kin_among(group, left, /*by_template=*/true));
  place(kin_among(group, left, /*by_template=*/false));
  place(singly(left));

  std::vector<api::Placement::Group> split;
  for (size_t i = 0; i < hosts.size() && left.empty(); ++i) {
    if (placed[i].empty()) continue;
    api::Placement::Group& part = split.emplace_back();
    part.set_destination(hosts[i].name());
    part.set_need_bytes(most_bytes(group, placed[i], hosts[i]));
    for (const int guest : placed[i]) part.add_vms(group.guests(guest).name());
  }
  return split;
}

api::Census estimate_footprint(const api::Host& host) {
  api::Census footprint;
  uint64_t anonymous = host.frames_used();
  for (const api::Template& image : host.templates()) {
    Pool& pool = *footprint.add_pools();
    pool.set_is_template(true);
    pool.set_name(image.name());
    pool.set_digest(image.digest());
    pool.set_frames(image.frames());
    anonymous -= std::min(anonymous, image.frames());
  }
  footprint.add_pools()->set_frames(anonymous);
  return footprint;
}

}  // namespace caravan
