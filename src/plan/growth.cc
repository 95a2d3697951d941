#include "plan/growth.h"

#include <algorithm>
#include <cmath>

#include "base/ids.h"
#include "base/units.h"

namespace caravan {
namespace {

uint64_t less(uint64_t amount, uint64_t taken) { return amount - std::min(amount, taken); }

uint64_t bytes_beside(const api::Host& host, uint64_t frames) {
  return host.memory_cap_bytes() - std::min(frames * kPageBytes, host.memory_cap_bytes());
}

}  // namespace

uint64_t free_bytes(const api::Host& host) {
  return bytes_beside(host, host.frames_used() + host.frames_reserved());
}

uint64_t room_bytes(const api::Host& host) {
  const uint64_t taken = host.frames_used() + host.frames_reserved();
  return bytes_beside(host, taken - std::min(taken, host.frames_idle()));
}

double Headroom::cover() const {
  if (spare_bytes >= growth_bytes) return 1;
  return static_cast<double>(spare_bytes) / static_cast<double>(growth_bytes);
}

// Among tight fits every frame counts, and above them a template that need not be sent may decide.
uint32_t Headroom::risk() const {
  constexpr double kTightSteps = 32;
  constexpr double kRoomySteps = 4;
  const double expected_growths = cover() / kExpectedGrowth;
  const double counted =
      is_tight() ? expected_growths : std::floor(expected_growths * kRoomySteps) / kRoomySteps;
  return static_cast<uint32_t>(std::ceil((1 / kExpectedGrowth - counted) * kTightSteps));
}

Headroom Headroom::with(uint64_t need_bytes, uint64_t unshared_bytes) const {
  return {less(spare_bytes, need_bytes), growth_bytes + less(unshared_bytes, need_bytes)};
}

// A template that the host holds keeps its frames, however many of them the VMs split.
Headroom headroom_of(const api::Host& host, uint64_t need_bytes, uint64_t unshared_bytes) {
  uint64_t vm_frames = host.frames_used() + host.frames_reserved();
  for (const api::Template& image : host.templates()) {
    if (image.held()) vm_frames = less(vm_frames, image.frames());
  }
  return Headroom{room_bytes(host), less(host.vm_pages(), vm_frames) * kPageBytes}.with(
      need_bytes, unshared_bytes);
}

std::string format_headroom(const Headroom& headroom) {
  const std::string spare = format_bytes(headroom.spare_bytes) + " to spare";
  if (!headroom.is_tight()) return spare;
  const double expected = kExpectedGrowth * static_cast<double>(headroom.growth_bytes);
  return fmt::format("{}, but its VMs are expected to grow by {}", spare,
                     format_bytes(static_cast<uint64_t>(expected)));
}

}  // namespace caravan
