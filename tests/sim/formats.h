#pragma once

// All that the oracle knows of how the commit is written down, on the wire and in etcd. It reads
// the keys themselves, and not what the registry makes of them.

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "sim/etcd.h"
#include "sim/move.h"
#include "sim/network.h"

namespace caravan::sim {

using Names = std::vector<std::string>;

// What a host says of the guests of a round.
struct Word {
  const Machine* speaker;
  Names alive;    // It has them.
  Names refused;  // It never took them over, and never will.
};

// By guest, the last round for which the source has recorded that it may give leave.
std::map<std::string, std::string> leaves_in(Etcd& etcd, const Move& move);
// How many attempts of a whole group have had their leave retracted.
uint32_t retractions_in(Etcd& etcd, const std::string& round);
std::optional<Outcome> outcome_in(Etcd& etcd, const std::string& round);
// The guests that are the destination's to run. The rest are the source's.
std::optional<Names> list_in(Etcd& etcd, const std::string& round);
// Whether the source has noted that it took back a guest that is on that list.
bool is_reclaimed_in(Etcd& etcd, const std::string& round, const std::string& guest);
std::optional<Word> word_in(Etcd& etcd, const std::string& round, const Machine& speaker);
std::optional<Word> word_in(const Crossing& crossing, const Move& move);
// Whether it tells the source that the destination holds no leave for that guest.
bool voids_leave(const Crossing& crossing, const Move::Member& member);
// Whether it is one of the steps from the leave to the last word.
bool is_step_of_commit(const Crossing& crossing);

}  // namespace caravan::sim
