#pragma once

// The smallest world in which the protocol can go wrong: two hosts, a link, etcd, and guests whose
// memory is one number. The protocol in it is the real code. The world is a value, so the
// exploration can try everything that may happen next from one copy of it.

#include <array>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "migration/protocol/protocol.h"
#include "migration/protocol/timing.h"

namespace caravan::explore {

using namespace protocol;

enum class Part { kSource, kDestination, kEtcd };
enum class Standing { kNone, kResident, kLent, kArriving, kInDoubt, kQuarantined };
enum class Life { kUp, kAgentDown, kDead };

// One guest's copy on one host, with what is noted beside it. It outlives the host's agent.
struct Copy {
  // Memory is one page, and each write gives it a higher version.
  struct Memory {
    uint64_t version = 0;
    bool differs = false;  // As far as this end knows, the other may have another version.
    uint64_t checkpoints = 0;
    uint64_t written_in = 0;    // The checkpoint, until that has had its receipt.
    bool has_request = false;   // On this loan.
    bool queue_closed = false;  // On the source, by the last replies.
    uint32_t loan = 0;
    bool before_leave = false;  // As noted beside a lent copy.
  };

  Standing standing = Standing::kNone;
  bool running = false;  // Whether anything but its lease would let it execute.
  Instant lease_end = kNever;
  std::optional<uint32_t> round;  // Once it has leave.
  Memory memory;
  bool killed = false;   // By a fault, and not by the protocol.
  uint16_t attempt = 0;  // With its round.
  bool stopped = false;  // Its process answers no call, and is never woken in time.

  bool whole() const { return standing != Standing::kNone; }
  bool awaits_outcome() const {
    return standing == Standing::kLent || standing == Standing::kInDoubt;
  }
};

// A request that etcd has yet to take, or its answer on the way back.
struct EtcdCall {
  Part by;
  uint32_t round;
  Request request;
  std::optional<Event> answer;
};

// A protocol, and what its agent keeps for it. One that is recovered settles a single round, which
// it knows as round 0, and numbers that round's guests from 0.
template <typename P>
struct Party {
  P protocol;
  Guests members;
  std::optional<uint32_t> recovered_round;
  std::optional<EtcdCall> call;
};

template <typename P>
struct Host {
  static constexpr Part kPart =
      std::same_as<P, SourceProtocol> ? Part::kSource : Part::kDestination;

  std::vector<Copy> copies;
  std::vector<Party<P>> parties;
  Life life = Life::kUp;
  bool linked = true;
  std::vector<Event> local;  // What its guests have yet to tell the agent, in any order.
  Guests vouched_for;       // For the judge: it has had the other host's word that these are alive.
  std::vector<Copy> files;  // If guests have disks: the round that each one's file names.
};

// What etcd holds of a round that has a record.
struct Keys {
  struct Arrivals {
    Guests guests;
    Part by;
  };

  Guests guests;
  bool leave = false;
  std::optional<Outcome> outcome;
  std::optional<Arrivals> arrivals;
  std::array<std::optional<Word>, 2> words;  // By host.
  bool closed = false;
  std::optional<Guests> withdrawn;  // What was erased of the list. Nothing, if it was sealed.
  uint16_t retractions = 0;         // The attempts below this have had their leave retracted.
};

struct Etcd {
  std::vector<Keys> rounds;
  std::vector<EtcdCall>
      orphans;  // Nobody waits for these any more, but they may still take effect.
  Guests deleted;
  Guests reclaimed;

  Event serve(const EtcdCall& call);
  bool would_write(const EtcdCall& call) const;
  void new_incarnation(Part host);
  bool lists(GuestIndex guest) const;
  // These two are of the destination's word.
  bool has_word_on(GuestIndex guest) const;
  bool refuses(GuestIndex guest) const;
  bool voids_leave_of(const Copy& copy) const;
};

struct Message {
  enum class Cargo { kEvent, kRequest, kLastReplies };

  Event event;
  std::optional<uint64_t> version;  // Of the page, if that goes with it.
  uint32_t loan = 0;                // Of an audit, or of other cargo than an event.
  Cargo cargo = Cargo::kEvent;
};

struct Write {
  // It adds so many to the page's version, which thus shows how often it has been executed.
  static constexpr uint64_t kVersions = 1000;
  // One that stays queued for good has its connection closed.
  enum class Fate { kQueued, kAnswered, kSentOn };

  GuestIndex guest;
  Fate fate;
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
  // comes home, the steps that renew or end a loan are taken in one order only, and the deadlines
  // that are soon all pass together.
  kAudited,
};

struct Scope {
  uint32_t guests;
  bool commit_each = false;
  Start start;
  int faults;
  bool writes = false;            // A client does, once, to a guest on loan.
  bool parts_stand_still = true;  // Or else only the whole world does.
  bool mortal = false;            // Their memory dies with their processes.
  bool lendable = true;
  bool disks = false;  // They outlast a power cut.
};

struct Successor;

class World {
 public:
  explicit World(const Scope& scope);  // The scope must outlive it.

  // Every other world that can follow this one with no more than so many faults in all.
  // Copies are made over the `spare` worlds, whose memory saves a third of the time.
  std::vector<Successor> successors(uint64_t fingerprint, int most_faults,
                                    std::vector<World>& spare) const;
  int faults() const { return faults_; }

  // Equal for worlds that differ only in how much time has passed, and how many faults it took.
  uint64_t fingerprint() const;
  std::string describe() const;

  // What is wrong, or null: at any instant, and once nothing but a fault could happen.
  const char* unsafe() const;
  const char* unsettled() const;
  // A few words on how it ended, to show that the exploration got there.
  std::string ending() const;

 private:
  class Explorer;

  // The agents.
  template <typename P>
  void step(Host<P>& host, size_t party, const Event& event);
  template <typename P>
  void crash_agent(Host<P>& host);
  void carry_out(Host<SourceProtocol>& host, const Effect& effect, GuestIndex guest);
  void carry_out(Host<DestinationProtocol>& host, const Effect& effect, GuestIndex guest);
  void send(std::vector<Message> Link::*lane, Message message);
  void take_checkpoint(GuestIndex guest, bool last);
  void take_up(Host<SourceProtocol>& host, uint32_t round);
  void take_up(Host<DestinationProtocol>& host, uint32_t round);
  void lend_and_audit();
  Guests dead_by_etcd() const;
  void secure_disks(const EtcdCall& call);

  // The client.
  bool is_queued(GuestIndex guest) const;
  void forward_write();
  void receive_request(const Message& message);
  void receive_reply(GuestIndex guest, uint64_t version);
  void send_last_replies(GuestIndex guest);
  void receive_last_replies(const Message& message);
  void execute_at_home(GuestIndex guest);
  bool awaits_last_replies() const;
  const char* write_is_wrong() const;

  // The judge.
  void judge_word(Part host, const Word& word);
  void judge_end_of_copy(Part host, GuestIndex guest);
  void judge_kill(GuestIndex guest);
  void judge_abort_by_source(uint32_t round);
  std::optional<Part> settled_owner(GuestIndex guest) const;
  bool parted() const;
  bool has_doubtful_disk(GuestIndex guest) const;
  bool needs_operator() const;
  void judge_need_of_operator();

  const Copy& copy_on(Part host, GuestIndex guest) const {
    return (host == Part::kSource ? source_.copies : destination_.copies)[raw(guest)];
  }
  bool executes(const Copy& copy) const { return copy.running && now_ < copy.lease_end; }
  std::set<Instant> deadlines() const;
  bool is_soon(Instant at) const { return at - now_ <= kSilenceLimit; }

  const Terms* terms_;
  const Scope* scope_;
  Instant now_{1h};
  int faults_ = 0;
  std::optional<Write> write_;
  std::optional<Part> still_;  // It has taken no step since time last passed.
  Host<SourceProtocol> source_;
  Host<DestinationProtocol> destination_;
  Link link_;
  Etcd etcd_;

  std::vector<uint64_t> acknowledged_;  // The newest version of each guest that a client has seen.
  Guests refused_;                      // The destination has said that it will never run these.
  // The one fault that may need an operator by itself: the destination has died after its list
  // left, or a guest that it had taken over has, and its word had yet to leave.
  bool died_between_list_and_word_ = false;
  bool guest_died_before_takeover_ = false;  // On the destination. The group should go back whole.
  Guests ended_for_silence_;                 // By the destination, which is no fault.
  bool leave_revoked_ = false;  // A guest has been given back after its round was aborted.
  const char* violation_ = nullptr;

  // The version in the message that is being received.
  std::optional<uint64_t> arriving_;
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
