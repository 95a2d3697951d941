#pragma once

#include <optional>

#include "base/meters.h"
#include "migration/exporter.h"
#include "migration/lender.h"
#include "migration/stalls.h"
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
  void note(const wire::Capacity& capacity);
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
  // Whether it is up to an operator or to etcd that the migration gets on.
  bool excused() const;

 private:
  template <typename... States>
  size_t count() const {
    return std::ranges::count_if(state_.loans,
                                 [](const auto& loan) { return protocol::is<States...>(loan); });
  }
  api::Migration::State phase_of_copy() const;
  api::Migration::Obstacle obstacle() const;
  std::string reason_for_waiting() const;
  void describe_guests(api::Migration& status) const;
  void describe_stalls(api::Migration& status) const;
  void note(const wire::Tally& tally);
  void note_running(const wire::Tally& tally);
  void note_stops_on_loan();
  Instant last_ran(GuestIndex guest) const;
  bool runs_on_loan(GuestIndex guest) const;
  uint32_t count_on_loan() const;

  const Participant& source_;
  const protocol::SourceProtocol& protocol_;
  const protocol::SourceProtocol::State& state_ = protocol_.state();
  const Exporter& exporter_;
  const Lender& lender_;
  api::Migration heard_;  // The parts that are not computed on demand.
  Stalls stalls_;
  PerGuest<std::optional<Instant>> ran_on_loan_at_;  // As last known, for those that are on loan.
  RateMeter reverse_rate_{1s};
  std::optional<std::string> paused_by_;
  std::optional<Instant> asking_etcd_since_;
  std::optional<Instant> ended_at_;
};

}  // namespace caravan
