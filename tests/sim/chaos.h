#pragma once

#include <functional>
#include <list>
#include <set>
#include <vector>

#include "sim/table_watch.h"
#include "sim/world.h"

namespace caravan::sim {

// The faults of one seed.
//
// The moments that matter last microseconds, so faults wait for a cue and then strike that
// migration: a message of some kind on the wire, a decision in etcd, or the end of another fault.
// In some seeds every commit is also besieged, with a few faults in any order, each a few steps on.
// Each seed uses only some of the kinds of fault: with all at once, few migrations would get far.
class Chaos final : Tap {
 public:
  explicit Chaos(World& world);

  // Arranges up to `most` faults for the migration that is about to start.
  void ambush(uint32_t most);
  // Returns once every fault that has struck is over. No more will.
  void stop();
  bool struck() const { return struck_; }

 private:
  // A fault lasts until its function returns. `victim` is at one end of the move.
  using Fault = void (Chaos::*)(const Move& move, Machine& victim);
  using NamedFault = std::pair<const char*, Fault>;
  struct Ambush {
    wire::Header::KindCase kind;
    bool on_delivery;
    uint32_t passes_left;
  };

  void sent(const Crossing& crossing) override { spring(crossing, false); }
  void delivered(const Crossing& crossing) override { spring(crossing, true); }
  void spring(const Crossing& crossing, bool delivered);
  void decided(const Move& move, Move::Fate fate);
  void volley(const Move& move);
  void strike(const Move& move);
  void watch_commit(const Crossing& crossing);
  void step_taken(const std::string& host);
  void besiege(const Move& move);
  void inflict(const Move& move, const NamedFault& fault, Machine& victim);
  void switch_off(const Move& move);
  void table_changed();

  void crash_host(const Move& move, Machine& victim);
  void kill_agent(const Move& move, Machine& victim);
  void kill_agents_and_guest(const Move& move, Machine& victim);
  void kill_agent_in_checkpoint(const Move& move, Machine& victim);
  void kill_agent_in_any_table(const Move& move, Machine& victim);
  void kill_guest(const Move& move, Machine& victim);
  void kill_member(const Move& move, Machine& victim);
  void stand_still(const Move& move, Machine& victim);
  void freeze_host(const Move& move, Machine& victim);
  void freeze_agent(const Move& move, Machine& victim);
  void freeze_guest(const Move& move, Machine& victim);
  void cut_link(const Move& move, Machine& victim);
  void cut_one_way(const Move& move, Machine& victim);
  void cut_one_stream(const Move& move, Machine& victim);
  void reset_links(const Move& move, Machine& victim);
  void flap(const Move& move, Machine& victim);
  void maroon_source(const Move& move, Machine& victim);
  void trickle(const Move& move, Machine& victim);
  void isolate(const Move& move, Machine& victim);
  void cut_etcd(const Move& move, Machine& victim);
  void stop_etcd(const Move& move, Machine& victim);
  void slow_etcd(const Move& move, Machine& victim);
  void stale_etcd(const Move& move, Machine& victim);
  void restore_etcd(const Move& move, Machine& victim);
  void cancel_move(const Move& move, Machine& victim);
  void squeeze(const Move& move, Machine& victim);

  void doom(Machine& victim, std::function<bool()> counts);
  void freeze(const std::vector<Process*>& processes, Duration length);
  Duration any_length();
  // Raises each count for the length of a fault.
  void impose(const std::vector<int*>& counts);
  void last();

  World& world_;
  Dice& dice_ = world_.dice;
  std::vector<NamedFault> faults_;
  std::list<Ambush> ambushes_;
  std::multiset<Move::Fate> ambushed_fates_;
  uint32_t aftershocks_ = 0;  // Each strikes while the hosts recover from another fault.
  const double volley_chance_ = dice_.one_of({0.3, 0.3, 0.8});
  const bool restores_ = dice_.chance(0.15);
  bool besieges_ = dice_.chance(0.4);
  std::set<std::string> besieged_;         // The migrations that have been.
  std::map<std::string, uint64_t> steps_;  // By host: its messages of a commit, and calls to etcd.
  std::map<std::string, uint64_t> decisions_;  // By migration: its outcomes and lists.
  WaitList stepped_{world_.scheduler};
  int faults_under_way_ = 0;
  int faults_in_force_ = 0;
  bool struck_ = false;
  // By host: asked after each change of a page table, and true kills the agent there and then.
  std::map<std::string, std::function<bool()>> dooms_;
  TableWatch table_watch_{[this] { table_changed(); }};
};

}  // namespace caravan::sim
