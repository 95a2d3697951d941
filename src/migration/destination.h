#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/meters.h"
#include "memory/huge_pages.h"
#include "migration/borrower.h"
#include "migration/fetcher.h"
#include "migration/party.h"
#include "transfer/audit.h"
#include "transfer/receiver.h"

namespace caravan {

// The destination's state machine.
//
//                                              ┌──────────────────────────────────────────┐
//                                              ▼                                          │
//   kWaiting ─▶ kAdmitting ─▶ kBuilding ─▶ kReceiving ─▶ kInDoubt ─▶ kCallingRoll ─▶ kConfirming
//       └───────────┴─────────────┴────────────┴────────────┴─▶ kStopping ─▶ kAborted     ▼
//                                                                                    kCommitted
//
// Until it has leave it aborts on its own, and that is final: only it could ever write `commit`.
// With leave it is in doubt, and does only what etcd or the source says. It goes back to receiving
// if a round commits and guests are left.
//
// It gives way to its residents only until it has leave. From then on its guests may have no other
// copy, so they stay, and a resident that finds no frame waits.
class Destination final : public Party, public Tenant {
 public:
  struct Guest {
    std::string name;
    VmId id;
    Epoch epoch;  // After the commit.
  };

  // What the registry says of the migration.
  struct Ticket {
    std::string id;
    std::string source;
    std::string destination;
    std::vector<Guest> guests;  // None for a dry run, which has no record.
    std::string refusal;        // Why this host takes no guests just now.
  };

  Destination(Hypervisor& host, Ticket ticket, Wake wake);
  // Carries on for an agent that died in doubt, with the guests that it left.
  Destination(Hypervisor& host, Ticket ticket, Wake wake, Group adopted);
  ~Destination() override;

  bool work() override;
  std::optional<Outcome> proposal() const override;
  void decided(Outcome outcome) override;
  bool finished() const override;
  bool sends_memory() const override { return false; }

  // After a commit, the driver tells the registry which guests have shown life since, and
  // reports the list that stands there. The loan lasts until then, so the source can safely take
  // back any guest that is not on the list.
  bool confirming() const { return phase_ == Phase::kConfirming; }
  std::vector<std::string> survivors() const;
  void confirmed(std::span<const std::string> running, std::span<const std::string> deleted = {});

  std::vector<std::string> committed_vms() const;
  const std::string& reason() const { return reason_; }

  // Once it has finished. The books grow with the guests, so it releases the lock to free them.
  void free_books();

 private:
  enum class Phase {
    kWaiting,    // For the Offer.
    kAdmitting,  // Linking templates.
    kBuilding,   // Page tables and processes.
    kReceiving,
    kInDoubt,
    kCallingRoll,  // The commit has won, and the guests are asked whether they live.
    kConfirming,
    kCommitted,
    kStopping,  // Aborted, but a guest may still be executing.
    kAborted,
  };

  enum class Stage { kArriving, kHandedOver, kAudited, kInRound, kCommitted };

  Status handle(Lane lane, const Parcel& parcel) override;
  bool produce_more(Lane lane, Parcel& parcel) override;
  void on_tick() override;
  void give_up(const std::string& reason) override;
  std::string peer() const override { return ticket_.source; }
  void guest_rang(Vm& vm) override;
  void guest_exited(Vm& vm) override;
  bool spare_frames() override;
  bool give_way() override;

  // destination_intake.cc: from the Offer to the last digest.
  Status on_offer(const wire::Offer& offer);
  void consider_offer();
  void describe_room(wire::Capacity& capacity) const;
  Status take_in(uint64_t frames);
  bool build_some();
  void launch_next();
  void announce_if_ready();
  void give_up_if_stuck();
  Status on_frames(const Parcel& parcel);
  Status on_handover(const wire::Handover& handover);
  void serve_faults(GuestIndex guest);
  bool audit_some();
  void report_if_audited(GuestIndex guest);
  // Puts figures to a lack of frames.
  Status explain(const Status& status) const;

  // destination.cc: the ending.
  Status on_leave(const wire::Leave& leave);
  void on_abort(const wire::Abort& message);
  void confirm_if_answered();
  void abort(const std::string& reason);
  void end_guests_before(Stage stage);
  void confirm_if_stopped();
  void take_over(GuestIndex guest, bool runs);
  void report(wire::Pulse& pulse);
  void tally(wire::Tally& tally) const;

  bool filling() const { return phase_ == Phase::kBuilding || receiving(); }
  bool receiving() const { return phase_ >= Phase::kReceiving && phase_ <= Phase::kConfirming; }

  bool auditing() const { return receiving() && !giving_way_; }

  std::vector<GuestIndex> before(Stage stage) const {
    return stages_.where([stage](Stage reached) { return reached < stage; });
  }

  const Ticket ticket_;
  Phase phase_ = Phase::kWaiting;
  uint32_t rounds_ = 0;
  std::string reason_;  // For aborting. In the middle of a round, that waits for the outcome.

  bool giving_way_ = false;  // In the middle of a round. The guests outside it are gone.

  Reservation reservation_{host_.store()};
  std::unique_ptr<Receiver> receiver_;
  std::unique_ptr<Audit> audit_;
  std::optional<Borrower> borrower_;
  Fetcher fetcher_;
  HugePages huge_pages_{host_.store(), host_.environment()};
  PerGuest<Stage> stages_;

  // TCP takes several round trips to gather speed, and the first lent guest would stall through
  // them. So on a long path the way back carries padding at first, unless a guest needs it sooner.
  static constexpr Duration kLongRoundTrip = 10ms;
  static constexpr int kWarmUpRoundTrips = 8;
  static constexpr size_t kWarmUpPages = 16;
  Instant warm_up_until_{};

  Instant offered_at_{};
  Instant room_reported_at_{};
  Instant roll_called_at_{};
  uint64_t admitted_frames_ = 0;
  uint32_t launches_begun_ = 0;
  size_t boots_seen_ = 0;
  Instant progressed_at_{};  // When a guest was last launched, or seen to have booted.
  bool templates_to_index_ = false;
  bool tidying_ = false;
  RateMeter receive_rate_{300ms};
};

}  // namespace caravan
