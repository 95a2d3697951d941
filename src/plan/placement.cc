#include "plan/placement.h"

#include <algorithm>
#include <bit>

#include "base/ids.h"
#include "base/random.h"
#include "base/release.h"
#include "base/units.h"

namespace caravan {
namespace {

using Pool = api::Census::Pool;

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

}  // namespace

const std::string& site_of(const api::Host& host) {
  static const std::string kNone;
  const auto label = host.labels().find("site");
  return label != host.labels().end() ? label->second : kNone;
}

bool takes_vms(const api::Host& host) {
  return host.state() == api::Host::READY && host.closed_because().empty() &&
         check_same_api(host.name(), host.version()).ok();
}

uint64_t most_frames_lacking(const Pool& pool, const api::Host& host) {
  return pool.frames() - std::min(pool.frames(), overlap(pool, host).least);
}

uint64_t need_bytes(const api::Census& group, const api::Host& host) {
  uint64_t frames = 0;
  for (const auto& guest : group.guests()) frames += guest.private_pages();
  for (const Pool& pool : group.pools()) frames += pool.frames() - overlap(pool, host).most;
  return frames * kPageBytes;
}

Headroom headroom_with(const api::Census& group, const api::Host& host) {
  uint64_t pages = 0;
  for (const auto& guest : group.guests()) pages += guest.pages();
  return headroom_of(host, need_bytes(group, host), pages * kPageBytes);
}

api::Placement::Candidate assess(const api::Census& group, const api::Host& host) {
  api::Placement::Candidate candidate;
  candidate.set_host(host.name());
  const uint64_t need = need_bytes(group, host);
  const uint64_t room = room_bytes(host);
  candidate.set_need_bytes(need);
  candidate.set_linked_bytes(need_bytes(group, api::Host()) - need);
  if (host.state() == api::Host::UNREACHABLE) {
    candidate.set_reason("it is unreachable");
    return candidate;
  }
  candidate.set_free_bytes(room);
  if (const Status same = check_same_api(host.name(), host.version()); !same.ok()) {
    candidate.set_reason(message_of(same));
    return candidate;
  }
  candidate.set_fits(takes_vms(host) && need <= room);
  const Headroom left = headroom_with(group, host);
  candidate.set_tight(candidate.fits() && left.is_tight());
  candidate.set_reason(host.state() == api::Host::CORDONED ? "it is cordoned"
                       : !host.closed_because().empty()    ? host.closed_because()
                       : need <= room                      ? format_headroom(left)
                                                           : format_bytes(need - room) + " short");
  return candidate;
}

Rating rate(const api::Census& group, const api::Host& host, const std::string& source) {
  const uint64_t need = need_bytes(group, host);
  const uint64_t room = room_bytes(host);
  const uint64_t shortfall = need - std::min(need, room);
  const bool usable = check_same_api(host.name(), host.version()).ok();
  const bool closed = host.state() == api::Host::READY && !host.closed_because().empty();
  return {!usable  ? api::Host::UNREACHABLE
          : closed ? api::Host::CLOSED
                   : host.state(),
          shortfall,
          need > free_bytes(host),
          headroom_with(group, host).risk(),
          need,
          host.frames_reserved() > 0,
          ~roughly(room),
          hash_text(host.name(), hash_text(source))};
}

void rank(std::vector<api::Host>& hosts, const api::Census& group, const std::string& source) {
  std::ranges::sort(hosts, {}, [&](const api::Host& host) { return rate(group, host, source); });
}

api::Census estimate_footprint(const api::Host& host) {
  api::Census footprint;
  api::Census::Guest& all = *footprint.add_guests();
  uint64_t anonymous = host.frames_used();
  for (const api::Template& image : host.templates()) {
    api::Census::Share& share = *all.add_shares();
    share.set_pool(footprint.pools_size());
    share.set_pages(image.frames());
    Pool& pool = *footprint.add_pools();
    pool.set_is_template(true);
    pool.set_name(image.name());
    pool.set_digest(image.digest());
    pool.set_frames(image.frames());
    anonymous -= std::min(anonymous, image.frames());
  }
  all.set_private_pages(anonymous);
  all.set_pages(host.vm_pages());
  return footprint;
}

}  // namespace caravan
