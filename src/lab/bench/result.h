#pragma once

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "lab/bench/client_crowd.h"
#include "lab/bench/drain_meter.h"
#include "lab/bench/page_maps.h"
#include "lab/bench/weather_maker.h"
#include "lab/bench/work_kept.h"
#include "proto/model.pb.h"

namespace caravan {

// What guests and their clients went through, over some stretch of time.
struct Experience {
  Waits waits;
  WorkKept work_kept;
};

struct HostFigures {
  AgentUsage usage;
  api::Host before;  // As the drain starts.
  api::Host after;   // Once all is verified.
};

struct BenchResult {
  api::Migration migration;  // Its final status.
  // False if there was no real link: then the migration paced itself, and counted its own traffic.
  bool shaped_by_kernel = false;

  Footprint footprint;
  // From just before the footprint was measured until the migration was seen to be past admission.
  Duration footprint_lag{};
  Duration drain_time{};
  std::optional<Duration> floor;  // An unshaped link has none.
  // What a bare copy of the footprint takes over the same cable. Only a fast link has it measured.
  std::optional<Duration> bare_time;
  std::optional<TimeTable> time_table;  // Only a drain that has committed has one.
  Traffic traffic;
  std::optional<Neighbours> neighbours;  // Loopback has none.
  double stolen_cores = 0;  // What a hypervisor kept from this machine. It shows in the stall.
  Duration think_time{};
  Experience at_rest;
  Experience in_drain;
  Duration late_client_wait{};  // The longest, at the guests' first addresses as the drain ends.
  std::array<HostFigures, 2> hosts;  // By Testbed::kSource and kDestination.

  uint64_t pages_checked = 0;
  Duration verification_time{};
  std::vector<std::string> problems;  // The figures count only if there are none.

  bool committed() const { return migration.state() == api::Migration::COMMITTED; }
  std::optional<double> over_floor() const { return over(floor); }
  // The least time that this link and this machine could need.
  std::optional<Duration> limit() const { return std::max(floor, bare_time); }
  std::optional<double> over_limit() const { return over(limit()); }
  std::optional<double> over(std::optional<Duration> least) const {
    if (!committed() || !least || *least == 0s) return std::nullopt;
    return to_seconds(drain_time) / to_seconds(*least);
  }
  void note(const Status& check) {
    if (!check.ok()) problems.push_back(message_of(check));
  }
};

}  // namespace caravan
