#pragma once

#include <deque>
#include <functional>
#include <map>
#include <set>
#include <string>

#include "sim/etcd.h"
#include "sim/life.h"
#include "sim/move.h"
#include "sim/network.h"

namespace caravan::sim {

struct World;

// Checks what must never happen, at the moment when it could: P1 to P3, P7 and P8. Custody,
// Deadlines and Reports have the rest.
//
// It believes nothing that the state machines say of themselves. It goes by guests' memory and page
// tables, by what clients were told, by the wire and by etcd.
class Oracle final : Tap {
 public:
  explicit Oracle(World& world);

  std::map<std::string, Life>& lives() { return lives_; }
  std::deque<Move>& moves() { return moves_; }
  Move& move(const std::string& id);  // Its own, or that of one of its rounds.

  void copy_launched(Copy& copy);
  void copy_ran(Copy& copy, bool executed);
  void agent_dies(const Machine& machine);
  // Call it before anything else has happened.
  Move& move_started(const api::Migration& status, const api::MigrationOptions& options,
                     Machine& source, Machine& destination);
  void compare_memory(const Life& life, const Copy& copy);
  void check_reason(const Move& move, const std::string& reason);

  // After a write to etcd that has brought guests of the move to this fate.
  std::function<void(const Move&, Move::Fate)> on_fate = [](const Move&, Move::Fate) {};

 private:
  // oracle.cc: guests and etcd.
  void note_write_faults(Life& life, const Copy& copy);
  void check_takeover(Life& life, const Copy& copy);
  void check_owner(const Life& life);
  void etcd_changed(const Etcd::Caller& caller);
  void check_new_owner(const Life& life, const std::set<const Life*>& moved);

  // oracle_migrations.cc: the wire, and the fates of guests.
  void sent(const Crossing& crossing) override;
  void delivered(const Crossing& crossing) override;
  void consumed(const Crossing& crossing) override;
  void follow_landings(Move& move, const wire::Header& answer);
  void check_frames(Move& move, const wire::Frames& frames);
  void check_fetch(Move& move, const wire::Fetch& fetch);
  void follow_fates(Move& move, const Etcd::Caller& caller);
  void check_whole(const Move& move);

  World& world_;
  std::map<std::string, Life> lives_;
  std::deque<Move> moves_;
};

}  // namespace caravan::sim
