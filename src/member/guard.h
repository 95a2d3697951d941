#pragma once

// When a member's etcd may start. These are pure functions.
//
// A member cannot tell that its disk is old or empty. If it has forgotten a write that it had
// acknowledged, it can elect a leader which lacks that write too. So it starts only if
//
// - most members work without it, and so have every write; or
// - every other member is accounted for, most of them have this cluster's data and none another's,
//   and of those that wait it has the latest log. The first majority that runs then includes the
//   latest log of all, which wins the election.
//
// A cluster forms, empty or from a snapshot, only while no member has a log. Each then pledges
// itself to a token that is made of all their nonces, and starts by the same two rules.

#include <string>
#include <vector>

#include "member/peers.h"
#include "proto/member.pb.h"

namespace caravan::member {

// What has just been seen of another member.
struct Sighting {
  enum class State { kSilent, kWaiting, kRunning, kWorking };

  std::string name;
  State state = State::kSilent;
  Disk disk;        // Only its cluster's id, unless it waits.
  std::string url;  // Of its registry, if it works.
};

struct Guidance {
  enum class Step {
    kWait,
    kPledge,
    kLead,    // Start, to help make a majority.
    kFollow,  // Start, behind a majority that works.
    kRejoin,  // Give up its seat and its data, and take a new seat.
  };

  Step step;
  std::string text;  // Why it waits, the token to pledge, or the registry through which to rejoin.
};

Guidance judge(const std::string& name, const Disk& disk, const std::vector<Sighting>& others);

// The seat that the cluster has at this member's address or in its name, or null. An error if
// the cluster has a member that `peers` does not list, since the two are then not of one mind.
Result<const Seat*> seat_of(const Peers& peers, const View& cluster);

}  // namespace caravan::member
