#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <deque>
#include <optional>

#include "hypervisor/process/abi/client_queue.h"
#include "hypervisor/simulated/guest/connection.h"

namespace caravan {

// The requests that this process has put in its guest's ClientQueue, until each has had its reply.
// It needs no gate.
class WaitingRoom {
 public:
  // Null if that client has gone. Another may have its id by then, but none has its tickets.
  using Find = absl::FunctionRef<Connection*(int id)>;

  explicit WaitingRoom(ClientQueue& queue) : queue_(queue) { queue_.waiting_since = kNever; }

  // Queues the connection's request, which has waited since then. False if it must wait on.
  bool enter(int id, Connection& connection, Instant since);
  // Gives the connections the replies that have come. If the queue is closed, the other requests
  // are sent to `moved_to`. Returns whether that has answered any.
  bool hand_out(Find find, std::optional<Endpoint> moved_to);
  // Nobody can say whether the requests were executed, so their connections are closed.
  void give_up(Find find);
  // Tells the agent of the oldest wait. Some request has waited outside since then, or kNever.
  void show_wait(Instant outside_since) const;

 private:
  struct Entry {
    uint64_t ticket;
    int id;
    Instant since;
  };

  // For the first entry. With no reply, its connection is closed.
  void settle(Find find, std::optional<Reply> reply);

  ClientQueue& queue_;
  std::deque<Entry> entries_;
};

}  // namespace caravan
