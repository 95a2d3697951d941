#include "sim/reports.h"

#include <algorithm>

#include "sim/formats.h"
#include "sim/liar.h"
#include "sim/world.h"

namespace caravan::sim {
namespace {

using Fate = Move::Fate;

bool among(const auto& names, const Move::Member& member) {
  return std::ranges::count(names, member.life->spec.name) > 0;
}

// Empty if it is true of this guest. One that it says is in quarantine is not said to run.
std::string_view find_falsehood(const api::Migration& status, const Move& move,
                                const Move::Member& member, bool first_hand) {
  const bool listed = among(status.committed_vms(), member);
  if (status.state() == api::Migration::COMMITTED && !listed)
    return "is not among the committed VMs";
  // Nothing depends on a guest that has been deleted, and the hosts learn of that at leisure.
  if (member.life->deleted() && member.fate > Fate::kAborted) return "";
  if (among(status.resolved_vms(), member) && among(status.quarantined_vms(), member))
    return "is both in quarantine and out of it";
  if (among(status.quarantined_vms(), member) || among(status.resolved_vms(), member))
    return member.fate >= Fate::kListed ? "" : "is in quarantine, with nothing settled";
  // Only the agent that drove it knows whether a word came over the link, before the one in etcd.
  // Anybody else must at least say that the guest is missing.
  const bool may_have_run = member.fate == Fate::kUnvouched && !member.ceded && !first_hand &&
                            among(status.missing_vms(), member);
  if (listed && member.fate != Fate::kArrived && !may_have_run)
    return "is listed, though the destination has not taken it over";
  if (!is_final(status)) return "";
  const bool there = member.life->whole_on(*move.destination, move.source->world().scheduler.now());
  if (member.fate > Fate::kAborted && member.pending() && there) return "may yet arrive";
  const bool died_unheard_of = member.ceded && !there;
  if (!listed && member.fate == Fate::kArrived && !died_unheard_of)
    return "has moved, and is not listed";
  return "";
}

// Nobody is shown it as an end while a guest is missing, since the source may yet reclaim that one.
// Nothing else may make it untrue.
constexpr const char* kOpenAccount = "the registry's account of the open migration";

void strike_out_reclaimed(Etcd& etcd, const Move& move, api::Migration& status) {
  for (const std::string& name : Names(status.missing_vms().begin(), status.missing_vms().end())) {
    if (!is_reclaimed_in(etcd, move.member(name).round, name)) continue;
    for (auto* const names : {status.mutable_missing_vms(), status.mutable_committed_vms()})
      names->erase(std::remove(names->begin(), names->end(), name), names->end());
    status.set_state(api::Migration::ABORTED);
  }
}

}  // namespace

void Reports::inspect_agents() {
  for (Move& move : world_.oracle.moves()) {
    if (move.ending) continue;
    for (const auto& outbound : move.outbounds()) {
      const api::Migration status = outbound->status();
      hear(move, "the source", status);
      if (status.id() != move.id || !is_final(status)) continue;
      if (!move.started_by->process().dead) world_.standstill.check_report(move, status);
      end(move, status);
    }
  }
  for (Machine& machine : world_.machines) {
    if (!machine.agent().serving()) continue;
    for (const api::Migration& status : machine.agent().migrations().history().latest) {
      if (status.source() == Liar::kName) continue;
      hear(world_.oracle.move(status.id()),
           status.source() == machine.name() ? "the source" : "the destination", status);
    }
  }
}

void Reports::inspect_registry() {
  for (auto& [key, report] : endings_) {
    if (key.second == kOpenAccount) strike_out_reclaimed(world_.etcd, *report.move, report.status);
    check(*report.move, key.second, report.status);
  }
  for (Move& move : world_.oracle.moves()) {
    const Result<MigrationEntry> entry = world_.etcd.truth().migration(move.id);
    api::Migration status;
    status.set_state(api::Migration::ABORTED);  // If the agent never got to open it.
    if (entry.ok()) {
      status = entry->record.status();
      if (entry->open) entry->account.apply_to(status);
      const bool provisional =
          entry->open && !entry->ending && is_final(status) && !status.missing_vms().empty();
      hear(move, provisional ? kOpenAccount : "the registry", status);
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
  if (world_.etcd.restored()) return;
  const auto object = [&](std::string_view objection) {
    world_.chronicle.violation("P9: {} says that {} is {} ({}), but {}", speaker, status.id(),
                               api::Migration::State_Name(status.state()), status.reason(),
                               objection);
  };
  int won = 0;
  int confirmed = 0;
  for (const std::string& name : status.vms()) {
    // A guest of a round that was abandoned may move in a later one.
    const bool abandoned = status.id() != move.id && status.id() != move.member(name).round;
    const Move::Member left_behind{.life = move.member(name).life, .fate = Fate::kAborted};
    const Move::Member& member = abandoned ? left_behind : move.member(name);
    if (const std::string_view falsehood = find_falsehood(
            status, move, member, speaker == "the source" && !move.started_by->process().dead);
        !falsehood.empty())
      object(fmt::format("{} {}", name, falsehood));
    won += member.fate > Fate::kAborted ? 1 : 0;
    confirmed += among(status.committed_vms(), member) && !member.life->deleted() ? 1 : 0;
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
    } else if (copy.is(Standing::kLent) && copy.metadata().migration.str() == move.id &&
               !world_.etcd.restored()) {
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
