#pragma once

#include <algorithm>
#include <functional>

#include "explore/steps.h"

namespace caravan::explore {

// Finds all that may happen next in one world.
class World::Explorer {
 public:
  Explorer(const World& world, uint64_t fingerprint, int most_faults, std::vector<World>& spare)
      : world_(world),
        fingerprint_(fingerprint),
        spare_(spare),
        may_fail_(world.faults_ < most_faults && anything_at_stake()) {}

  std::vector<Successor> run() &&;

 private:
  using Action = std::function<void(World&)>;

  // The order of steps, and the passing of time.
  static void tidy(World& world);
  bool anything_at_stake() const;
  World copy_of_world();
  bool add(World&& next, const char* name, bool progress);
  void may(Part actor, const char* name, const Action& action);
  void may(const char* name, const Action& action) { may(actor_, name, action); }
  void may_happen(const char* name, const Action& action);
  void may_fail(const char* name, const Action& action);
  void step_in_any_order();
  std::vector<Instant> later_instants() const;
  void time();
  template <typename P>
  bool falls_silent(Host<P> World::*side);

  // What may happen on a host, or on the link.
  template <typename P>
  static void tell(World& world, Host<P>& host, const Event& event);
  template <typename P>
  void agents(Host<P> World::*side);
  template <typename P>
  void link_ends(Host<P> World::*side);
  template <typename P>
  void deaths(Host<P> World::*side);
  void power_cuts();
  bool between_list_and_word() const;
  template <typename P>
  static void restart(World& world, Host<P>& host);
  void source();
  void guest_on_source(GuestIndex guest);
  void source_policy(const SourceProtocol& protocol);
  void source_receives(std::vector<Message> Link::*lane);
  void client(GuestIndex guest);
  void reconnect();
  void strangers();
  void destination();
  static void destination_receives(World& world);
  bool needs_lease() const;
  static void asks_for_lease(World& world);
  static void report(World& world, const Event& event);
  void stopping(GuestIndex guest);
  void guest_on_destination(GuestIndex guest);

  // What may happen between a host and etcd, and what an operator may order.
  void registry();
  template <typename P>
  void calls(Host<P> World::*side, size_t index);
  template <typename P>
  void new_call(Host<P> World::*side, size_t index);
  template <typename P>
  static bool has_nothing_to_do(const Host<P>& host);
  void source_closes_records();
  void destination_settles_records();
  void operators();

  template <typename T>
  static T pop(std::vector<T>& queue, size_t index = 0) {
    T item = queue[index];
    queue.erase(queue.begin() + static_cast<ptrdiff_t>(index));
    return item;
  }

  template <typename P>
  static void receive(World& world, Host<P>& host, const Message& message) {
    if (message.cargo == Message::Cargo::kRequest) return world.receive_request(message);
    if (message.cargo == Message::Cargo::kLastReplies) return world.receive_last_replies(message);
    world.arriving_ = message.version;
    world.step(host, 0, message.event);
    if (is<Reconnected>(message.event)) world.forward_write();
  }

  template <typename P>
  static void lose_link(World& world, Host<P>& host) {
    host.linked = false;
    world.step(host, 0, LinkLost{});
  }

  static bool has_copies_for(const std::vector<Copy>& copies, uint32_t round) {
    return std::ranges::any_of(copies, [&](const Copy& copy) {
      return copy.whole() && copy.standing != Standing::kResident &&
             copy.round.value_or(0) == round;
    });
  }

  const World& world_;
  const uint64_t fingerprint_;
  std::vector<World>& spare_;
  const bool may_fail_;
  Part actor_{};
  std::set<Part> busy_;  // Those that have a step to take.
  std::vector<Successor> found_;
};

}  // namespace caravan::explore
