#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/meters.h"
#include "migration/growth_watch.h"
#include "migration/lender.h"
#include "migration/link_gauge.h"
#include "migration/party.h"
#include "migration/planner.h"
#include "migration/throttle.h"
#include "proto/model.pb.h"
#include "transfer/audit.h"
#include "transfer/sender.h"

namespace caravan {

// The source's state machine. Every mode takes the same path; the Planner chooses when.
//
//   kSurveying ─▶ kOffering ─▶ kMapping ─▶ kCopying ◀─▶ kInDoubt ─▶ kReleasing ─▶ kDone
//       │             ├─▶ kProbing │           │            │                        ▲
//       └─────────────┴──────┴─────┴───────────┴────────────┴─▶ kRecalling ──────────┘
//
// Until it gives leave it aborts on its own, and that is final: without leave there can be no
// `commit`. After that it is in doubt, and does only what etcd or the destination says, until the
// round has aborted or its guests are confirmed or taken back. The loan goes on meanwhile. It goes
// back to copying if a round commits and guests are left.
//
// A guest that was handed over runs here again only when it surely does not run there: the
// destination has said so, or the last lease that it could have been given has ended.
class Source final : public Party {
 public:
  struct Order {
    api::Migration status;  // With the id, the hosts and the VMs' names filled in.
    api::MigrationOptions options;
    uint64_t seed = 0;
    // To carry on for an agent that died, with the guests that it left. There is no knowing whether
    // leave was given, so it starts in doubt.
    bool recovered = false;
  };

  Source(Hypervisor& host, Order order, Group group, Wake wake);
  ~Source() override;

  bool work() override;
  std::optional<Outcome> proposal() const override;
  void decided(Outcome outcome) override;
  bool finished() const override { return phase_ == Phase::kDone; }

  bool sends_memory() const override { return true; }

  void cancel(const std::string& reason) { give_up(reason); }
  // Turns it down, before anything has been sent.
  void refuse(const std::string& reason);
  bool admitted() const { return admitted_; }

  // Doubt lasts for as long as etcd is away. So a round is given leave, and a guest that cannot run
  // on loan is stopped, only when etcd has just answered.
  bool needs_registry() const;
  void registry_answered();
  bool round_awaits_leave() const {
    return phase_ == Phase::kCopying && count(Stage::kInRound) > 0;
  }
  void give_leave();
  bool round_over() const { return phase_ != Phase::kInDoubt && !round_awaits_leave(); }

  // The round's commit has won. Its copies here are kept until the destination confirms that it
  // runs those guests. If it leaves some out, or says nothing, they are taken back.
  bool unconfirmed() const { return phase_ == Phase::kInDoubt && round_won_; }
  void confirmed(std::span<const std::string> arrivals);
  bool wants_back() const;
  std::vector<std::string> kept() const;
  // The registry has given these back, with new epochs. Any others that are kept have been deleted.
  void taken_back(const std::map<std::string, Epoch>& epochs);

  // These grow with the guests and need no lock, so they are better freed without it. Afterwards
  // the Source can only be destroyed.
  std::pair<Sender, Audit> take_books() { return {std::move(sender_), std::move(audit_)}; }

  api::Migration::State phase_for_operator() const;
  api::Migration status() const;
  // Puts in where a guest of the group executes, if that is not here.
  void locate(const Vm& vm, api::Vm& description) const;

 private:
  enum class Phase {
    kSurveying,
    kOffering,
    kProbing,  // A dry run measures the link.
    kMapping,
    kCopying,  // Handovers and the audit included.
    kInDoubt,
    kReleasing,
    kRecalling,  // Aborted, and waiting to be sure of the destination.
    kDone,
  };

  enum class Stage { kHome, kStopping, kHandedOver, kVerified, kInRound, kKept, kSettled };

  struct Guest {
    Stage stage = Stage::kHome;
    uint32_t private_pages = 0;  // As surveyed.
    std::unique_ptr<Vm::Stop> stop;
    wire::Ready::Guest there;
    std::optional<wire::Digests> digests;  // The destination's.
    Instant stopped_at{};
    std::optional<Duration> stall;
  };

  Status handle(Lane lane, const Parcel& parcel) override;
  bool produce_more(Lane lane, Parcel& parcel) override;
  void on_tick() override;
  void give_up(const std::string& reason) override;
  std::string peer() const override { return status_.destination(); }
  void guest_rang(Vm& vm) override;
  void guest_exited(Vm& vm) override;

  // source_outflow.cc: from the survey to the audit.
  void send_offer();
  Status on_accept(const wire::Accept& accept);
  Status on_ready(const wire::Ready& ready);
  void on_pulse(const wire::Pulse& pulse);
  Status on_fetch(const wire::Fetch& fetch);
  Status on_running(const wire::Running& running);
  Status on_checkpoints(const Parcel& parcel);
  Status on_digests(const wire::Digests& digests);
  bool pack_fetched(Parcel& parcel);
  bool pack_map_or_shares(Parcel& parcel);
  bool pack_bulk(Parcel& parcel);
  size_t batch_pages() const;
  void harvest();
  void send_stale(wire::Stale stale);
  void hand_over_due();
  void give_up_if_stuck();
  void verify(GuestIndex guest);

  // source.cc: the ending.
  void recover();
  void begin_round_if_due();
  void give_up_if_etcd_holds_guests();
  void on_abort(const wire::Abort& abort);
  void end(api::Migration::State state, const std::string& reason);
  void recall_if_safe();
  void go_on();
  void on_committed(const wire::Committed& committed);
  void settle(GuestIndex guest, bool stays);
  void finish();

  // source_status.cc
  void describe_guests(api::Migration& status) const;
  void note_capacity(const wire::Capacity& capacity);
  void note_tally(const wire::Tally& tally);

  bool copying() const { return phase_ == Phase::kCopying || phase_ == Phase::kInDoubt; }
  bool lease_over() const { return destination_stopped_ || now() >= last_grant_ + kLeaseWait; }
  size_t count(Stage stage) const;
  // Handed over, and not known to have committed.
  size_t count_away() const;
  std::vector<GuestIndex> not_committed() const;

  const api::MigrationOptions options_;
  const Duration max_stall_;
  const uint64_t audit_seed_;
  const Instant started_at_ = now();
  api::Migration status_;  // The parts that are not computed on demand.

  Phase phase_ = Phase::kSurveying;
  Instant phase_since_ = now();
  std::optional<Instant> ended_at_;
  PerGuest<Guest> guests_;
  // When the newest request for a lease that may have been granted was heard.
  Instant last_grant_ = now();
  bool admitted_ = false;
  uint32_t parcels_while_mapping_ = 0;
  uint64_t harvests_ = 0;
  uint32_t rounds_ = 0;
  Instant round_begun_at_{};
  bool round_won_ = false;
  bool round_confirmed_ = false;
  Instant registry_answered_at_{};
  Instant all_ran_at_{};  // When no guest was last seen standing still for want of a loan.
  bool wants_abort_ = false;
  bool destination_stopped_ = false;

  Sender sender_;
  Audit audit_;
  Lender lender_;
  Planner planner_;
  Throttle throttle_;
  std::deque<std::pair<GuestIndex, PageNumber>> fetched_;
  LinkGauge gauge_{options_.bandwidth_bits_per_s()};
  GrowthWatch growth_{group_, sender_};
  RateMeter dirty_rate_{1s};
};

}  // namespace caravan
