#pragma once

// Several sources may bring one template to a host at once. A frame is linked only once it has been
// audited, so each would send a copy and need the room for it. Instead the first one brings it, and
// the others' offers wait for that migration's end, if the wait pays or they would not fit without.

#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "hypervisor/hypervisor.h"
#include "proto/wire.pb.h"

namespace caravan {

// An offer's figures, in frames.
struct Need {
  uint64_t frames = 0;  // If it were admitted now.
  uint64_t spared = 0;  // Of those, by the wait.
  uint64_t room = 0;
  double pages_per_s = 0;
};

bool is_worth_waiting_for(const Delivery& delivery, const Need& need);

// The templates of one inbound migration. It needs the host's lock.
class Deliveries {
 public:
  Deliveries(Hypervisor& host, const wire::Offer& offer);

  // Before its admission: the name of a template for which it should wait, or nothing.
  std::string awaited() const;
  // From then on it brings them itself.
  void begin(Instant now);
  void hear(const wire::Heartbeat& heartbeat, Instant now);
  std::optional<Delivery> of(const TemplateIdentity& identity, bool admitted, Instant now) const;

 private:
  uint64_t frames_present(const TemplateIdentity& identity) const;
  uint64_t frames_needed() const;

  Hypervisor& host_;
  const uint64_t frames_;
  std::map<TemplateIdentity, uint64_t> mapped_;  // How many pages of each.
  double pages_per_s_;
  uint64_t frames_left_ = 0;          // The fewest so far.
  std::optional<Instant> gained_at_;  // When that last fell, once it has begun.
};

}  // namespace caravan
