#include "migration/report.h"

#include <absl/strings/str_join.h>

#include <algorithm>

#include "base/units.h"
#include "migration/evidence/evidence.h"

namespace caravan {
namespace {

using namespace protocol;
using namespace protocol::source_commit;
using namespace protocol::source_loan;
using api::Migration;

Migration::State state_for(Conclusion verdict) {
  switch (verdict) {
    case Conclusion::kAborted:
      return Migration::ABORTED;
    case Conclusion::kRefused:
      return Migration::REFUSED;
    case Conclusion::kFits:
      return Migration::FITS;
    case Conclusion::kUnconfirmed:
      return Migration::UNCONFIRMED;
    case Conclusion::kCommitted:
      break;
  }
  return Migration::COMMITTED;
}

// A guest that goes back to the source is never suspect, because no checkpoint that depends on a
// mismatch was applied. One that has committed stays on the destination's frames. It is suspect if
// the pages are its own, or are shared: the source no longer knows with whom.
void name_suspects(Migration& status) {
  for (const std::string& vm : status.committed_vms()) {
    const auto concerns = [&](const Migration::Mismatch& found) {
      return found.shared() || found.vm() == vm;
    };
    if (std::ranges::any_of(status.mismatches(), concerns)) status.add_suspect_vms(vm);
  }
}

}  // namespace

std::optional<std::string> reason_of_commit(const SourceProtocol& protocol) {
  const Terms& terms = protocol.terms();
  const auto& [copy, loans, commit, word, facts] = protocol.state();
  if (const auto* over = std::get_if<Over>(&commit)) return over->end.reason;
  if (is<Unconfirmed, Settling>(commit)) {
    return fmt::format(
        "{1} has not confirmed that it runs all of the VMs, so {0} keeps their copies, which may "
        "be the only ones, and takes back those that etcd does not list as arrived",
        terms.source, terms.destination);
  }
  const auto* const deciding = std::get_if<Deciding>(&commit);
  if (deciding == nullptr) return std::nullopt;
  if (!deciding->proposal) {
    return fmt::format("{} has lost the VMs, and waits to hear whether {} has them", terms.source,
                       terms.destination);
  }
  const auto* const suspended = std::get_if<link::Suspended>(&facts.link);
  return fmt::format("in doubt until etcd answers, after: {}", facts.trouble ? facts.trouble->reason
                                                               : suspended != nullptr
                                                                   ? suspended->cause.reason
                                                                   : "the lease ran out");
}

Report::Report(const Participant& source, const SourceProtocol& protocol, const Exporter& exporter,
               const Lender& lender, Migration start)
    : source_(source),
      protocol_(protocol),
      exporter_(exporter),
      lender_(lender),
      heard_(std::move(start)),
      stalls_(source.group().size()) {
  for (const auto& vm : source.group())
    heard_.set_unshared_bytes(heard_.unshared_bytes() + vm->memory().memory_pages() * kPageBytes);
}

void Report::hear(const wire::Header& header) {
  if (header.has_accept()) note(header.accept().capacity());
  if (header.has_refuse()) note(header.refuse().capacity());
  if (header.has_word()) note(header.word().tally());
  if (header.has_heartbeat()) note(header.heartbeat().tally());
  if (header.has_heartbeat()) awaited_template_ = tidy_text(header.heartbeat().awaited_template());
  if (!header.has_running() || header.running().guest() >= state_.loans.size()) return;
  const GuestIndex guest{header.running().guest()};
  const auto* const lent = std::get_if<Lent>(&protocol_.loan(guest));
  if (lent != nullptr && !lent->standing_until) stalls_.run_there(guest, source_.now());
}

// A guest's return may come just behind the destination's abort, with the first news of a death.
void Report::hear_waits(const wire::Header& header) {
  if (ended_at_ && !header.has_returned()) return;
  const Instant now = source_.now();
  if (header.has_heartbeat()) stalls_.hear(header.heartbeat(), now, source_.round_trip());
  const wire::Waits& waits = header.has_word()       ? header.word().tally().waits()
                             : header.has_returned() ? header.returned().waits()
                                                     : header.heartbeat().tally().waits();
  if (waits.at_ns() != 0) stalls_.hear(waits, /*of_all=*/header.has_heartbeat(), now);
}

// A guest with leave may have moved, and be serving others while this request waits for the news.
void Report::note_wait(GuestIndex guest, Instant since) {
  const Instant now = source_.now();
  if (!given_leave_.contains(guest) || is<Recalling>(protocol_.loan(guest)))
    return stalls_.wait(guest, since, now);
  Span& longest = waits_with_leave_.try_emplace(guest, Span{now, now}).first->second;
  if (now - since > longest.until - longest.since) longest = {since, now};
}

void Report::note_last_replies(GuestIndex guest) {
  if (!cut_off_with_leave_.contains(guest)) count_wait_with_leave(guest);
}

void Report::count_wait_with_leave(GuestIndex guest) {
  if (const auto wait = waits_with_leave_.extract(guest))
    stalls_.wait(guest, wait.mapped().since, wait.mapped().until);
}

void Report::follow(GuestIndex guest) {
  const source_loan::State& loan = protocol_.loan(guest);
  if (is<Pausing>(loan)) {
    stalls_.pause(guest, source_.now());
    if (source_.group()[guest]->paused()) stalls_.leave_out(guest);
  }
  if (const auto* const lent = std::get_if<Lent>(&loan)) {
    stalls_.hand_over(guest, lent->loan, source_.now());
    if (lent->has_leave) given_leave_.insert(guest);
    if (!lent->has_leave) given_leave_.erase(guest);
    away_.insert(guest);
  } else if (away_.erase(guest) > 0 && !is<Gone>(loan) && !state_.facts.trouble &&
             !at_end(state_.commit)) {
    heard_.set_recalls(heard_.recalls() + 1);
  }
  if (is<Recalling, Reconciling, Home, Ahead>(loan)) count_wait_with_leave(guest);
  if ((at_end(loan) || is<Ahead>(loan)) && !source_.group()[guest]->metadata().quarantined)
    stalls_.settle(guest, source_.now());
}

uint32_t Report::count_on_loan() const {
  return std::ranges::count_if(state_.loans, [](const source_loan::State& loan) {
    const auto* const lent = std::get_if<Lent>(&loan);
    return lent != nullptr && !lent->standing_until;
  });
}

bool Report::excused() const {
  return paused_by_ || obstacle() == Migration::ETCD || awaits_template() ||
         !is<Open, Recording, Abandoning, InDoubt, Deciding>(state_.commit);
}

bool Report::awaits_template() const {
  return !awaited_template_.empty() && is<source_copy::Offering>(state_.copy) &&
         !protocol_.suspended();
}

void Report::note(const wire::Capacity& capacity) {
  const uint64_t linked = std::min(capacity.linked_frames(), exporter_.sender().footprint());
  heard_.set_linked_bytes(linked * kPageBytes);
  heard_.set_destination_free_bytes(capacity.free_frames() * kPageBytes);
}

void Report::note(const wire::Tally& tally) {
  any_silent_ = !tally.guests_silent().empty();
  heard_.set_shared_frames_resent(tally.shared_frames_resent());
  heard_.set_faults(tally.faults());
  heard_.set_fault_requests(tally.fault_requests());
  heard_.mutable_fault_ms()->set_median(tally.fault_median_us() / 1e3);
  heard_.mutable_fault_ms()->set_p99(tally.fault_p99_us() / 1e3);
  heard_.mutable_fault_ms()->set_max(tally.fault_max_us() / 1e3);
}

void Report::note_mismatches() {
  while (heard_.mismatches_size() < std::ssize(lender_.mismatches())) {
    const Mismatch& mismatch = lender_.mismatches()[heard_.mismatches_size()];
    Migration::Mismatch& found = *heard_.add_mismatches();
    found.set_vm(source_.terms().name(mismatch.guest));
    found.set_first_page(raw(mismatch.first_page));
    found.set_last_page(raw(mismatch.last_page));
    for (uint32_t page = found.first_page(); page <= found.last_page() && !found.shared(); ++page)
      found.set_shared(exporter_.sender().is_shared(mismatch.guest, PageNumber{page}));
  }
}

void Report::tick() {
  reverse_rate_.sample(source_.bytes_received(), source_.now());
  const auto* const copying = std::get_if<source_copy::Copying>(&state_.copy);
  if (const auto* recording = std::get_if<Recording>(&state_.commit)) {
    asking_etcd_since_ = recording->since;
  } else if (is<Abandoning, Deciding>(state_.commit) ||
             (copying != nullptr && copying->awaits_registry)) {
    asking_etcd_since_ = asking_etcd_since_.value_or(source_.now());
  } else {
    asking_etcd_since_.reset();
  }
  if (leave_stands_there() && state_.facts.peer_present()) {
    leave_stands_since_ = leave_stands_since_.value_or(source_.now());
  } else {
    leave_stands_since_.reset();
  }
}

// Only etcd can tell the destination that a leave is void. It then returns each guest at once,
// unless the guest's process does not stop.
bool Report::leave_stands_there() const {
  const auto unreturned = [&](GuestIndex guest) { return is<Reconciling>(protocol_.loan(guest)); };
  return is<InDoubt>(state_.commit) ||
         (!any_silent_ && std::ranges::any_of(given_leave_, unreturned));
}

std::string Report::delay_of_destination() const {
  if (!leave_stands_since_ || !leave_stands_there() ||
      source_.now() - *leave_stands_since_ < kRegistryWait + source_.latest_round_trip())
    return "";
  if (!is<InDoubt>(state_.commit)) {
    return fmt::format("{} has not heard from etcd, and so does not know that its leave is void",
                       source_.terms().destination);
  }
  return fmt::format("{} has leave to commit, and has had no answer from etcd",
                     source_.terms().destination);
}

Migration::Obstacle Report::obstacle() const {
  if (paused_by_ && count<Pausing, Lent, Recalling>() == 0) return Migration::OPERATOR;
  if (protocol_.suspended()) return Migration::LINK;
  const bool overdue =
      asking_etcd_since_ && source_.now() - *asking_etcd_since_ > kRegistryWait / 2;
  return overdue ? Migration::ETCD : Migration::NOTHING;
}

Migration::State Report::phase() const {
  if (const auto* over = std::get_if<Over>(&state_.commit)) {
    if (source_.finished()) return state_for(over->end.verdict);
    const bool began = exporter_.admitted() && !source_.terms().dry_run;
    return began || count<Recalling>() > 0 ? Migration::RELEASING : Migration::ADMITTING;
  }
  if (is<Unconfirmed, Settling>(state_.commit)) return Migration::UNCONFIRMED;
  // Rounds come and go in the shadow of the copy, unless one is stuck or is the last.
  const auto* in_doubt = std::get_if<InDoubt>(&state_.commit);
  if (is<Deciding>(state_.commit) ||
      (in_doubt != nullptr && in_doubt->round.guests.size() + count<Gone>() == state_.loans.size()))
    return Migration::COMMITTING;
  if (obstacle() != Migration::NOTHING)
    return in_doubt != nullptr ? Migration::COMMITTING : Migration::SUSPENDED;
  return phase_of_copy();
}

Migration::State Report::phase_of_copy() const {
  if (!is<source_copy::SendingMaps, source_copy::Copying>(state_.copy)) return Migration::ADMITTING;
  if (count<Lent, Gone>() == state_.loans.size() && exporter_.sender().frames_left() == 0)
    return Migration::AUDITING;
  return count_on_loan() > 0 ? Migration::LENT : Migration::COPYING;
}

std::string Report::reason_for_waiting() const {
  std::vector<std::string> reasons;
  if (paused_by_) {
    reasons.push_back(fmt::format(
        "{} by {}", obstacle() == Migration::OPERATOR ? "paused" : "being paused", *paused_by_));
  }
  if (const auto* suspended = std::get_if<link::Suspended>(&state_.facts.link)) {
    const Duration left = std::max<Duration>(suspended->give_up_at - source_.now(), 0s);
    reasons.push_back(fmt::format("{}; it is dialled again for {} more", suspended->cause.reason,
                                  format_duration(std::chrono::ceil<std::chrono::seconds>(left))));
  }
  if (obstacle() == Migration::ETCD)
    reasons.emplace_back("waiting for etcd, without which no leave to commit is given");
  if (awaits_template()) {
    reasons.push_back(fmt::format("waiting for template '{}', which another host is bringing to {}",
                                  awaited_template_, source_.terms().destination));
  }
  if (std::string delay = delay_of_destination(); !delay.empty())
    reasons.push_back(std::move(delay));
  return absl::StrJoin(reasons, "; ");
}

Migration Report::status() const {
  Migration status = heard_;
  status.set_state(phase());
  status.set_reason(reason_of_commit(protocol_).value_or(reason_for_waiting()));
  status.set_in_doubt(is<Deciding>(state_.commit));
  status.set_seconds(to_seconds(ended_at_.value_or(source_.now()) - source_.terms().started_at));
  status.set_wire_bytes(source_.bytes_sent());
  status.set_reverse_wire_bytes(source_.bytes_received());
  status.set_round_trip_ms(to_milliseconds(source_.round_trip()));
  status.set_checkpoints(lender_.checkpoints_applied());
  // Without a lease they stand still, and after the commit they are no longer on loan.
  if (source_.now() < state_.facts.lease_end) status.set_vms_lent(count_on_loan());
  status.set_reverse_rate_bytes_per_s(static_cast<uint64_t>(reverse_rate_.per_second()));
  exporter_.describe(status);
  if (status.state() == Migration::SUSPENDED) {
    status.set_waits_for(obstacle());
    if (!waits_for_etcd()) status.clear_vms_throttled();
  }
  // These were last measured while it was sending.
  if (status.state() == Migration::SUSPENDED || status.state() == Migration::UNCONFIRMED ||
      status.in_doubt()) {
    status.clear_rate_bytes_per_s();
    status.clear_dirty_bytes_per_s();
  }
  describe_guests(status);
  describe_stalls(status);
  name_suspects(status);
  return status;
}

void Report::describe_guests(Migration& status) const {
  using Shown = Migration::Guest;
  const bool unconfirmed = is<Unconfirmed, Settling>(state_.commit);
  GroupEvidence evidence(Migration::default_instance());  // Of most guests there is none.
  for (const GuestIndex guest : source_.group().indexes()) {
    const source_loan::State& loan = state_.loans[raw(guest)];
    const auto* const gone = std::get_if<Gone>(&loan);
    const Evidence seen{.committed = gone != nullptr && gone->moved,
                        .quarantined = source_.group()[guest]->metadata().quarantined};
    if (seen.committed || seen.quarantined) evidence[source_.terms().name(guest)] = seen;
    if (lender_.audited(guest))
      status.set_pages_verified(status.pages_verified() +
                                source_.group()[guest]->memory().memory_pages());
    if (source_.finished() || (!exporter_.admitted() && !unconfirmed)) continue;

    Shown& shown = *status.add_guests();
    const auto* const lent = std::get_if<Lent>(&loan);
    const bool over = at_end(state_.commit);
    shown.set_phase(gone != nullptr || (over && at_end(loan)) ? Shown::SETTLED
                    : is<Ahead>(loan)                         ? Shown::KEPT
                    : lent == nullptr                         ? Shown::COPYING
                    : unconfirmed && lent->has_leave          ? Shown::KEPT
                    : lender_.audited(guest)                  ? Shown::VERIFIED
                                                              : Shown::HANDED_OVER);
    shown.set_private_bytes(exporter_.private_pages(guest) * kPageBytes);
    shown.set_remaining_bytes(exporter_.pages_left(guest) * kPageBytes);
  }
  evidence.write_to(status);
  for (const GuestIndex guest : exporter_.waiting()) {
    if (!status.guests().empty() && is<Home>(state_.loans[raw(guest)]))
      status.mutable_guests(static_cast<int>(raw(guest)))->set_phase(Shown::WAITING);
  }
}

// A guest that has had leave may have been running there all along, unless the list leaves it out.
void Report::describe_stalls(Migration& status) const {
  if (!status.quarantined_vms().empty()) return status.clear_stall_ms();  // Theirs may go on.
  const auto may_run_there = [&](GuestIndex guest) {
    const auto* const lent = std::get_if<Lent>(&protocol_.loan(guest));
    const auto* const settling = std::get_if<Settling>(&state_.commit);
    const bool left_out = settling != nullptr && !contains(settling->arrivals, guest);
    return is<Gone>(protocol_.loan(guest)) || (lent != nullptr && lent->has_leave && !left_out);
  };
  stalls_.describe(status, ended_at_.value_or(source_.now()),
                   /*on_lease=*/!ended_at_ && source_.now() < state_.facts.lease_end,
                   may_run_there);
}

}  // namespace caravan
