#pragma once

#include <deque>
#include <utility>

#include "base/meters.h"
#include "migration/brake.h"
#include "migration/loan/rota.h"
#include "migration/participant.h"
#include "migration/policy/growth_watch.h"
#include "migration/policy/link_gauge.h"
#include "migration/policy/planner.h"
#include "migration/policy/return_gauge.h"
#include "migration/policy/throttle.h"
#include "migration/transfer/sender.h"
#include "proto/model.pb.h"

namespace caravan {

// The source's side of the copy. It measures the guests and the link, shows the figures to the
// policy, and carries out what that decides: it has the Sender pack pages, and it slows guests.
class Exporter {
 public:
  Exporter(Participant& source, const protocol::SourceProtocol& protocol,
           const api::MigrationOptions& options, uint64_t audit_seed,
           policy::PlannerMaker make_planner);

  // Surveys a guest with the lock released, or makes the offer after the last. Returns whether it
  // did.
  bool survey_some();
  // It releases the lock.
  Status accept(const wire::Accept& accept);
  bool admitted() const { return admitted_at_.has_value(); }
  bool produce(Lane lane, Message& message);
  // Without the host's lock. If it is false, call `produce`.
  bool produce_queued(Message& message) { return sender_.packer().pack_queued(message); }
  // What was queued for the last link is lost with it.
  void drop_queued() { sender_.packer().clear(); }
  Status fetch(const wire::Fetch& fetch);
  // `checkpoint_bytes` is all that has come back so far. It fails if the group is bound to outgrow
  // the destination.
  Status hear(const wire::Heartbeat& heartbeat, uint64_t checkpoint_bytes);
  void fill(wire::Heartbeat& heartbeat);
  // On a new link: makes good what was lost with the last.
  void resume(const wire::Resumed& resumed);

  // While it is paused no guest is due or slowed, and only pages that are asked for are sent.
  bool paused() const { return paused_; }
  void set_paused(bool paused);
  void set_bandwidth(uint64_t bits_per_s) { gauge_.set_bandwidth(bits_per_s); }
  uint64_t bandwidth_bits_per_s() const { return gauge_.bandwidth_bits_per_s(); }

  // On every tick: takes the dirty logs, and brings the plan up to date.
  void harvest(policy::Staging staging);
  // On every tick, too: whether the link has any pages waiting for it.
  void note_use_of_link(bool busy);
  // The guests that it has just decided to call home.
  policy::Guests take_recalls() { return std::exchange(recalls_, {}); }
  // The guests that should pause for their handover now.
  policy::Guests due(bool may_hand_over);
  double link_bytes_per_s() const { return situation_.link.pages_per_s * kPageBytes; }
  // Whether it is the operator's limit, rather than the link, that sets this rate.
  bool capped() const {
    return bandwidth_bits_per_s() > 0 &&
           2 * 8 * link_bytes_per_s() > static_cast<double>(bandwidth_bits_per_s());
  }
  void note_clients_outrun_link() { situation_.clients_outrun_link = true; }
  // So many bytes of a lent guest's requests have been sent. They count against no limit.
  void note_requests(GuestIndex guest, uint64_t bytes) { guests_[guest].request_bytes += bytes; }
  void note_audit_rate(double pages_per_s) { situation_.audit_pages_per_s = pages_per_s; }
  bool compresses() const { return compresses_; }
  bool lends() const { return planner_->lends(situation_); }
  // Call it whenever the guest's loan has come to a new state.
  void follow(GuestIndex guest);
  // The guest has paused. Call `send_stale` before its handover is sent.
  void hand_over(GuestIndex guest);
  // A guest is back from a loan, on which it wrote these pages without a receipt.
  void take_back(const wire::Pages& written) { sender_.distrust(written); }
  void send_stale();

  uint32_t pages_left(GuestIndex guest) const { return sender_.backlog(guest).size(); }
  std::string obstacle() const;
  // While the commit waits for etcd, there is nothing to gain by slowing guests.
  void set_waiting(bool waiting) { waiting_ = waiting; }
  const Sender& sender() const { return sender_; }
  policy::Guests waiting() const { return planner_->waiting(situation_); }
  // Fills in its figures.
  void describe(api::Migration& status) const;
  uint32_t private_pages(GuestIndex guest) const { return guests_[guest].private_pages; }
  Sender take_tables() { return std::move(sender_); }

 private:
  struct Guest {
    RateMeter writes{policy::kWritesWindow};
    RateMeter resends{policy::kResendsWindow};
    RateMeter requests{policy::kRateWindow};  // Its clock runs only while the guest is away.
    uint64_t request_bytes = 0;
    uint32_t private_pages = 0;  // As surveyed.
    uint64_t once_shared = 0;    // Before it had split any.
    Duration time_away{};        // The meters' clock stands still then.
    Brake brake;
    bool at_limit = false;  // Of its ration, at the last look.
  };

  template <typename... States>
  bool in() const {
    return protocol::is<States...>(protocol_.state().copy);
  }
  bool linked() const { return protocol_.state().facts.peer_present(); }
  bool lent(GuestIndex guest) const {
    return protocol::is<protocol::source_loan::Lent>(protocol_.loan(guest));
  }
  void send_offer();
  Duration max_stall() const { return protocol_.state().facts.max_stall; }
  wire::Growth growth(GuestIndex guest) const;
  void end_dry_run_if_due();

  bool looks_at(GuestIndex guest) const;
  void measure(policy::Staging staging);
  double writes_per_s(const policy::Guests& guests) const {
    return situation_.total(&policy::GuestFigures::writes_per_s, guests);
  }
  void note_backlog(GuestIndex guest);
  void throttle(std::optional<double> ration);

  size_t bulk_pages() const { return policy::bulk_pages(gauge_.proven_pages_per_s()); }
  void fill(Sender::Batch& batch, const policy::PageSources& sources);
  SentPages& sent_pages() { return sender_.packer().differ().sent_pages(); }
  void expect_resends(GuestIndex guest);
  bool may_send_noise(const Message& message);
  bool pack_fetched(Message& message);
  // Tops the queue up from what `choose` gives for so many pages.
  void enqueue(absl::FunctionRef<policy::PageSources(size_t)> choose);
  bool pack_queued(Message& message);
  policy::PageSources early_pages(size_t room);

  Participant& source_;
  const protocol::SourceProtocol& protocol_;
  const Group& group_ = source_.group();
  const uint64_t audit_seed_;
  bool copies_ahead_;      // Private pages, before the destination is ready.
  const bool compresses_;  // Or else no size may depend on the contents.

  Sender sender_;
  PerGuest<Guest> guests_;
  policy::LinkGauge gauge_;
  policy::ReturnGauge return_gauge_;
  RateMeter dirty_rate_{1s};
  // Rates are brought up to date on every tick, and places and backlogs as they change.
  policy::Situation situation_;
  std::optional<Instant> watching_since_;

  const std::unique_ptr<policy::Planner> planner_;
  std::optional<policy::Throttle> throttle_;  // While there is a ration.
  uint32_t guests_throttled_ = 0;
  uint32_t guests_slowed_ = 0;  // On loan.
  policy::Guests recalls_;
  std::optional<policy::GrowthWatch> growth_;  // Once admitted.
  bool head_start_due_ = false;                // The bulk lane waits for it.
  bool ran_dry_ = true;                        // It had nothing to send when it was last asked.
  bool has_run_dry_ = true;                    // Since the last heartbeat.

  bool paused_ = false;
  bool waiting_ = false;
  RateMeter sent_{5s};
  RateMeter received_{5s};

  wire::Offer offer_;
  std::optional<Instant> admitted_at_;
  wire::Stale stale_;
  std::deque<std::pair<GuestIndex, PageNumber>> fetched_;
  uint64_t shared_fetches_ = 0;
  uint64_t harvests_ = 0;
  uint32_t sent_early_ = 0;  // The first guests, of which nothing is left to send ahead.
  Rota rota_;
};

}  // namespace caravan
