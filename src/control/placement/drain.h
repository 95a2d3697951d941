#pragma once

// Starts migrations that keep the rules, and finds drains a destination. Once one is admitted it is
// the two agents' alone, and goes on without the caller.

#include <functional>
#include <string>
#include <vector>

#include "control/client/client.h"
#include "control/placement/rule_store.h"
#include "proto/fleet.pb.h"

namespace caravan {

// Sees each request just before an agent does, and may change it. An error stops it.
using BeforeStart = std::function<Status(api::StartMigrationRequest&)>;

struct DrainOrder {
  std::string source;
  std::vector<std::string> staying;
  api::MigrationOptions options;
  bool split = false;  // If no single host fits, or only tightly, move separate groups.
  bool ignore_rules = false;
  GivenUp given_up;  // Once it says so, nothing more is started or waited for.
  BeforeStart before_start;
};

// Has the source's agent start it, unless a rule forbids that. Then it is REFUSED, like any other.
Result<api::Migration> start_migration(const Client& client, const std::string& source,
                                       const api::StartMigrationRequest& request,
                                       bool ignore_rules = false, const GivenUp& given_up = {},
                                       const BeforeStart& before_start = {});

struct PlacedDrain {
  api::Placement placement;
  // One, or one for each group of a split. Each is past admission, if only by being refused.
  std::vector<api::Migration> migrations;
  std::vector<api::Host> neighbours;  // As they were last seen.
};

// Tries the source's neighbours, the best first, until the group or each of its parts is admitted.
// A silent neighbour is waited for only when no other will do.
Result<PlacedDrain> place_drain(const Client& client, const DrainOrder& order);

// Starts the drain towards one host, and waits for that host's answer.
Result<api::Migration> offer_drain(const Client& client, const DrainOrder& order,
                                   const std::string& destination);

}  // namespace caravan
