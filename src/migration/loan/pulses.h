#pragma once

#include <set>

#include "migration/importer.h"
#include "migration/loan/borrower.h"
#include "migration/participant.h"

namespace caravan {

// Takes the Pulse of each guest on the destination, and tells the protocol what it finds.
class Pulses {
 public:
  Pulses(Participant& destination, const protocol::DestinationProtocol& protocol,
         Importer& importer, Borrower& borrower)
      : destination_(destination), protocol_(protocol), importer_(importer), borrower_(borrower) {}

  void tick();
  Status hear(const wire::Heartbeat& heartbeat);

  // Only life from now on will count as the guest's answer.
  void call(GuestIndex guest);
  // Whenever the guest signals.
  void listen(GuestIndex guest);
  // The guests may be taken over in this call, so nothing that has them in hand may make it.
  void tell_answers();
  void forget(GuestIndex guest);

 private:
  Participant& destination_;
  const protocol::DestinationProtocol& protocol_;
  Importer& importer_;
  Borrower& borrower_;
  const Group& group_ = destination_.group();

  std::set<GuestIndex> silent_;
  std::set<GuestIndex> called_;
  std::set<GuestIndex> answered_;  // The protocol has yet to be told.
};

}  // namespace caravan
