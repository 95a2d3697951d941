#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <deque>
#include <functional>
#include <optional>

#include "hypervisor/process/abi/client_queue.h"
#include "hypervisor/simulated/guest/connection.h"

namespace caravan {

// The requests that this process has put in its guest's ClientQueue, until each has had its reply.
class WaitingRoom {
 public:
  struct Client {
    int id;
    uint64_t serial;  // Another may get its id once it has gone.
  };
  using Find = std::function<Connection*(Client)>;  // Null if it has.

  WaitingRoom(ClientQueue& queue, Find find);

  // While the guest is lent. These need no gate.

  // Call it first. It queues again what had to wait at home.
  void resume_loan();
  // Queues the connection's request, which has been its first since then, and may have waited
  // behind others from `sent_at`. False if it must wait on.
  bool enter(Client client, Connection& connection, Instant since, Instant sent_at);
  // Gives the connections the replies that have come. Requests that are known to have no effect are
  // sent to `moved_to`. Returns whether that has answered any.
  bool hand_out(std::optional<Endpoint> moved_to);
  // Nobody can say whether the requests were executed, so their connections are closed.
  void give_up();
  // Tells the agent what waits. Some request has waited outside since then, or kNever.
  void show_wait(Instant outside_since) const;

  // Once it is home again, inside the gate.

  // Empties the queue, and executes what was left. `execute` gives no reply if the request faults.
  void execute_rest(absl::FunctionRef<std::optional<Reply>(const Request&)> execute);
  // A fault lasts for as long as the host is full. So such a request holds up only its own
  // connection, and the writes to its page.
  bool holds_up(Client client, std::optional<uint32_t> page) const;

 private:
  struct Entry {
    uint64_t ticket;
    Client client;
    Instant since;
    Instant sent_at;
    std::string request;           // As it is in the queue.
    std::optional<uint32_t> page;  // That it writes.
    size_t bytes;                  // Its own, and the most that a read brings back.
  };

  bool send_on(Endpoint moved_to, bool may_have_been_executed);  // Returns whether any was.
  void count(const Entry& entry);
  void count_entries();
  bool is_ours(ClientQueue::Mode mode) const;
  // With no reply, its connection is closed.
  void settle(const Entry& entry, std::optional<Reply> reply) const;

  ClientQueue& queue_;
  const Find find_;
  std::deque<Entry> entries_;
  size_t bytes_ = 0;               // Of all entries.
  Instant oldest_since_ = kNever;  // Likewise.
  Instant oldest_sent_at_ = kNever;
  bool queued_ = true;  // Or else they have been taken out of the queue again.
};

}  // namespace caravan
