#pragma once

// The smallest world in which the protocol can go wrong: two hosts, a link, etcd, and guests whose
// memory is one number. The protocol in it is the real code. The world is a value, so the
// exploration can try everything that may happen next from one copy of it.

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "migration/protocol/protocol.h"

namespace caravan::explore {

using namespace protocol;

// One guest's copy on one host, with what is noted beside it. It outlives the host's agent.
struct Copy {
  enum class Standing { kNone, kResident, kLent, kArriving, kInDoubt, kQuarantined };

  // Memory is one page, and each write gives it a higher version.
  struct Memory {
    uint64_t version = 0;
    bool differs = false;  // As far as this end knows, the other may have another version.
    uint64_t checkpoints = 0;
    uint64_t reply_awaits = 0;  // The checkpoint, if a reply is held.
    uint32_t loan = 0;
    // Only the judge knows this: the host has had a word for the guest that it may rely on.
    bool vouched_for = false;
  };

  Standing standing = Standing::kNone;
  bool running = false;  // Whether anything but its lease would let it execute.
  Instant lease_end = kNever;
  std::optional<uint32_t> round;  // Once it has leave.
  Memory memory;
  bool killed = false;
};

// A request that etcd has yet to take, or its answer on the way back.
struct Call {
  Request request;
  uint32_t round = 0;
  std::optional<Event> answer;
  bool by_destination = false;
};

// A protocol, and what its agent keeps for it. After a restart there is one for each round.
template <typename P>
struct Party {
  P protocol;
  Guests members;
  std::optional<uint32_t> recovered_round;
  std::optional<Call> call;
};

template <typename P>
struct Host {
  std::vector<Copy> copies;
  std::vector<Party<P>> parties;
  enum class Life { kUp, kAgentDown, kDead } life = Life::kUp;
  bool linked = true;
  std::vector<Event> local;  // What its guests have yet to tell the agent, in any order.
};

// What etcd holds of a round.
struct Keys {
  std::optional<Outcome> outcome;
  std::optional<Guests> arrivals;
  bool taken_back = false;
  std::optional<Guests> answered_for;
};

struct Etcd {
  std::vector<Keys> rounds;
  std::vector<Call> orphans;  // Of agents that have died. They may still take effect.
};

struct Message {
  Event event;
  std::optional<uint64_t> version;  // Of the page, if that goes with it.
  uint32_t loan = 0;                // Of an audit.
  Guests vouches_for;
};

// Each is in order, and nothing is ordered between them.
struct Link {
  std::vector<Message> forward;
  std::vector<Message> back;
  std::vector<Message> bulk_back;
};

enum class Start {
  kReady,  // The destination is ready, and no guest has been handed over.
  // Every guest is lent and audited. To leave room for more faults, the source gives up if one
  // comes home, and the steps that renew or end a loan are taken in one order only.
  kAudited,
};

struct Scope {
  uint32_t guests;
  bool commit_each = false;
  Start start;
  int faults;
  int writes = 0;  // By clients, to a guest on loan.
};

// What may stand still while time passes for the rest.
enum class Part { kSource, kDestination, kEtcd };

struct Successor;

class World {
 public:
  explicit World(const Scope& scope);

  // Every other world that can follow this one with no more than so many faults in all.
  std::vector<Successor> successors(int most_faults) const;
  int faults() const { return faults_; }

  // Equal for worlds that differ only in how much time has passed.
  uint64_t fingerprint() const;
  std::string describe() const;

  // What is wrong, or null: at any instant, and once nothing but a fault could happen.
  const char* unsafe() const;
  const char* unsettled() const;
  // A few words on how it ended, to show that the exploration got there.
  std::string ending() const;

 private:
  class Explorer;

  template <typename P>
  void step(Host<P>& host, size_t party, const Event& event);
  void carry_out(Host<SourceProtocol>& host, const Effect& effect, GuestIndex guest);
  void carry_out(Host<DestinationProtocol>& host, const Effect& effect, GuestIndex guest);
  template <typename P>
  void crash_agent(Host<P>& host);
  void send(std::vector<Message> Link::*lane, Message message);
  void take_checkpoint(GuestIndex guest, bool last);
  void restart_source();
  void restart_destination();
  Event serve(const Call& call, const Guests& members);
  std::set<Instant> deadlines() const;

  bool executes(const Copy& copy) const { return copy.running && now_ < copy.lease_end; }
  bool arrived(GuestIndex guest) const;
  Guests lost_at_home() const;
  Guests truly_has(Part host) const;
  void judge_ending(Part host, GuestIndex guest);
  Guests lost_from_round(uint32_t round) const;

  const Terms* terms_;
  Start start_;
  Instant now_{1h};
  int faults_ = 0;
  int writes_left_;
  std::optional<Part> still_;  // It has taken no step since time last passed.
  Host<SourceProtocol> source_;
  Host<DestinationProtocol> destination_;
  Link link_;
  Etcd etcd_;
  std::vector<uint64_t> acknowledged_;  // The newest version of each guest that a client has seen.
  const char* violation_ = nullptr;
  // Data comes before P8: a destination that has lost its source confirms whichever guests it has.
  bool may_split_ = false;

  std::optional<uint64_t> arriving_;  // The version in the message that is being received.
  // The agent dies once it has carried out this many more effects.
  std::optional<size_t> crash_after_;
};

struct Successor {
  World world;
  const char* action;
  uint64_t fingerprint;
  bool progress;  // It happens sooner or later. A fault need not.
};

}  // namespace caravan::explore
