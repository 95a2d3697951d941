#pragma once

// What guests cost the two hosts of a drain, in time that computing does not otherwise take here.

#include <set>

#include "sim/world.h"

namespace caravan::sim {

// Round figures for a host of 16 processors; journal/planner.md says where they come from.
struct Prices {
  Duration start = 500us;  // Of a guest's process. They start one after another.
  // These take a host's lock, and so hold up each other.
  Duration message = 5us;  // Of pages.
  Duration page = 500ns;   // All of a host's streams together carry 60 Gbit/s.
  Duration handover = 100us;
  Duration checkpoint = 10us;
  Duration checkpoint_page = 2us;
  // Each guest that is on loan adds this to each page of the copy.
  Duration loan_drag = 2ns;
  // An audit keeps the host's workers for this long, for each of its guest's pages.
  Duration audited_page = 30ns;
  // Where other work has the processors, all of these take so many times as long.
  int slowness = 1;
};

// Makes the hosts' threads take the time that their work would. It must last as long as the World.
class Costs final : Tap {
 public:
  Costs(Machine& source, Machine& destination, const Move& move, Prices prices = {});

 private:
  struct Host {
    Machine& machine;
    Time locked_until{};
    Time auditing_until{};
  };

  void sent(const Crossing& message) override;
  void consumed(const Crossing& message) override;
  void charge(Host& host, const wire::Header& header);
  void start_guests();

  World& world_;
  const Move& move_;
  const Prices prices_;
  Host source_;
  Host destination_;
  std::set<uint32_t> lent_;
};

}  // namespace caravan::sim
