#pragma once

#include <map>

#include "migration/borrower.h"
#include "migration/importer.h"
#include "migration/participant.h"

namespace caravan {

// How long the clients of the guests on the destination are kept waiting. It tells the protocol of
// a loan that is overdue, and times when clients are sent home or turned away once one has ended.
// None of that decides where a guest may execute, or which replies may leave.
class Clients {
 public:
  // Until a guest is handed over, its clients are sent home.
  Clients(Participant& destination, const protocol::DestinationProtocol& protocol,
          const Importer& importer, Borrower& borrower);

  void tick();
  void on_new_link();
  void hear_last_receipt(GuestIndex guest, uint32_t loan, uint64_t number);
  Duration lease_wanted() const;

  void welcome(GuestIndex guest);  // It has been handed over.
  void note_leave() { leased_since_ = now(); }
  void obey(protocol::SetLease lease);
  void obey(protocol::SendHome home);
  void obey(protocol::RollBack roll_back);
  void forget(GuestIndex guest);

 private:
  // A guest that was returned without a recall, so that the source may still send its clients here.
  struct Unasked {
    Instant returned_at;    // Or kNever, if the Returned may have been lost with its link.
    Instant lease_over_at;  // The source's, at the latest.
  };

  // A guest that has been rolled back, and may hold replies until the source's last receipt.
  struct Unsettled {
    Instant returned_at;
    Instant turn_away_at;
  };

  Instant now() const { return destination_.now(); }
  void report_overdue();
  Instant waiting_since(GuestIndex guest) const;  // For a page or a receipt. Or kNever.
  Instant client_waiting_since(GuestIndex guest) const;
  Instant count_leases();
  void send_home_those_due();
  void abandon_replies_due();
  Instant patient_until(Instant lapse) const;
  Instant hopeful_until(GuestIndex guest) const;
  void keep_clients();
  void send_home(GuestIndex guest);
  void name_home(GuestIndex guest);
  void renew_redirections();

  Participant& destination_;
  const protocol::DestinationProtocol& protocol_;
  const Importer& importer_;
  Borrower& borrower_;
  const Group& group_ = destination_.group();

  std::map<GuestIndex, Unasked> unasked_;  // Until their clients are sent home.
  std::map<GuestIndex, Unsettled> unsettled_;
  Instant leases_over_at_{};  // All that the source can have granted, even if it went unheard.
  Instant leased_since_{};    // Without a break, and since the last leave.
  Instant redirections_renewed_at_{};
};

}  // namespace caravan
