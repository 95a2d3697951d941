#pragma once

#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "base/clock.h"
#include "base/status.h"
#include "migration/transfer/message.h"

namespace caravan {

// Whatever carries one end's messages: a Link for the agent, a model of one for the simulator.
class Carrier {
 public:
  static constexpr Duration kCutOffAfter = 400ms;
  static constexpr Duration kPartInterval = 100ms;

  // A map or a guest's digests cost little more than a turn at the host's lock, and a crowd has
  // thousands. So a carrier may take a *run* of them in one turn.
  static bool joins_runs(const Message& message) {
    return (message.header.has_map() || message.header.has_digests()) &&
           message.payload.size() == 0;
  }

  // Called from the streams' threads.
  struct Ports {
    std::function<bool(Lane, Message&)> produce;
    std::function<void(Lane, const Message&)> consume;
    std::function<void(const Status&)> failed;  // DEADLINE_EXCEEDED is silence, and not a reset.
    // For the control lane, while the link is over its rate: only a message that is brief, or that
    // is all its clients' (Message::client_bytes).
    std::function<bool(Message&)> produce_brief = [](Message&) { return false; };
    // More has come of a message on the control lane, kPartInterval or longer after the last call
    // or its first byte.
    std::function<void()> consume_part = [] {};
    // As `produce` for the bulk lane, but it may add a run of up to `most`, to be sent first.
    std::function<bool(size_t most, std::vector<Message>& run, Message&)> produce_run;
    std::function<void(std::span<const Message> run)> consume_run;
  };

  virtual ~Carrier() = default;

  virtual void start(Ports ports) = 0;
  // There may be something new to produce.
  virtual void wake(Lane lane) = 0;
  // Holds what this end sends to a new rate, from now on. 0 is no limit.
  virtual void set_bandwidth(uint64_t bits_per_s) = 0;
  // How many bytes have really crossed, each way, if that is not just the sum of the messages.
  struct Traffic {
    uint64_t sent;
    uint64_t received;
  };
  virtual std::optional<Traffic> traffic() const { return std::nullopt; }
  // What keeps it from sending more pages at this instant.
  enum class Bottleneck { kSender, kPath, kReceiver };
  virtual Bottleneck bottleneck() const { return Bottleneck::kPath; }
  // Whether the path has been cut for a while. The link has not failed yet, but once the path is
  // mended a new one would carry data sooner. Do not call this with a lock that the ports take.
  virtual bool cut_off() const = 0;
  // Fails if the host at the other end has been revoked, even after the link has closed. It may be
  // called with any lock.
  virtual Status check_peer() const { return ok(); }
  // Once this returns, the ports are not called again. It may be called more than once.
  virtual void close() = 0;
};

}  // namespace caravan
