#pragma once

// Starts migrations that keep the rules, and finds drains a destination. Once one is admitted it is
// the two agents' alone, and goes on without the caller.

#include <functional>
#include <string>
#include <vector>

#include "control/client/client.h"
#include "control/fleet/rule_store.h"
#include "proto/fleet.pb.h"

namespace caravan {

struct DrainOrder {
  std::string source;
  std::vector<std::string> staying;
  api::MigrationOptions options;
  bool split = false;  // If no single host fits, move separate groups.
  bool ignore_rules = false;
  GivenUp given_up;  // Once it says so, nothing more is started or waited for.
};

// Has the source's agent start it, unless a rule forbids that. Then it is REFUSED, like any other.
Result<api::Migration> start_migration(const Client& client, const std::string& source,
                                       const api::StartMigrationRequest& request,
                                       bool ignore_rules = false, const GivenUp& given_up = {});

struct PlacedDrain {
  api::Placement placement;
  // One, or one for each group of a split. Each is past admission, if only by being refused.
  std::vector<api::Migration> migrations;
};

// Tries the source's neighbours, the best first, until one admits the group.
Result<PlacedDrain> place_drain(const Client& client, const DrainOrder& order);

// Starts the drain towards one host, and waits for that host's answer.
Result<api::Migration> offer_drain(const Client& client, const DrainOrder& order,
                                   const std::string& destination);

// What a drain has left on its source.
struct Remains {
  std::vector<std::string> vms;          // That it runs, or has copies of.
  std::vector<std::string> migrations;   // That may yet bring it others.
  std::vector<std::string> lost_vms;     // That were its own, and gone before they could move.
  std::vector<std::string> unknown_vms;  // That etcd gives it, and that only another host may have.
  std::vector<std::string> templates;    // Whose last copy is only in its memory.

  bool empty() const { return vms.empty() && migrations.empty() && templates.empty(); }
};

// From the agent, from the registry, or from both. It fails if neither answers. An agent that has
// yet to act on a commit is waited for, and it fails too if that takes more than a few seconds. If
// the agent is silent, it fails unless the VMs that have `moved` are seen to run, and each last
// copy of a template is among those that were `read` during the drain (file_watch.h).
Result<Remains> look_for_remains(const Client& client, const std::string& source,
                                 const AgentClient& agent,
                                 const std::vector<std::string>& moved = {},
                                 const std::vector<api::Template>& read = {});

}  // namespace caravan
