#pragma once

#include <list>
#include <map>
#include <string>
#include <vector>

#include "sim/etcd.h"
#include "sim/formats.h"
#include "sim/move.h"
#include "sim/network.h"

namespace caravan::sim {

struct World;

// Checks who may end a copy, which is the half of P3 that keeps guests from being lost.
//
// Once `commit` has won, a host ends a whole copy only on the other host's word that it has that
// guest alive. A word is given once it is settled who runs the guest, and is true when it is sent.
// Before that only the destination ends a copy: one that has no leave, or whose `abort` has won.
// It may also end one that is silent, if the source has said within a lease that it has it alive.
// And nobody proposes `abort` to the cost of a copy that it could know to be the only one.
//
// The one exception is an operator's order.
class Custody final : Tap {
 public:
  explicit Custody(World& world);

  void copy_launched(Copy& copy);
  void launch_ended(const Copy& copy);
  void copy_killed(const Copy& copy);  // By a fault.
  void copy_ended(const Copy& copy);   // By its agent, or by itself.
  void agent_adopts(const Copy& copy);
  void agent_died(const Machine& machine);
  // Call it whenever an agent may have changed where its copies stand, before time passes.
  void look_at(const Machine& machine);
  // Call both after a write to etcd, once the fates of the guests are up to date.
  void abort_won(const Move& move, const Move::Member& member, const Etcd::Caller& caller);
  void read_words(Move& move, const Etcd::Caller& caller);

 private:
  void sent(const Crossing& crossing) override;
  void delivered(const Crossing& crossing) override;
  Holding* find(const Copy& copy);
  void follow(Holding& holding);
  void end(Holding& holding);
  void drop(Holding& holding);
  void check_end(const Holding& holding);
  void check_word(Move& move, const Word& word, Time sent_at);
  static void hear(Move& move, const Word& word);

  World& world_;
  std::map<std::string, std::list<Holding*>> kept_;  // By host.
  std::map<const Move*, Time> silent_copy_ended_at_;
};

}  // namespace caravan::sim
