#include "plan/layout.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "base/ids.h"
#include "plan/placement.h"

namespace caravan {
namespace {

using Pool = api::Census::Pool;

uint64_t less(uint64_t amount, uint64_t taken) { return amount - std::min(amount, taken); }

// Among a host's templates, or a survey's pools.
auto find_template(auto& images, const Pool& pool) {
  return std::ranges::find_if(images, [&](const auto& image) {
    return pool.is_template() && image.name() == pool.name() && image.digest() == pool.digest();
  });
}

GuestNumbers named(const api::Census& group, const VmNames& vms) {
  GuestNumbers guests;
  for (int guest = 0; guest < group.guests_size(); ++guest) {
    if (vms.contains(group.guests(guest).name())) guests.push_back(guest);
  }
  return guests;
}

GuestNumbers all_but(const api::Census& group, const GuestNumbers& guests) {
  GuestNumbers others;
  for (int guest = 0; guest < group.guests_size(); ++guest) {
    if (!std::ranges::binary_search(guests, guest)) others.push_back(guest);
  }
  return others;
}

// By pool.
std::vector<uint64_t> frames_mapped(const api::Census& group, const GuestNumbers& guests) {
  // The chances that a frame is mapped by none of these guests, and by none at all.
  std::vector<double> missed(group.pools_size(), 1);
  std::vector<double> missed_by_all = missed;
  const auto count = [&](const api::Census::Guest& guest, std::vector<double>& chances) {
    for (const auto& share : guest.shares()) {
      const uint64_t frames = group.pools(share.pool()).frames();
      chances[share.pool()] *=
          share.pages() >= frames ? 0 : 1 - static_cast<double>(share.pages()) / frames;
    }
  };
  for (const int guest : guests) count(group.guests(guest), missed);
  for (const auto& guest : group.guests()) count(guest, missed_by_all);
  std::vector<uint64_t> frames(missed.size());
  for (int pool = 0; pool < group.pools_size(); ++pool) {
    if (missed[pool] == 1) continue;
    frames[pool] =
        std::llround(group.pools(pool).frames() * (1 - missed[pool]) / (1 - missed_by_all[pool]));
  }
  return frames;
}

void add_guest(api::Census& group, const api::Census::Guest& guest, const std::vector<int>& pools) {
  api::Census::Guest& added = *group.add_guests() = guest;
  added.clear_shares();
  for (api::Census::Share share : guest.shares()) {
    if (pools[share.pool()] < 0) continue;
    share.set_pool(pools[share.pool()]);
    *added.add_shares() = share;
  }
}

uint64_t pages_of(const api::Census& group) {
  uint64_t pages = 0;
  for (const auto& guest : group.guests()) pages += guest.pages();
  return pages;
}

}  // namespace

VmNames names_in(const api::Census& group) {
  VmNames names;
  for (const auto& guest : group.guests()) names.insert(guest.name());
  return names;
}

api::Census part_of(const api::Census& group, const GuestNumbers& guests) {
  const std::vector<uint64_t> frames = frames_mapped(group, guests);
  api::Census part;
  std::vector<int> pools(frames.size(), -1);
  for (int pool = 0; pool < group.pools_size(); ++pool) {
    if (frames[pool] == 0) continue;
    pools[pool] = part.pools_size();
    (*part.add_pools() = group.pools(pool)).set_frames(frames[pool]);
  }
  for (const int guest : guests) add_guest(part, group.guests(guest), pools);
  return part;
}

api::Census part_of(const api::Census& group, const VmNames& vms) {
  return part_of(group, named(group, vms));
}

std::vector<GuestNumbers> kin_of(const api::Census& group, Kinship kinship) {
  std::vector<int> label(group.guests_size());
  std::iota(label.begin(), label.end(), 0);
  std::map<uint32_t, int> first_user;
  for (int guest = 0; guest < group.guests_size(); ++guest) {
    for (const auto& share : group.guests(guest).shares()) {
      if (kinship == Kinship::kFamily && group.pools(share.pool()).is_template()) continue;
      const int first = first_user.try_emplace(share.pool(), guest).first->second;
      std::ranges::replace(label, int{label[guest]}, int{label[first]});
    }
  }
  std::vector<GuestNumbers> sets(label.size());
  for (int guest = 0; guest < group.guests_size(); ++guest) sets[label[guest]].push_back(guest);
  std::erase(sets, GuestNumbers());
  return sets;
}

uint64_t frames_freed(const api::Host& host, const api::Census& group, const GuestNumbers& guests) {
  const std::vector<uint64_t> kept = frames_mapped(group, all_but(group, guests));
  uint64_t freed = 0;
  for (const int guest : guests) freed += group.guests(guest).private_pages();
  for (int pool = 0; pool < group.pools_size(); ++pool) {
    const auto image = find_template(host.templates(), group.pools(pool));
    if (image == host.templates().end() || !image->held())
      freed += less(group.pools(pool).frames(), kept[pool]);
  }
  return std::min(freed, host.frames_used());
}

api::Census depart(api::Host& host, api::Census& group, const VmNames& vms) {
  const GuestNumbers guests = named(group, vms);
  const GuestNumbers others = all_but(group, guests);
  api::Census part = part_of(group, guests);
  host.set_frames_used(host.frames_used() - frames_freed(host, group, guests));
  host.set_vms(less(host.vms(), guests.size()));
  host.set_vm_pages(less(host.vm_pages(), pages_of(part)));
  const std::vector<uint64_t> kept = frames_mapped(group, others);
  for (int pool = 0; pool < group.pools_size(); ++pool) {
    const auto image = find_template(*host.mutable_templates(), group.pools(pool));
    if (image != host.mutable_templates()->end() && !image->held()) image->set_frames(kept[pool]);
  }
  group = part_of(group, others);
  return part;
}

void arrive(api::Host& host, const api::Census& part) {
  host.set_frames_used(host.frames_used() + need_bytes(part, host) / kPageBytes);
  host.set_vms(host.vms() + part.guests_size());
  host.set_vm_pages(host.vm_pages() + pages_of(part));
  for (const Pool& pool : part.pools()) {
    if (!pool.is_template()) continue;
    auto& images = *host.mutable_templates();
    const auto known = find_template(images, pool);
    api::Template& image = known != images.end() ? *known : *images.Add();
    image.set_name(pool.name());
    image.set_digest(pool.digest());
    image.set_frames(std::max(image.frames(), pool.frames()));
    image.set_pages(std::max(image.pages(), pool.frames()));
  }
}

// A family's frames are shared only within one migration, so its parts do not join up again.
void arrive(api::Host& host, api::Census& group, const api::Census& part) {
  arrive(host, part);
  std::vector<int> pools;
  for (const Pool& pool : part.pools()) {
    const auto known = find_template(*group.mutable_pools(), pool);
    pools.push_back(known - group.mutable_pools()->begin());
    if (pools.back() == group.pools_size()) {
      *group.add_pools() = pool;
    } else {
      known->set_frames(std::max(known->frames(), pool.frames()));
    }
  }
  for (const auto& guest : part.guests()) add_guest(group, guest, pools);
}

}  // namespace caravan
