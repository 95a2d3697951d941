#pragma once

// What the two ends' rules for the commit (commit.h) have in common.

#include <algorithm>
#include <limits>

#include "migration/protocol/commit.h"

namespace caravan::protocol::rounds {

inline constexpr const char* kForgotten = "etcd has forgotten the migration";

inline void insert(Guests& guests, GuestIndex guest) {
  guests.insert(std::ranges::upper_bound(guests, guest), guest);
}

inline Ended end(Ended ending, Reaction& reaction) {
  reaction.raise(ending);
  return ending;
}

inline Ended abort(Reaction& reaction) {
  if (const auto& trouble = reaction.facts.trouble)
    return end({trouble->verdict, trouble->reason}, reaction);
  const auto* const suspended = std::get_if<link::Suspended>(&reaction.facts.link);
  const std::string cause = suspended != nullptr ? suspended->cause.reason : "the lease ran out";
  return end({Conclusion::kAborted, cause + ", just as the VMs were to commit"}, reaction);
}

// Between two rounds: whether that was the last.
inline std::optional<Ended> end_if_due(const Progress& progress, Reaction& reaction) {
  if (progress.guests_moved == reaction.terms.vms.size())
    return end({Conclusion::kCommitted}, reaction);
  if (reaction.facts.trouble) return abort(reaction);
  return std::nullopt;
}

inline void enrol(const Round& round, Progress& progress, Reaction& reaction) {
  progress.rounds = round.number;
  progress.audited = without(progress.audited, round.guests);
  progress.kept = round.guests;
  for (const GuestIndex guest : round.guests) {
    reaction.order(NoteRound{guest, round.number, round.attempt});
    reaction.raise(Enrolled{guest});
  }
}

inline void unenrol(const Round& round, Reaction& reaction) {
  for (const GuestIndex guest : round.guests) reaction.raise(Unenrolled{guest});
}

// A round with a record of its own can be aborted alone, and its guests can join a later one.
inline bool outlives_abort_of(const Round& round, const Reaction& reaction) {
  return round.number > 0 && !reaction.facts.trouble;
}

// The whole group's can be tried again only if it is not aborted, but has its leave retracted.
inline bool may_retry(const Round& round, const Facts& facts) {
  return round.number == 0 && !facts.trouble &&
         round.attempt < std::numeric_limits<decltype(round.attempt)>::max();
}

inline bool outlives(const Decided& aborted, const Round& round, const Reaction& reaction) {
  return aborted.retracted ? !reaction.facts.trouble : outlives_abort_of(round, reaction);
}

inline void note_commit(const Progress& progress, Reaction& reaction) {
  for (const GuestIndex guest : progress.kept) reaction.order(NoteCommit{guest});
}

// Counts as moved those of `guests` that are still kept, and tells their loans this news.
template <typename News>
void let_go(const Guests& guests, Progress& progress, Reaction& reaction) {
  for (const GuestIndex guest : among(progress.kept, guests)) {
    ++progress.guests_moved;
    reaction.raise(News{guest});
  }
  progress.kept = without(progress.kept, guests);
}

// This end will not learn whose the guests with leave are, so its copies go into quarantine. It
// says no last word, since the peer would take that for the outcome.
inline Ended leave_unsettled(const Round& round, Progress progress, const std::string& reason,
                             Reaction& reaction) {
  reaction.send(Failing{reason});
  let_go<Unvouched>(round.guests, progress, reaction);
  return end({Conclusion::kUnconfirmed, reason}, reaction);
}

// What both ends do in every state but the last.
template <typename State>
std::optional<State> follow_audits(const auto& state, const auto& event) {
  using E = std::decay_t<decltype(event)>;
  if constexpr (requires { state.progress; } && In<E, Audited, LoanEnded>) {
    auto next = state;
    std::erase(next.progress.audited, event.guest);
    if (std::same_as<E, Audited>) insert(next.progress.audited, event.guest);
    return next;
  }
  return kStay;
}

std::optional<uint32_t> number_of(const auto& state) {
  if constexpr (requires { state.round; }) return state.round.number;
  return std::nullopt;
}

// An answer may come after its round has been settled in some other way.
bool is_stale(const auto& state, const auto& event) {
  if constexpr (requires { state.round.attempt != event.attempt; }) {
    if (state.round.attempt != event.attempt) return true;
  }
  if constexpr (requires { uint32_t{event.round}; }) return number_of(state) != event.round;
  return false;
}

}  // namespace caravan::protocol::rounds
