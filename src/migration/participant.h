#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <optional>
#include <string>
#include <unordered_map>
#include <vector>

#include "hypervisor/hypervisor.h"
#include "migration/custody.h"
#include "migration/liveness.h"
#include "migration/protocol/protocol.h"
#include "migration/transfer/group.h"
#include "migration/transfer/message.h"

namespace caravan {

// The things that a driver does for a participant. Each may have threads of its own.
enum class Duty {
  kSendControl,  // Call `produce` for the control lane.
  kSendBulk,     // The same for the bulk lane.
  kWork,         // Call `work`.
  kAttend,       // Look at `registry_request` and `finished`.
};

// One end of a migration. It tells its protocol what happens, carries out the effects on this
// host's guests, and moves the pages that the protocol's state allows. It does no I/O: a driver
// gives it a link, a clock, threads and etcd.
//
// Call it only with the host's lock. `produce`, `consume` and `work` release that to copy and to
// hash, and may be running in several threads. Destroy a participant only once it has finished and
// they have all returned.
class Participant : public GuestObserver {
 public:
  // Says that a duty may have something new to do. It must not call back into the participant.
  using Wake = std::function<void(Duty)>;

  // For the driver.

  // The next thing to send on a lane, if there is one. It is asked for only when the lane has room,
  // so that choices are made as late as possible.
  bool produce(Lane lane, Message& message);
  // The same for the control lane, if the next thing is small, as a heartbeat is, or is for
  // clients.
  bool produce_brief(Message& message);
  void consume(Lane lane, const Message& message);
  // Most of a fast link's bulk goes by these two, which are called without the host's lock. If they
  // do nothing, call `produce` or `consume`. If there is news, call `hear_lander`.
  bool produce_queued(Message& message);
  Landed land(const Message& message);
  virtual void hear_lander() {}
  // Does a piece of background work, and returns whether there may be more.
  virtual bool work() = 0;
  void consume_part();
  Duration silent_for() const { return liveness_.silent_for(now()); }
  Instant part_came_at() const {
    return liveness_.read_at();
  }             // Some more of a long message has come by the control lane.
  void tick();  // Every kTickInterval.
  // Before each tick until there is a link, since the peer cannot be heard without one.
  void await_link() { liveness_ = Liveness(now()); }
  // Nothing more will be sent or received by this link. DEADLINE_EXCEEDED says that it fell silent.
  void link_failed(const Status& why);
  void first_link_failed(const Status& why);  // There has never been one.
  // There is a new link, and no call for the last is still under way.
  void relinked();
  bool link_up() const { return link_up_; }
  // What to hold the link to, once an operator has changed that. 0 is no limit.
  std::optional<uint64_t> new_bandwidth() const { return new_bandwidth_; }

  virtual std::optional<protocol::Request> registry_request() const = 0;
  virtual bool finished() const = 0;
  // Whether its bulk is the background copy. If not, it is checkpoints, which replies wait for.
  virtual bool sends_memory() const = 0;

  // For the driver, and for the participant's own parts.

  // Steps the protocol and carries out the effects, without releasing the lock. An event that an
  // effect causes waits its turn.
  void tell(protocol::Event event);
  // A failure ends the migration, with the message as its reason.
  void give_up_unless(const Status& status);
  void check_disks();  // So does one of a guest's disk.
  void give_up(const std::string& reason) override { give_up_unless({Code::kAborted, reason}); }
  // Queues a message, for the caller to fill in.
  wire::Header& send(Lane lane = Lane::kControl);
  // Digests that are still queued when their loan ends would only hold up those of the next.
  void withdraw_digests(GuestIndex guest);
  // Pages have landed by this link, or the migration is paused.
  void prove_link();
  void wake(Duty duty) const { wake_(duty); }

  Hypervisor& host() const { return host_; }
  const Group& group() const { return group_; }
  const protocol::Guests& mortals() const { return mortals_; }  // See Vm::mortal.
  const protocol::Terms& terms() const { return terms_; }
  Instant now() const { return host_.environment().now(); }
  Duration round_trip() const { return liveness_.round_trip(); }
  Duration latest_round_trip() const { return liveness_.latest_round_trip(); }
  Duration lease() const {
    return lease_for(liveness_.proven_round_trip(), liveness_.slowest_round_trip());
  }
  // P4 allows a silence of only a second if the path's round trip is under 5 ms. A busy host may
  // have kept every heartbeat from seeing that.
  bool may_be_nearby() const { return round_trip() < 20ms; }
  Duration longest_lease() const {
    return lease_for(may_be_nearby() ? std::min<Duration>(round_trip(), 5ms) : round_trip(),
                     kLongestLease);
  }
  Duration unanswered_for() const { return liveness_.unanswered_for(now()); }
  bool beats() const { return beats_; }  // This tick's heartbeat will be sent.
  uint64_t bytes_sent() const { return bytes_sent_; }
  uint64_t bytes_received() const { return bytes_received_; }

 protected:
  Participant(Hypervisor& host, std::string id, protocol::Terms terms, Wake wake);
  ~Participant() override;

  virtual void step(const protocol::Event& event) = 0;
  // Anything that is not a message of the protocol itself.
  virtual Status handle(Lane lane, const Message& message) = 0;
  // What to send when no message is queued.
  virtual bool produce_more(Lane lane, Message& message) = 0;
  virtual bool produce_requests(Message&) { return false; }
  virtual bool pack_queued(Message&) { return false; }
  virtual Landed land_frames(const Message&) { return Landed::kNo; }
  virtual void on_tick(wire::Heartbeat& heartbeat) = 0;
  virtual void on_new_link() {}
  virtual Duration longest_grant() const { return kLongestLease; }

  auto look() const {
    return [this](GuestIndex guest) { return holding_of(*group_[guest]); };
  }
  // Steps a protocol, and wakes every duty if that has come to a new phase.
  template <typename Protocol>
  std::vector<protocol::Effect> advance(Protocol& protocol, const protocol::Event& event) {
    const auto phase = [&] {
      return std::tuple(protocol.state().copy.index(), protocol.state().commit.index(),
                        protocol.state().facts.link.index(), protocol.finished());
    };
    const auto before = phase();
    std::vector<protocol::Effect> effects = protocol.step(event, now(), look());
    if (phase() != before) {
      for (const Duty duty : {Duty::kSendBulk, Duty::kWork, Duty::kAttend}) wake(duty);
    }
    return effects;
  }

  // Carries out an order that needs no more than the guest.
  void obey(const auto& order) {
    if constexpr (requires { caravan::obey(order, *group_.front(), host_); }) {
      caravan::obey(order, *group_[order.guest], host_);
    } else {
      CHECK(!"an effect of the other end's");
    }
  }

  // From `enlist` to `dismiss` the guest reports to this migration, and takes no commands.
  void enlist(std::shared_ptr<Vm> vm);
  void dismiss(Vm& vm);
  GuestIndex index_of(const Vm& vm) const;

  const std::string id_;
  bool link_up_ = true;
  std::optional<uint64_t> new_bandwidth_;

 private:
  Status receive(Lane lane, const Message& message);
  void check_liveness();
  void strike_out_dead(wire::Word& word) const;
  const std::string& peer() const { return sends_memory() ? terms_.destination : terms_.source; }
  std::deque<wire::Header>& outbox(Lane lane) { return lane == Lane::kControl ? control_ : bulk_; }

  Hypervisor& host_;
  const protocol::Terms terms_;
  const Wake wake_;
  Group group_;
  std::unordered_map<const Vm*, GuestIndex> indexes_;
  protocol::Guests mortals_;
  Instant heard_at_{};  // By the control lane.
  Liveness liveness_{now()};
  std::optional<Instant> unproven_since_;  // Of a link that is not the first.
  bool beats_ = true;
  bool peer_took_link_ = true;          // A later one may be left of a dial that has failed.
  std::deque<protocol::Event> events_;  // The first is the one that is being stepped.
  std::deque<wire::Header> control_;
  std::deque<wire::Header> bulk_;
  size_t digest_bytes_ = 0;  // Since checkpoints last had a turn.
  size_t checkpoints_turn_bytes_ = 0;
  std::atomic<uint64_t> bytes_sent_ = 0;
  std::atomic<uint64_t> bytes_received_ = 0;
};

}  // namespace caravan
