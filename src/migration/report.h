#pragma once

#include <map>
#include <optional>
#include <set>

#include "base/meters.h"
#include "migration/exporter.h"
#include "migration/loan/lender.h"
#include "migration/loan/stalls.h"
#include "proto/model.pb.h"

namespace caravan {

// Why it has ended, or what its commit waits for. Empty before it has come to either.
std::optional<std::string> reason_of_commit(const protocol::SourceProtocol& protocol);

// A migration as an operator sees it at the source. It only looks on.
class Report {
 public:
  Report(const Participant& source, const protocol::SourceProtocol& protocol,
         const Exporter& exporter, const Lender& lender, api::Migration start);

  // Takes the figures that only the destination has from any of its messages.
  void hear(const wire::Header& header);
  // These count until the very end, and also while there is no link to go on by.
  void hear_waits(const wire::Header& header);
  void note(const wire::Capacity& capacity);
  void note_wait(GuestIndex guest, Instant since);
  // A wait for those counts, unless the hosts had lost each other.
  void note_last_replies(GuestIndex guest);
  void note_silence() { cut_off_with_leave_ = given_leave_; }
  // Call it with every effect that names a guest.
  void follow(GuestIndex guest);
  // While the guests' tables still show which pages they share.
  void note_mismatches();
  // Who has paused the migration, if anybody has.
  void note_operator(std::optional<std::string> name) { paused_by_ = std::move(name); }
  void tick();
  void note_end() { ended_at_ = ended_at_.value_or(source_.now()); }

  api::Migration::State phase() const;
  api::Migration status() const;
  // Whether it is up to an operator, to etcd or to another migration that this one gets on.
  bool excused() const;
  bool waits_for_etcd() const { return obstacle() == api::Migration::ETCD; }
  // Empty, unless a destination that is in touch has been sitting on its leave.
  std::string delay_of_destination() const;

 private:
  template <typename... States>
  size_t count() const {
    return std::ranges::count_if(state_.loans,
                                 [](const auto& loan) { return protocol::is<States...>(loan); });
  }
  api::Migration::State phase_of_copy() const;
  api::Migration::Obstacle obstacle() const;
  std::string reason_for_waiting() const;
  void count_wait_with_leave(GuestIndex guest);
  void describe_guests(api::Migration& status) const;
  void describe_stalls(api::Migration& status) const;
  void note(const wire::Tally& tally);
  uint32_t count_on_loan() const;
  bool leave_stands_there() const;
  bool awaits_template() const;

  const Participant& source_;
  const protocol::SourceProtocol& protocol_;
  const protocol::SourceProtocol::State& state_ = protocol_.state();
  const Exporter& exporter_;
  const Lender& lender_;
  api::Migration heard_;  // The parts that are not computed on demand.
  Stalls stalls_;
  RateMeter reverse_rate_{1s};
  std::optional<std::string> paused_by_;
  std::string awaited_template_;
  std::optional<Instant> asking_etcd_since_;
  std::set<GuestIndex> away_;
  std::optional<Instant> leave_stands_since_;  // With a link.
  std::set<GuestIndex> given_leave_;           // In their latest loans.
  std::set<GuestIndex> cut_off_with_leave_;
  std::map<GuestIndex, Span> waits_with_leave_;  // The longest, which may yet count.
  bool any_silent_ = false;                      // On the destination.
  std::optional<Instant> ended_at_;
};

}  // namespace caravan
