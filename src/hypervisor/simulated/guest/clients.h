#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <utility>
#include <vector>

#include "base/clock.h"
#include "hypervisor/simulated/guest/connection.h"
#include "hypervisor/simulated/guest/waiting_room.h"

namespace caravan {

// A connection, and what its guest has noted of it.
struct Client {
  // The request that has waited longest goes first.
  std::pair<Instant, uint64_t> turn() const { return {waits_since, name.serial}; }

  Connection connection;
  WaitingRoom::Client name{};
  bool busy = false;
  Instant waits_since = kNever;      // The moment of the run() that first saw its present request.
  Instant served_at{};               // The moment of the run() that took its last one.
  Instant reading_until{};           // Unless it takes more of its replies.
  Instant deaf_since{};              // It has had replies to take, and has taken none.
  Instant open_until{};              // Its connection's, as of the last run().
  Instant stuck_since = kNever;      // It is backed up, and cannot go on although it is its turn.
  Instant doubted_since{};           // If it awaits confirmation.
  Instant kept_out_since = kNever;   // Of the queue, while the guest is lent.
  Instant kept_itself_waiting_at{};  // By leaving its replies unread.
  Instant told_to_reconnect_at = kNever;  // For the first time.
};

// A guest's clients. One with nothing under way is not looked at until it is mentioned again, so
// idle ones cost the others nothing.
class Clients {
 public:
  // A new one may have hung up at any time after `unseen_since`. An idle one would have been
  // mentioned if it had done so by `moment`.
  Client& mention(int id, Instant unseen_since, Instant moment) {
    const auto [found, is_new] = all_.try_emplace(id);
    Client& client = found->second;
    if (is_new) client.name = {id, ++ever_};
    if (!std::exchange(client.busy, true)) {
      client.connection.was_open_at(is_new ? unseen_since : moment);
      client.deaf_since = moment;
      busy_.push_back(&client);
    }
    return client;
  }

  Connection* find(WaitingRoom::Client name) {
    const auto found = all_.find(name.id);
    const bool present = found != all_.end() && found->second.name.serial == name.serial;
    return present ? &found->second.connection : nullptr;
  }

  void remove(int id) {
    std::erase_if(busy_, [&](const Client* client) { return client->name.id == id; });
    all_.erase(id);
  }

  std::span<Client* const> busy() const { return busy_; }

  void set_idle_ones_aside() {
    std::erase_if(busy_, [](Client* client) {
      client->busy = !client->connection.is_at_rest();
      return !client->busy;
    });
  }

  void abandon_all() {
    for (auto& [id, client] : all_) client.connection.abandon();
  }

 private:
  std::map<int, Client> all_;
  std::vector<Client*> busy_;
  uint64_t ever_ = 0;
};

}  // namespace caravan
