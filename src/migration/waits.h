#pragma once

#include <deque>
#include <optional>
#include <utility>

#include "base/clock.h"
#include "proto/wire.pb.h"

namespace caravan {

inline bool operator==(Span a, Span b) { return a.since == b.since && a.until == b.until; }

// How long a guest's clients wait on the destination, from one handover until the guest stays or
// is given back. A wait runs from when the guest could first not take a request, to when the reply
// leaves. The source joins these to the stops at its own end (stalls.h).
class Waits {
 public:
  Waits() = default;
  Waits(uint32_t loan, Instant now) : loan_(loan), looked_at_(now), over_(false) {}

  // Call it on every tick, and when either has changed: since when the guest has been unable to
  // take a request, if it is, and whether the open batch of its output has a reply.
  void look(Instant now, std::optional<Instant> hindered_since, bool reply);
  // As in Output.
  void seal() { sealed_.push_back(std::exchange(open_, std::nullopt)); }
  void release(Instant now);
  // The guest stays, and answers whoever is waiting.
  void end_here(Instant now);
  // It does not, and they wait until they are sent to look for it at home.
  void end_unanswered() { lingering_ |= !std::exchange(over_, true); }
  void send_home(Instant at);
  std::optional<Instant> oldest() const;  // The start of the longest wait that has had no reply.
  bool has_replied() const { return first_.has_value(); }
  std::optional<Instant> lingering_since() const { return lingering_ ? oldest() : std::nullopt; }

  // Fills in whatever the source has not been told yet, and returns whether there is any.
  bool tell(wire::Waits::Guest& news, Instant now);
  // What it has been told may have been lost.
  void retell() { told_ = {}; }

 private:
  struct Account {
    std::optional<Instant> since;
    std::optional<Span> first;
    std::optional<Span> longest;
    bool over = false;
    bool operator==(const Account&) const = default;
  };

  void note(Span wait);

  uint32_t loan_ = 0;
  Instant looked_at_{};
  bool over_ = true;
  bool lingering_ = false;
  std::optional<Span> hindrance_;  // Until kNever, while it lasts.
  // The agent's last. A wait that began in it is counted from its start.
  std::optional<Span> standstill_;
  // For each batch that has a reply, since when that may have been awaited.
  std::optional<Instant> open_;
  std::deque<std::optional<Instant>> sealed_;
  std::optional<Span> first_;
  std::optional<Span> longest_;
  std::optional<Account> told_;
};

}  // namespace caravan
