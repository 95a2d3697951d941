#pragma once

#include <deque>
#include <map>
#include <set>
#include <string>

#include "sim/life.h"
#include "sim/move.h"
#include "sim/network.h"

namespace caravan::sim {

struct World;

// Checks what must never happen, at the moment when it could: P1 to P3, P7 and P8. Deadlines has
// the rest.
//
// It believes nothing that the state machines say of themselves. It goes by guests' memory and page
// tables, by what clients were told, by the wire and by etcd.
class Oracle final : Tap {
 public:
  explicit Oracle(World& world);

  std::map<std::string, Life>& lives() { return lives_; }
  std::deque<Move>& moves() { return moves_; }
  Move& move(const std::string& id);

  void copy_launched(Copy& copy);
  void copy_ran(Copy& copy, bool executed);
  void copy_killed(const Copy& copy);
  // Call it before anything else has happened.
  Move& move_started(const api::Migration& status, const api::MigrationOptions& options,
                     Machine& source, Machine& destination);
  // Takes the final status of each move whose source has one by now.
  void collect_endings();
  void compare_memory(const Life& life, const Copy& copy);

 private:
  // oracle.cc: guests and etcd.
  void note_write_faults(Life& life, const Copy& copy);
  void check_takeover(Life& life, const Copy& copy);
  void check_release(const Life& life, const Copy& copy);
  void check_owner(const Life& life);
  void etcd_changed();
  void check_new_owner(const Life& life, const std::set<const Life*>& moved);

  // oracle_migrations.cc: the wire, and how migrations end.
  void sent(const Crossing& crossing) override;
  void delivered(const Crossing& crossing) override;
  void check_frames(Move& move, const wire::Frames& frames);
  void check_fetch(Move& move, const wire::Fetch& fetch);
  void check_reason(const Move& move, const std::string& reason);
  void check_ending(const Move& move);

  World& world_;
  std::map<std::string, Life> lives_;
  std::deque<Move> moves_;
  std::set<const Copy*> released_;
};

}  // namespace caravan::sim
