#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/outcome.h"
#include "migration/heartbeat.h"
#include "transfer/group.h"
#include "transfer/parcel.h"
#include "vm/hypervisor.h"

namespace caravan {

// The things that a driver does for a party. Each may have threads of its own.
enum class Duty {
  kSendControl,  // Call `produce` for the control lane.
  kSendBulk,     // The same for the bulk lane.
  kWork,         // Call `work`.
  kAttend,       // Look at `proposal`, `finished` and the like.
};

// One end of a migration: a state machine that does no I/O. Events go in through the methods below,
// always under the host's lock, and effects are pulled out. The agent drives it with sockets and
// threads, and the simulator with a seed.
//
// `produce`, `consume` and `work` may release the lock for a while (see Environment), and may be
// running in several threads. Destroy a party only once it has finished and they have all returned.
class Party : public Supervisor {
 public:
  // Says that a duty may have something new to do. It must not call back into the party.
  using Wake = std::function<void(Duty)>;

  // The next thing to send on a lane, if there is one. It is asked for only when the lane has room,
  // so that choices are made as late as possible.
  bool produce(Lane lane, Parcel& parcel);
  void consume(Lane lane, const Parcel& parcel);
  // Does a piece of background work, and returns whether there may be more.
  virtual bool work() = 0;
  // Every kTickInterval, with how long the quietest incoming stream has brought nothing.
  void tick(Duration longest_silence = {});
  // Before each tick until there is a link, since the peer cannot be heard without one.
  void await_link() { heartbeat_ = Heartbeat(now()); }
  // Nothing more will be sent or received.
  void link_failed(const std::string& why);
  bool link_up() const { return link_up_; }

  // Guests commit in *rounds*. By default the whole group is the only one, and its id is the
  // migration's. Otherwise each round is a migration of its own to the registry.
  struct Round {
    std::string id;
    std::vector<std::string> vms;
  };
  // The one that is being decided, or else the last.
  const Round& round() const { return round_; }

  // While there is a proposal for the round, try to write it to etcd, and report the outcome that
  // stands.
  virtual std::optional<Outcome> proposal() const = 0;
  virtual void decided(Outcome outcome) = 0;

  virtual bool finished() const = 0;
  // Whether its bulk is the background copy. If not, it is checkpoints, which replies wait for.
  virtual bool sends_memory() const = 0;

 protected:
  Party(Hypervisor& host, Wake wake, Group group = {})
      : host_(host), wake_(std::move(wake)), group_(std::move(group)), heartbeat_(now()) {}

  // A failure ends the migration, with the message as its reason.
  virtual Status handle(Lane lane, const Parcel& parcel) = 0;
  // What to send when no message is queued.
  virtual bool produce_more(Lane lane, Parcel& parcel) = 0;
  virtual void on_tick() = 0;
  // Aborts, or asks etcd to if it is too late to do so alone.
  virtual void give_up(const std::string& reason) = 0;
  virtual std::string peer() const = 0;

  Instant now() const { return host_.environment().now(); }
  // Queues a message, for the caller to fill in.
  wire::Message& send(Lane lane = Lane::kControl);
  wire::Pulse& send_pulse();
  GuestIndex index_of(const Vm& vm) const;
  // Number 0 is the whole group.
  void begin_round(const std::string& migration, uint32_t number, std::vector<GuestIndex> guests);

  Hypervisor& host_;
  const Wake wake_;
  Group group_;
  Heartbeat heartbeat_;
  Round round_;
  std::vector<GuestIndex> round_guests_;
  bool link_up_ = true;
  uint64_t bytes_sent_ = 0;
  uint64_t bytes_received_ = 0;

 private:
  std::deque<wire::Message>& outbox(Lane lane) { return lane == Lane::kControl ? control_ : bulk_; }

  std::deque<wire::Message> control_;
  std::deque<wire::Message> bulk_;
};

}  // namespace caravan
