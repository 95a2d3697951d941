#pragma once

#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "migration/prepared/link_meter.h"
#include "migration/prepared/tracker.h"

namespace caravan {

// The source's end of a prepared copy. It sends what its Tracker has waiting, by one ordered
// stream, and knows how much of that has landed. It does no I/O. Call it with the host's lock.
//
// A copy has a random number. When the destination has lost one, the next has another number, so
// no slot of the last can be taken for one of its own.
class Feeder {
 public:
  Feeder(Hypervisor& host, std::set<std::string> excepted, uint64_t seed, uint64_t bits_per_s)
      : host_(host), tracker_(host, std::move(excepted)), meter_(bits_per_s), copy_(seed | 1) {}

  Tracker& tracker() { return tracker_; }
  LinkMeter& meter() { return meter_; }

  // Nothing more comes by the last link, and nothing is sent by the next until it has been heard.
  void unlink() { linked_ = false; }
  void fill(wire::Feed& feed);
  Status hear(const wire::Kept& kept);
  // The next message of the bulk lane, if there is one. It releases the lock.
  bool produce(Message& message);
  void set_held(bool held) { held_ = held; }

  // While a drain relies on the slots, nothing is sent. It counts on none that is on its way.
  void lend() { ++loans_; }
  void take_back() { --loans_; }
  bool lent() const { return loans_ > 0; }
  void distrust_unanswered();

  uint64_t copy() const { return copy_; }
  bool linked() const { return linked_; }
  // Why the destination holds no copy just now, if it has said so or lacks the room.
  const std::string& refusal() const { return refusal_; }
  bool lacks_room() const { return lacks_room_; }
  uint64_t room() const { return room_; }
  uint32_t peers_processors() const { return peers_processors_; }
  bool admitted() const { return admitted_; }
  // Every frame has landed once, apart from those that were written before their turn came.
  bool whole() const { return whole_; }
  uint64_t frames_left() const;
  uint64_t frames_sent() const { return frames_sent_; }
  uint64_t shares_sent() const { return shares_sent_; }

 private:
  struct Sent {
    std::vector<uint32_t> slots;  // Filled or freed.
    uint32_t pages = 0;
    bool timed = false;
  };

  void start_again();
  void consider_room();

  Hypervisor& host_;
  Tracker tracker_;
  LinkMeter meter_;
  uint64_t copy_;
  uint64_t landed_ = 0;  // Messages.
  std::deque<Sent> in_flight_;
  bool linked_ = false;
  bool held_ = false;
  int loans_ = 0;

  std::string refusal_;
  uint64_t room_ = 0;
  uint32_t peers_processors_ = 1;
  bool lacks_room_ = false;
  bool admitted_ = false;
  bool gave_way_ = false;
  bool whole_ = false;
  int64_t first_pass_left_ = 0;
  uint64_t frames_sent_ = 0;
  uint64_t shares_sent_ = 0;
};

}  // namespace caravan
