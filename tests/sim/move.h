#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "host/outbound.h"
#include "sim/life.h"
#include "sim/network.h"

namespace caravan::sim {

class Agent;
class Machine;

// All that the oracle knows of one migration.
struct Move {
  struct Member {
    Life* life;
    std::vector<FrameId> frames;  // On the source, at the start.
  };

  // How the sharing among the members that live on `machine` has changed other than by their own
  // writes. Empty if it has not.
  std::string find_change_of_structure(const Machine& machine) const;
  // What drives it on the source. A new agent takes up a round as a migration of its own.
  std::vector<std::shared_ptr<Outbound>> outbounds() const;
  // Such as "in mode RELAY, each on its own".
  std::string manner() const;

  std::string id;
  Machine* source;
  Machine* destination;
  api::MigrationOptions options;
  Time started;
  std::vector<Member> members;

  // From the destination's copies.
  std::set<const Life*> ran_on_loan;
  std::set<const Life*> struck_before_commit;

  // From the wire.
  bool accepted = false;
  bool leave_sent = false;
  bool share_delivered = false;
  std::set<const Life*> given_leave;  // As the destination has heard.
  std::set<uint32_t> shares_sent;
  std::set<std::pair<FrameId, uint32_t>> frames_requested;  // With their generations.
  uint32_t newest_stamp = 0;

  // From etcd, the source's status, and the operator.
  std::set<std::string> committed;
  std::set<std::string> taken_back;  // After they had committed, and were never confirmed.
  std::optional<api::Migration> ending;
};

}  // namespace caravan::sim
