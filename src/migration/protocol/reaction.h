#pragma once

#include <absl/functional/function_ref.h>
#include <fmt/core.h>

#include <concepts>
#include <optional>
#include <string>
#include <vector>

#include "migration/protocol/events.h"

namespace caravan::protocol {

// What is fixed for the whole of a migration. Names only go into reasons.
struct Terms {
  std::string source;
  std::string destination;
  std::vector<std::string> vms;
  uint64_t peer_incarnation = 0;
  bool commit_each = false;
  bool dry_run = false;
  Duration timeout{};  // Zero is never.
  Duration resume_within{};
  Instant started_at{};

  const std::string& name(GuestIndex guest) const { return vms.at(raw(guest)); }
  Guests all_guests() const {
    Guests all;
    while (all.size() < vms.size()) all.push_back(static_cast<GuestIndex>(all.size()));
    return all;
  }
};

// The link: a migration outlives its connections.
//
//   Up ◀─▶ Suspended
//    └────────┴─▶ Over
namespace link {

// clang-format off
struct Up { std::optional<Instant> give_up_at; };  // Until it is proven, the last wait goes on.
struct Suspended {
  Instant give_up_at;
  LinkLost cause;
  bool unproven = false;  // During this wait a new link has come up, and has carried nothing.
  // A peer that lives resets a link too, as it makes another. It has this long to show that.
  std::optional<Instant> reset_excused_until;
  std::optional<Instant> in_touch_until;  // The peer was heard so lately that it may be dialling.
  std::string dial_failure;               // The last.
};
// The peer has said its last word, or there is to be no new link. The link that brought a last word
// lingers until it is lost.
struct Over { bool lingers = false; };
using State = std::variant<Up, Suspended, Over>;
// clang-format on

}  // namespace link

// What is known of the guests' processes on the destination.
struct Signs {
  Guests silent;      // For a whole lease.
  Guests unanswered;  // On the destination: they have shown no life since they were called.
};

// The last that this end has granted, or been granted.
struct NewestLease {
  std::optional<Instant> asked_at;
  Instant surely_over_at{};  // On the source.
};

// What every machine may read.
struct Facts {
  link::State link;
  // The first reason to give up, which may have to wait for a round.
  std::optional<GiveUp> trouble;
  // On the destination, the end of the newest lease. On the source, when every lease that the
  // destination may hold is surely over.
  Instant lease_end{};
  NewestLease newest_lease;
  bool peer_failing = false;  // It has said so.

  Duration max_stall{};
  // On the source: the destination has said that its copies of these died before any takeover.
  Guests dead_there;
  Signs signs;
  // On the source. It is the destination that has to commit, so etcd counts as away until both can
  // reach it.
  bool peer_lacks_registry = false;
  bool never_gave_leave = false;  // On a source that has restarted. Only `abort` can then win.

  bool peer_present() const { return std::holds_alternative<link::Up>(link); }
  // There is always a moment between two links, but a peer that has gone silent may be dead.
  bool in_touch() const {
    const auto* const suspended = std::get_if<link::Suspended>(&link);
    return peer_present() || (suspended != nullptr && suspended->in_touch_until);
  }
};

// What this host has of a guest at this very moment. A process that has been killed is nothing,
// even while it exits. One that is silent or frozen can still run, so no timer comes into it.
enum class Holding { kNothing, kRunnable, kQuarantined };
using Look = absl::FunctionRef<Holding(GuestIndex)>;

inline Guests held_as(Holding holding, Guests guests, Look look) {
  std::erase_if(guests, [&](GuestIndex guest) { return look(guest) != holding; });
  return guests;
}
inline Guests runnable(Guests guests, Look look) {
  return held_as(Holding::kRunnable, std::move(guests), look);
}

// One event's way through the machines: what a rule may read, and where its output goes.
struct Reaction {
  const Terms& terms;
  const Facts& facts;
  Instant now;
  Look look;
  std::vector<Effect> effects;
  std::vector<Event> raised;  // For the machines of this end, once they have all seen this event.

  void order(Effect effect) { effects.push_back(std::move(effect)); }
  void send(PeerMessage message) { order(Send{std::move(message)}); }
  void raise(Event event) { raised.push_back(std::move(event)); }
  template <typename... Args>
  void give_up(fmt::format_string<Args...> reason, Args&&... args) {
    raise(GiveUp{fmt::format(reason, std::forward<Args>(args)...)});
  }
  void protocol_error(std::string_view what) { give_up("protocol error: {}", what); }
};

// A machine is a variant of states and a list of rules, each `on(state, event, reaction)`, which
// gives the next state. Where there is no rule, the event is none of its business in that state.
inline constexpr std::nullopt_t kStay = std::nullopt;

template <typename T, typename... Ts>
concept In = (std::same_as<T, Ts> || ...);

template <typename... Wanted, typename... States>
bool is(const std::variant<States...>& state) {
  return (std::holds_alternative<Wanted>(state) || ...);
}

}  // namespace caravan::protocol
