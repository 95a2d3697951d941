#pragma once

#include <optional>

#include "base/clock.h"
#include "proto/wire.pb.h"

namespace caravan {

inline bool operator==(Span a, Span b) { return a.since == b.since && a.until == b.until; }

// For how long a guest is unable to take a request on the destination, from one handover until it
// stays or is given back. The source joins these to the waits that it sees itself (stalls.h).
class Waits {
 public:
  Waits() = default;
  Waits(uint32_t loan, Instant now) : loan_(loan), looked_at_(now), over_(false) {}

  // Call it on every tick, and when the guest becomes able or unable.
  void look(Instant now, std::optional<Instant> hindered_since);
  // The guest stays, and runs.
  void end_here(Instant now);
  // It does not, so its wait lasts until the source runs it.
  void end_unanswered() { over_ = true; }

  // Fills in whatever the source has not been told yet, and returns whether there is any.
  bool tell(wire::Waits::Guest& news, Instant now);
  // What it has been told may have been lost.
  void retell() { told_ = {}; }

 private:
  struct Account {
    std::optional<Instant> since;
    std::optional<Span> longest;
    bool over = false;
    bool operator==(const Account&) const = default;
  };

  void note(Span wait);

  uint32_t loan_ = 0;
  Instant looked_at_{};
  bool over_ = true;
  std::optional<Instant> hindered_since_;
  std::optional<Span> longest_;
  std::optional<Account> told_;
};

}  // namespace caravan
