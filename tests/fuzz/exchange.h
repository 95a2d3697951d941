#pragma once

#include <array>
#include <deque>
#include <map>
#include <optional>

#include "migration/destination.h"
#include "migration/source.h"
#include "victim.h"

namespace caravan {

// One migration of two guests between two victims, with every message held where a test can alter
// it. To each end, the other is then a hostile peer that holds a good certificate.
class Exchange {
 public:
  // One direction of one lane.
  struct Stream {
    Participant& from;
    Participant& to;
    Lane lane;
    std::deque<Message> in_flight;
  };
  enum StreamName { kControlForward, kControlBack, kBulkForward, kBulkBack, kStreams };

  // With 128 free frames or more, a source can lend its guests.
  struct Hosts {
    World world;
    Victim source{world, 160};
    Victim destination{world, 48};
  };

  Exchange(Hosts& hosts, const api::MigrationOptions& options, const std::string& refusal = "");

  Source& source() { return *source_; }
  Destination& destination() { return *destination_; }
  Stream& stream(size_t name) { return streams_[name]; }

  bool produce(Stream& stream);
  void deliver(Stream& stream);
  // Ticks both ends, and plays etcd for them.
  void pass(Duration time);
  // What honest drivers do in a tick. It ends with new messages in flight.
  void round();
  // The link is lost, with all that is in flight.
  void cut();
  // The source dials again, if it wants to. The destination may not have noticed the loss.
  void relink();

  // Cuts the link and lets time pass. Stops the process unless both ends then finish, having
  // done no harm and left nothing behind.
  void end();

 private:
  Group make_group();
  protocol::Event answer(const protocol::Record& record) {
    return protocol::Recorded{record.round.number};
  }
  protocol::Event answer(const protocol::Abandon& abandon) {
    return answer(protocol::Decide{abandon.round, Outcome::kAbort});
  }
  protocol::Event answer(const protocol::Decide& decide);
  protocol::Event answer(const protocol::List& list);
  protocol::Event answer(const protocol::Read& read);
  protocol::Event answer(const protocol::Vouch& vouch);
  protocol::Event answer(const protocol::TakeBack& take_back);
  protocol::Event answer(const auto&) { return protocol::Reachable{}; }

  Hosts& hosts_;
  std::optional<Source> source_;
  std::optional<Destination> destination_;
  std::deque<Stream> streams_;
  std::map<uint32_t, Outcome> outcomes_;  // By round, as are the next.
  std::map<uint32_t, protocol::Guests> arrivals_;
  std::map<uint32_t, protocol::Word> words_;  // Only one end has any guest to speak of.
};

}  // namespace caravan
