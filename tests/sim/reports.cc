#include "sim/reports.h"

#include <algorithm>

#include "sim/world.h"

namespace caravan::sim {
namespace {

using Fate = Move::Fate;

// Empty if it is true of this guest.
std::string_view find_falsehood(const api::Migration& status, const Move::Member& member) {
  const bool listed = std::ranges::count(status.committed_vms(), member.life->spec.name) > 0;
  const bool committed = status.state() == api::Migration::COMMITTED;
  if (committed && !listed) return "is not among the committed VMs";
  // Nothing depends on a guest that has been deleted, and the hosts learn of that at leisure.
  if (member.life->deleted() && member.fate > Fate::kAborted) return "";
  if (listed && member.fate != Fate::kConfirmed)
    return "is listed, though the destination has not confirmed it";
  if (!is_final(status)) return "";
  // A source may concede a round whose leave the destination never took. None of that can arrive.
  if (member.fate > Fate::kAborted && member.pending() && member.leave_accepted)
    return "has yet to be settled";
  if (!listed && member.fate == Fate::kConfirmed) return "has moved, and is not listed";
  return "";
}

}  // namespace

void Reports::inspect_agents() {
  for (Move& move : world_.oracle.moves()) {
    if (move.ending) continue;
    for (const auto& outbound : move.outbounds()) {
      const api::Migration status = outbound->status();
      hear(move, "the source", status);
      if (status.id() == move.id && is_final(status)) end(move, status);
    }
  }
  for (Machine& machine : world_.machines) {
    if (!machine.agent().serving()) continue;
    for (const api::Migration& status : machine.agent().migrations().history().latest) {
      hear(world_.oracle.move(status.id()),
           status.source() == machine.name() ? "the source" : "the destination", status);
    }
  }
}

void Reports::inspect_registry() {
  for (const auto& [key, report] : endings_) check(*report.move, key.second, report.status);
  for (Move& move : world_.oracle.moves()) {
    const Result<MigrationEntry> entry = world_.etcd.truth().migration(move.id);
    api::Migration status;
    status.set_state(api::Migration::ABORTED);  // If the agent never got to open it.
    if (entry.ok()) {
      status = entry->record.status();
      if (entry->open) entry->account.apply_to(status);
      hear(move, "the registry", status);
    }

    // An agent knows nothing of a migration that its predecessor closed.
    Agent& agent = move.source->agent();
    const bool forgotten = agent.serving() && !agent.migrations().find(move.id).ok();
    if (!move.ending && forgotten && is_final(status)) end(move, status);
  }
}

void Reports::hear(Move& move, const std::string& speaker, const api::Migration& status) {
  check(move, speaker, status);
  if (is_final(status)) endings_.try_emplace({status.id(), speaker}, Report{&move, status});
  if (status.state() == api::Migration::UNCONFIRMED)
    world_.chronicle.reach(speaker + " said that a commit was unconfirmed");
  if (status.state() == api::Migration::COMMITTED && status.id() == move.id &&
      !std::exchange(move.said_committed, true)) {
    on_committed(move);
  }
}

void Reports::check(const Move& move, const std::string& speaker, const api::Migration& status) {
  const auto object = [&](std::string_view objection) {
    world_.chronicle.violation("P9: {} says that {} is {} ({}), but {}", speaker, status.id(),
                               api::Migration::State_Name(status.state()), status.reason(),
                               objection);
  };
  int won = 0;
  int confirmed = 0;
  for (const std::string& name : status.vms()) {
    Move::Member member{move.member(name).life};
    // A guest of a round that was abandoned may move in a later one.
    const bool abandoned = status.id() != move.id && status.id() != move.member(name).round;
    member.fate = abandoned ? Fate::kAborted : move.member(name).fate;
    if (const std::string_view falsehood = find_falsehood(status, member); !falsehood.empty())
      object(fmt::format("{} {}", name, falsehood));
    won += member.fate > Fate::kAborted ? 1 : 0;
    confirmed += member.fate == Fate::kConfirmed && !member.life->deleted() ? 1 : 0;
  }
  if (status.committed_vms_size() > won) object("it lists too many VMs");
  if (status.state() == api::Migration::UNCONFIRMED && won == 0) object("no commit has won");
  if (is_final(status) && status.state() != api::Migration::COMMITTED &&
      confirmed == status.vms_size()) {
    object("every VM has moved");
  }
  if ((status.state() == api::Migration::REFUSED || status.state() == api::Migration::FITS) &&
      !move.shares_sent.empty()) {
    object("frames have been sent");
  }
}

void Reports::end(Move& move, const api::Migration& status) {
  Chronicle& chronicle = world_.chronicle;
  move.ending = status;
  chronicle.trace("{} is {}: {}", move.id, api::Migration::State_Name(status.state()),
                  status.reason());
  world_.oracle.check_reason(move, status.reason());
  if (status.shared_frames_resent() > 0) chronicle.violation("P7: {} resent shares", move.id);
  for (const Move::Member& member : move.members) {
    const Copy& copy = member.life->latest_on(*move.source);
    if (std::ranges::count(status.quarantined_vms(), copy.name()) > 0) {
      chronicle.reach("a source quarantined what may be the only copy");
    } else if (copy.is(Standing::kLent) && copy.metadata().migration.str() == move.id) {
      chronicle.violation("P9: {} has ended, but {} is still stopped", move.id, copy.name());
    }
  }

  const bool committed = status.state() == api::Migration::COMMITTED;
  if (move.leave_sent() && move.committed.empty())
    chronicle.reach("an abort won after leave was given");
  if (!committed && !status.committed_vms().empty())
    chronicle.reach("an abort kept the rounds before it");
  if (status.state() == api::Migration::FITS) chronicle.reach("a dry run fitted");
  if (committed) chronicle.reach("committed " + move.manner());
  if (committed && move.members.size() >= kCrowd) chronicle.reach("a crowd committed");
}

}  // namespace caravan::sim
