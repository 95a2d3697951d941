#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "agent/migrations/outbound.h"
#include "sim/life.h"
#include "sim/network.h"

namespace caravan::sim {

class Agent;
class Machine;

// As many guests as the customer's hosts have.
inline constexpr uint32_t kCrowd = 40;

// Which page of which template each frame of a host is, or is claimed to be.
using TemplatePages = std::map<FrameId, std::pair<TemplateSlot, PageNumber>>;
TemplatePages template_pages_in(const Arena& arena);

// All that the oracle knows of one migration.
struct Move {
  // How far one guest has come. From kUnlisted on, its commit has won.
  enum class Fate {
    kOpen,
    kAborted,
    kUnlisted,   // There is no list of arrivals yet.
    kListed,     // It is on the list.
    kArrived,    // The destination has taken it over.
    kUnvouched,  // It has not, and its word says nothing of it.
    kLeftOut,    // It is not on the list, or the destination has refused it.
  };

  struct Member {
    bool pending() const {
      return fate == Fate::kOpen || fate == Fate::kUnlisted || fate == Fate::kListed;
    }
    void give_leave(const std::string& in_round, uint32_t at_attempt);

    Life* life;
    std::vector<FrameId> frames;  // On the source, at the start.

    std::string round;  // Its id, once leave has been sent, or recorded by an agent that died.
    uint32_t attempt = 0;
    bool leave_stands = false;  // It was sent, and the source has not been told that it is void.
    bool leave_heard = false;
    bool leave_accepted = false;
    Fate fate = Fate::kOpen;
    Time won_at{};
    bool withdrawn = false;   // It has been on a list that was.
    bool ceded = false;       // It was the source that put it on the list.
    bool refused = false;     // The destination has said that it will never take it over.
    bool named_dead = false;  // The source has heard that the copy on the destination has died.
    const Machine* taken_over_by = nullptr;  // After the commit.
    std::set<std::string> vouched_for_by;  // The hosts whose word for it the other can have heard.
    std::set<const Agent*> word_heard_by;  // Over the link.
    // When the source said, and truly, that it has this guest, which is silent over there: in each
    // heartbeat, and in the last of those that has arrived.
    std::map<std::string, Time> held_in;
    std::optional<Time> held_at;
  };

  Member& member(const std::string& name);
  const Member& member(const std::string& name) const;
  Machine& other_end(const Machine& one) const;
  bool leave_sent() const;
  std::set<std::string> rounds() const;
  // The host that is to run it after its commit. Null until that is settled.
  const Machine* runner(const Member& member) const;
  // A cancel had put the source's copy in quarantine by the time that the destination refused it.
  bool left_to_operator(const Member& member) const;
  // The destination has heard its leave, or the source gave it and then lost a guest of its round.
  bool may_commit(const Member& member) const;
  // How the sharing among the members that live on `machine` has changed other than by their own
  // writes, or by the merging of two frames of one page of a template. Empty if it has not.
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
  Agent* started_by;
  std::vector<Member> members;
  TemplatePages template_pages;          // Of the source, at the start.
  std::map<std::string, size_t> places;  // In `members`, by name.

  // From the destination's copies.
  std::set<const Life*> ran_on_loan;

  // From the wire.
  bool accepted = false;
  const Circuit* link = nullptr;  // The latest that the destination has taken up.
  Time resumed_at{};
  bool share_delivered = false;
  std::set<uint32_t> shares_sent;  // Those that have landed, and those sent on the present link.
  // A share has landed if the destination took it in, and went on using that link afterwards.
  std::set<uint32_t> shares_landed;
  std::vector<uint32_t> shares_taken_in;
  std::set<std::pair<FrameId, uint32_t>> frames_requested;  // With their generations.
  uint32_t newest_stamp = 0;

  // From etcd, the reports, and the operator.
  std::set<std::string> committed;  // Whether or not they were confirmed.
  std::set<std::pair<std::string, std::string>> words_in_etcd;  // By round and host.
  std::optional<api::Migration> ending;
  bool said_committed = false;
  bool cancelled = false;
};

}  // namespace caravan::sim
