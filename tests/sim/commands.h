#pragma once

// What an operator does. Each is a call to a real agent, of which the oracle is told. They block.
// One that reports success is held to it (P9).

#include <string>
#include <vector>

#include "agent/saves/saving.h"
#include "proto/agent.pb.h"
#include "proto/drain.pb.h"
#include "sim/world.h"

namespace caravan::sim {

struct Image {
  std::string name;
  uint32_t pages = 0;
  uint64_t seed = 0;
  double zero_fraction = 0;
};

Status create_template(Machine& machine, const Image& image);
Status drop_template(Machine& machine, const std::string& name);

// Takes up a host's free frames with a template, but for so many. Chance alone seldom makes a host
// just full enough, for a group or for the least of loans.
void fill(Machine& machine, uint32_t frames_to_leave);

// Each makes a set of guests, named SET-0 and so on, and returns their names.
Result<Names> create_set(Machine& machine, const Image& image, WorkloadSpec spec, uint32_t count);
Result<Names> clone_set(Machine& machine, const std::string& parent, WorkloadSpec spec,
                        uint32_t count);

Status pause(Machine& machine, const std::string& vm, bool paused);
Status remove(Machine& machine, const std::string& vm);
Status revive(Machine& machine, const std::string& vm);
Status discard(Machine& machine, const std::string& vm);
// Straight from etcd, as if its owner did not answer the operator.
void remove_by_force(World& world, const std::string& vm);

// It ends as UNKNOWN if the agent dies first.
api::Migration save(
    Machine& machine, const Names& vms, bool dry_run = false,
    const SaveProgress& progress = [](const api::Migration&) { return ok(); });
Status resume(Machine& machine, const std::string& vm, bool force);

// For a drain, `vms` are those that stay. It is an error if that leaves nothing to move.
Result<Move*> migrate(Machine& source, Machine& destination, const Names& vms,
                      const api::MigrationOptions& options, bool drain = false);
Status cancel(Move& move);
// Every other machine is a neighbour, and the source is told that each has `believed_frames` free.
Result<api::Drain> order_drain(Machine& source, api::DrainOrder drain, uint32_t believed_frames);

}  // namespace caravan::sim
