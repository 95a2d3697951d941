#pragma once

#include <map>

#include "migration/borrower.h"
#include "migration/importer.h"
#include "migration/participant.h"

namespace caravan {

// The clients of copies that the destination has given up. Such a copy is retired at once, so it
// never runs again and its frames are freed. But its process stays to hear the source's last
// receipt, answers or sends home each request that it holds, and sends later ones home for a
// moment. A process that cannot do that within a lease is killed, so that its clients look
// elsewhere.
class Homecoming {
 public:
  Homecoming(Participant& destination, const Importer& importer, Borrower& borrower)
      : destination_(destination), importer_(importer), borrower_(borrower) {}

  void end_copy(GuestIndex guest);
  // On every tick, and for one guest when its last receipt has come.
  void tick();
  void attend(GuestIndex guest);
  bool over() const { return leaving_.empty(); }

 private:
  struct Leaving {
    Instant receipt_by;
    Instant life_by;
    bool told = false;  // Its process has been told what to do with its replies.
  };

  // Returns whether the process needs no more attention.
  bool advance(GuestIndex guest, Leaving& leaving);

  Participant& destination_;
  const Importer& importer_;
  Borrower& borrower_;
  std::map<GuestIndex, Leaving> leaving_;
};

}  // namespace caravan
