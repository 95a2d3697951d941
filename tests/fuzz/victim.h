#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "hypervisor/hypervisor.h"
#include "hypervisor/simulated/backend.h"

namespace caravan {

// Simulated time, and a hook in every gap in which the host's lock would be released.
class World final : public Environment {
 public:
  Instant now() const override { return time; }
  void unlocked(absl::FunctionRef<void()> work) override {
    yield();
    work();
  }
  void preemptible(absl::FunctionRef<void()> work) override { unlocked(work); }
  void yield() override {
    if (in_gap) in_gap();
  }

  Instant time{1h};
  std::function<void()> in_gap;
};

// A real hypervisor with something to lose: a held template, a resident that shares its frames, and
// a secret in the resident's own page and in every free frame. Guests have no processes; they do
// what `touch` tells them.
class Victim final : private SimulatedBackend {
 public:
  static constexpr uint32_t kGuestPages = 8;
  static constexpr uint32_t kHeldPages = 4;  // The last is a page of zeros.
  static inline const TemplateIdentity kHeld{"held", "d1", kHeldPages};

  Victim(World& world, uint32_t capacity);

  Hypervisor& host() { return host_; }

  // A running VM whose first pages are the held template's.
  std::shared_ptr<Vm> add_guest(const std::string& name);
  // A pinned frame whose every byte is `fill`.
  FrameId add_frame(Pins& pins, uint8_t fill);
  // Makes the access, or faults, as the guest would if it may run. `page` may be out of range.
  void touch(Vm& vm, PageNumber page, Access access);
  // The resident needs a frame for a moment, so an inbound migration may have to give way.
  void grow_resident();

  // Stops the process if the resident or the template has changed, or a guest can see the secret.
  void check_intact();
  static void check_not_secret(std::span<const std::byte> page);
  // Destroys every other VM, and stops the process unless that leaves the host as it began.
  void check_no_leaks();

 private:
  Result<std::unique_ptr<GuestProcess>> start_process(const std::shared_ptr<Vm>& vm) override;
  void hide_secret(FrameId frame);
  void hide_secret_in_free_frames();
  uint64_t digest_of_resident() const;

  World& world_;
  Hypervisor host_;
  FrameStore& store_ = host_.store();
  std::vector<FrameId> held_;
  std::shared_ptr<Vm> resident_;
  uint64_t resident_digest_ = 0;
  uint32_t frames_at_rest_ = 0;
};

}  // namespace caravan
