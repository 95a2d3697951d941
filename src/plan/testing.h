#pragma once

// For tests only.

#include <string>

#include "base/ids.h"
#include "plan/placement.h"
#include "proto/model.pb.h"

namespace caravan {

// A ready host of 1,000 frames.
inline api::Host host_with(const std::string& name, uint64_t frames_used,
                           const std::string& site = "oslo") {
  api::Host host;
  host.set_name(name);
  (*host.mutable_labels())["site"] = site;
  host.set_memory_cap_bytes(1000 * kPageBytes);
  host.set_frames_used(frames_used);
  host.set_vms(frames_used / 100);
  return host;
}

// Its VMs have so many frames, and would have `pages` if they shared nothing.
inline api::Host growing_host(const std::string& name, uint64_t frames_used, uint64_t pages) {
  api::Host host = host_with(name, frames_used);
  host.set_vm_pages(pages);
  return host;
}

// Guests NAME-0, NAME-1 and so on. Each has `own` frames, and maps all of the two pools.
inline api::Census family_of(const std::string& name, int guests, uint64_t own, uint64_t common = 0,
                             uint64_t of_template = 0, const std::string& template_name = "t") {
  api::Census family;
  api::Census::Guest guest;
  guest.set_private_pages(own);
  guest.set_pages(own + common + of_template);
  for (const bool is_template : {false, true}) {
    const uint64_t frames = is_template ? of_template : common;
    if (frames == 0) continue;
    api::Census::Share& share = *guest.add_shares();
    share.set_pool(family.pools_size());
    share.set_pages(frames);
    api::Census::Pool& pool = *family.add_pools();
    pool.set_name(is_template ? template_name : name);
    pool.set_is_template(is_template);
    pool.set_frames(frames);
  }
  for (int i = 0; i < guests; ++i)
    (*family.add_guests() = guest).set_name(name + "-" + std::to_string(i));
  return family;
}

}  // namespace caravan
