#pragma once

// The copy: the conversation between the two ends, from the offer to the last word. Its state says
// which pages may flow. It also carries the lease, which lasts as long as the conversation does.

#include <algorithm>

#include "migration/protocol/reaction.h"
#include "migration/protocol/timing.h"

namespace caravan::protocol {

inline Duration granted(const Renew& renew) {
  return std::clamp(renew.length, Duration::zero(), kLongestLease);
}

// clang-format off

//   Surveying ─▶ Offering ─▶ SendingMaps ─▶ Copying ─▶ Freeing ─▶ Closed
//       │           ├─▶ Probing   │            │                    ▲
//       └───────────┴──────┴──────┴────────────┴─────▶ Closing ─────┘
namespace source_copy {

// Progress is a new low-water mark of what is left to do. A new link, loan or plan is none, and
// neither is a round that ends about where the last one did.
struct Headway {
  struct Mark {
    int64_t left = 0;
    Instant at{};
  };

  int64_t least_left = 0;
  int64_t most_left = 0;  // Since then.
  Instant give_up_at{};
  Instant seen_at{};
  Duration for_making_up{};  // A cut is allowed its length, and as much again while this lasts.
  // A setback may leave more to do than a minute can undo. So there is one second mark, which is
  // set when the policy has had time to answer. The clock stands while that keeps falling.
  std::optional<Mark> since_setback{};

  // The further it has fallen back, the more it must gain, up to a quarter of what was left.
  int64_t to_beat() const { return least_left - std::min(most_left - least_left, least_left) / 4; }
};

// Each phase has its own, since to reach the next is progress.
struct Surveying { std::optional<Headway> headway; };
struct Offering { std::optional<Headway> headway; };
struct Probing { std::optional<Headway> headway; };  // A dry run measures the link.
struct SendingMaps { std::optional<Headway> headway; };
struct Copying {  // Handovers, the audit and the rounds included.
  bool granting = false;         // A lease has been granted over this link.
  bool awaits_registry = false;  // Until that has answered, there is no point in a handover.
  std::optional<Instant> registry_seen_at;
  std::optional<Headway> headway;
  int stalls = 0;            // How often this link has seemed to stall.
  Instant suspect_until{};   // By then one that has stalled for good is lost.
};
struct Freeing { Instant until; };
struct Closing { Instant until; };  // The peer's last word says that it is clean.
struct Closed {};

using State = std::variant<Surveying, Offering, Probing, SendingMaps, Copying, Freeing, Closing, Closed>;
std::optional<State> react(const State& state, const Event& event, Reaction& reaction);
std::optional<Request> request(const State& state);
inline bool at_end(const State& state) { return is<Closed>(state); }
// For how much of its patience it has made no progress.
Duration stuck_for(const State& state, Instant now);

}  // namespace source_copy

//   Waiting ─▶ Admitting ─▶ Building ─▶ Receiving ─▶ Closed, as from any other state
namespace destination_copy {

struct Waiting {};
struct Admitting {};
struct Building { Guests unbooted; Instant stuck_at; };  // Page tables and processes.
struct Receiving { Instant renew_at; };
struct Closed {};

using State = std::variant<Waiting, Admitting, Building, Receiving, Closed>;
std::optional<State> react(const State& state, const Event& event, Reaction& reaction);
inline std::optional<Request> request(const State&) { return std::nullopt; }
inline bool at_end(const State& state) { return is<Closed>(state); }

}  // namespace destination_copy

// clang-format on

}  // namespace caravan::protocol
