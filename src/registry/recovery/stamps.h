#pragma once

// How the registry finds out that it has lost data, and how hosts rejoin it then.
//
// Each answer to a host has a stamp: the generation, the run and the revision, under the members'
// signature. Each request brings the latest one back, and is served only if the registry's data has
// come that far. Otherwise the host must first rejoin. Only a signed stamp can begin a generation,
// and none can do so twice, so a host that lies or has merely been away begins none.

#include <string>
#include <vector>

#include "proto/calls.pb.h"
#include "registry/recovery/generation.h"

namespace caravan {

struct MemberStart {
  uint64_t data_id = 0;  // The same on all members. A restore must change it.
  std::string secret;    // Known only to members, and best not lost with their data.
  uint64_t random = 0;
};
// A member calls this each time that it starts, before it serves. It begins a run, and a generation
// too unless the store has one for that `data_id`.
Status open_generation(Store& store, const MemberStart& start);

// What the next three need in their snapshot.
std::vector<KeyRange> stamp_keys();
records::Stamp stamp_of(const Snapshot& snapshot);
bool must_rejoin(const calls::Request& request, const Snapshot& snapshot);
// A host that asks also gets its *neighbours* to remember: the few whose names come next. So the
// hosts of a fleet lead to each other, in a ring. There are so many among those that have rejoined,
// and again among the awaited.
inline constexpr size_t kNeighbours = 8;
Status stamp_answer(Store& store, const std::string& host, const calls::Request& request,
                    const Snapshot& snapshot, calls::Answer& answer);

// Answers `rejoin`. A host that comes from another generation is awaited, and so are the neighbours
// that it names. Its agent keeps its incarnation, unless it has been replaced or deleted.
Status rejoin(Store& store, const std::string& host, const calls::Rejoining& rejoining,
              calls::Answer& answer);

}  // namespace caravan
