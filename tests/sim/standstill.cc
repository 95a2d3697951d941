#include "sim/standstill.h"

#include <algorithm>
#include <cstring>

#include "base/units.h"
#include "migration/source.h"
#include "sim/world.h"

namespace caravan::sim {
namespace {

using protocol::source_copy::Headway;

constexpr Duration kLongestStop = 5s;
constexpr Duration kLongestWithoutLow = 1min;
constexpr Duration kPatrolLag = 1s;
// The source looks more often, and so finds lows that cannot be seen from outside. This is against
// one that counts wrongly, or excuses itself.
constexpr Duration kLongestWithoutProgress = 150s;
constexpr Duration kProgressUnwatchedFor = 5s;  // Counting pages is costly.
// News of a stop may be a lease old.
constexpr Duration kReportLag = 2s;

// Not for lack of a frame: nothing but the source's agent can be keeping it from running.
bool up_to_the_source(const Move& move, const Move::Member& member) {
  const Copy& home = member.life->latest_on(*move.source);
  const auto frozen = [](Copy* copy) { return copy->alive() && !copy->process().running(); };
  return member.life->move == &move && member.fate <= Move::Fate::kAborted &&
         move.source->healthy() && !move.source->agent().deaf_to_guests && home.alive() &&
         !home.metadata().paused && std::ranges::none_of(member.life->copies, frozen) &&
         std::ranges::none_of(member.life->copies, &Copy::waits_for_memory);
}

// A page that the guest has since written at home is still to be sent, whatever is there.
bool lacks(const Copy& there, const Copy& home, uint32_t page) {
  if (there.arena().absent(there.frame(page))) return true;
  return home.is(Standing::kResident) &&
         std::memcmp(there.arena().read(there.frame(page)).data(),
                     home.arena().read(home.frame(page)).data(), kPageBytes) != 0;
}

// The guests that have no leave yet, and the pages that the destination lacks of them.
size_t count_left(const Move& move) {
  size_t left = 0;
  for (const Move::Member& member : move.members) {
    if (member.fate > Move::Fate::kAborted) continue;
    const Copy* const there = member.life->copy_that_is(Standing::kArriving);
    const Copy& home = member.life->latest_on(*move.source);
    left += 1;
    for (uint32_t page = 0; page < member.frames.size(); ++page)
      left += there != nullptr && lacks(*there, home, page) ? 1 : 0;
  }
  return left;
}

const protocol::SourceProtocol::State* state_of_source(const Move& move) {
  for (const auto& [name, vm] : move.started_by->hypervisor().vms()) {
    const auto* const source = dynamic_cast<const Source*>(vm->observer);
    if (source != nullptr && move.places.contains(name) && move.member(name).life->move == &move)
      return &source->rules().state();
  }
  return nullptr;
}

const Headway* headway_in(const protocol::source_copy::State& copy) {
  const auto find = [](const auto& phase) -> const Headway* {
    if constexpr (requires { phase.headway; }) return phase.headway ? &*phase.headway : nullptr;
    return nullptr;
  };
  return std::visit(find, copy);
}

// It has given leave, and has yet to learn what came of that.
bool source_awaits_outcome(const Move& move, const Move::Member& member) {
  const Copy& home = member.life->latest_on(*move.source);
  return !member.round.empty() && member.life->move == &move && home.is(Standing::kLent) &&
         !home.metadata().before_leave;
}

}  // namespace

Standstill::Standstill(World& world) : world_(world) { world.network.taps.push_back(this); }

// One that was given leave may wait for etcd, even if the destination has given up since.
bool Standstill::in_doubt(const Move& move, const Move::Member& member) {
  return member.leave_stands || (!member.round.empty() && !watches_[move.id].leaves.empty() &&
                                 !world_.etcd.reliable_for(move.source->name()));
}

// Only the destination's word over the link says when a guest with leave began to run there.
bool Standstill::stall_is_rightly_unknown(const Move& move, const api::Migration& status) {
  const auto unheard = [&](const Move::Member& member) {
    const std::string& name = member.life->spec.name;
    // A cancel or a restore has put its copy in quarantine, which it may have left since.
    const bool given_up = (move.cancelled || world_.etcd.restored()) &&
                          (member.life->latest_on(*move.source).metadata().quarantined ||
                           member.refused || member.life->revived_on == move.source->name());
    const bool gone = std::ranges::count(status.committed_vms(), name) > 0 || given_up ||
                      (!member.round.empty() && !member.life->record);
    // The source may still be in doubt when the guest sets out on its next migration.
    const bool gone_on =
        !gone && member.taken_over_by == move.destination && member.life->move != &move;
    return ((gone || gone_on) && !watches_[move.id].moved_by_word.contains(name)) ||
           source_awaits_outcome(move, member);
  };
  return !status.has_stall_ms() && std::ranges::any_of(move.members, unheard);
}

void Standstill::patrol() {
  const Duration passed =
      world_.scheduler.now() - std::exchange(patrolled_at_, world_.scheduler.now());
  for (const Move& move : world_.oracle.moves()) {
    // An agent that takes over has the deadlines of P4.
    if (move.ending || move.started_by->process().dead) continue;
    Watch& watch = watches_[move.id];
    watch.guests.resize(move.members.size(), {.ran_at = patrolled_at_});
    // A restore has ended it with a quarantine, and only its report waits for the recovery.
    if (world_.etcd.restored() && awaits_operator(move.outbounds().at(0)->status()) &&
        !world_.etcd.truth().migration(move.id).ok()) {
      watch_all_but_the_quarantined(move, watch);
      continue;
    }
    for (size_t i = 0; i < move.members.size(); ++i) {
      watch_steps(move, move.members[i], watch.guests[i]);
      const Duration stop = watch_gates(move, move.members[i], watch.guests[i]);
      if (stop <= watch.longest_stop) continue;
      watch.longest_stop = stop;
      watch.stopped_longest = move.members[i].life->spec.name;
    }
    watch_lows(move, watch, passed);
    watch_progress(move, watch, passed);

    if (!move.source->healthy()) watch.excused_at = patrolled_at_;
    if (!move.source->healthy() || watch.longest_stop <= watch.reported_stop + kReportLag) continue;
    const api::Migration status = move.outbounds().at(0)->status();
    if (stall_is_rightly_unknown(move, status)) watch.excused_at = patrolled_at_;
    if (patrolled_at_ - watch.excused_at < kReportLag) continue;
    watch.reported_stop = from_seconds(status.stall_ms().max() / 1e3);
    if (watch.longest_stop * 0.9 > watch.reported_stop + kReportLag) {
      world_.chronicle.violation("P9: {} reports a stall of {} while {} has stood for {}", move.id,
                                 format_duration(watch.reported_stop), watch.stopped_longest,
                                 format_duration(watch.longest_stop));
    }
  }
}

void Standstill::watch_all_but_the_quarantined(const Move& move, Watch& watch) {
  const api::Migration status = move.outbounds().at(0)->status();
  for (size_t i = 0; i < move.members.size(); ++i) {
    const Move::Member& member = move.members[i];
    if (std::ranges::count(status.quarantined_vms(), member.life->spec.name) > 0 ||
        member.life->latest_on(*move.source).metadata().quarantined)
      watch.guests[i].ran_at = patrolled_at_;
    watch_steps(move, member, watch.guests[i]);
  }
}

void Standstill::watch_steps(const Move& move, const Move::Member& member, Guest& guest) {
  const Life& life = *member.life;
  const Time now = world_.scheduler.now();
  const double rate = std::max(life.spec.reads_per_s, life.spec.writes_per_s);
  const bool idle = rate == 0 || (life.spec.max_steps > 0 && life.steps >= life.spec.max_steps);
  const bool stepped = std::exchange(guest.steps, life.steps) != life.steps;
  // Between steps that are far apart, short stops would add up to one that never was.
  const bool slow = rate < 1;
  const auto unhindered = [](const Copy* copy) {
    const ControlBlock& control = copy->control();
    return copy->may_execute() && control.pages_dirtied < control.dirty_limit &&
           control.workload_faults.count == 0;
  };
  const bool ran = stepped || (idle ? life.free_since(guest.ran_at + 1ns)
                                    : slow && std::ranges::any_of(life.copies, unhindered));
  if (ran || in_doubt(move, member) || !up_to_the_source(move, member)) guest.ran_at = now;

  const Duration still = now - guest.ran_at - (idle || slow ? 0s : from_seconds(1 / rate));
  if (still > kLongestStop * 0.8) world_.chronicle.reach("a guest stood still for nearly too long");
  if (still > std::max<Duration>(kLongestStop, move.options.max_stall_us() * 1us)) {
    world_.chronicle.violation("P10: {} has stood still for {} in {}, without leave",
                               life.spec.name, format_duration(still), move.id);
  }
}

// For how long the migration has surely stopped it by now.
Duration Standstill::watch_gates(const Move& move, const Move::Member& member, Guest& guest) const {
  const Life& life = *member.life;
  const Time now = world_.scheduler.now();
  const Copy& home = life.latest_on(*move.source);
  const bool away =
      life.move == &move && home.is(Standing::kLent) && member.taken_over_by == nullptr;
  if (!away || home.metadata().paused || life.free_since(guest.stopped_at.value_or(now))) {
    guest.stopped_at.reset();
    return 0s;
  }
  guest.stopped_at = guest.stopped_at.value_or(now);
  return now - *guest.stopped_at;
}

void Standstill::check_report(const Move& move, const api::Migration& status) {
  if (stall_is_rightly_unknown(move, status)) return;
  const Watch& watch = watches_[move.id];
  const Duration stop = watch.longest_stop;
  const Duration reported = from_seconds(status.stall_ms().max() / 1e3);
  if (stop * 0.9 > reported + 2 * kTickInterval) {
    world_.chronicle.violation("P9: {} ends with a stall of {}, but {} stood for {}", move.id,
                               format_duration(reported), watch.stopped_longest,
                               format_duration(stop));
  }
}

void Standstill::sent(const Crossing& crossing) {
  if (crossing.header.has_leave())
    watches_[crossing.migration].leaves.insert(crossing.header.leave().round());
}

void Standstill::delivered(const Crossing& crossing) {
  if (crossing.header.has_word() && !crossing.forward) {
    const Move& move = world_.oracle.move(crossing.migration);
    for (const uint32_t guest : crossing.header.word().alive()) {
      const Move::Member& member = move.members.at(guest);
      // The figures are final once a copy is in quarantine.
      if (source_awaits_outcome(move, member) &&
          !member.life->latest_on(*move.source).metadata().quarantined)
        watches_[move.id].moved_by_word.insert(member.life->spec.name);
    }
  }
  if (!crossing.header.has_frames() && !crossing.header.has_declined()) return;
  Watch& watch = watches_[crossing.migration];
  if (crossing.header.has_declined()) watch.leaves.erase(crossing.header.declined().round());
  bool news = false;
  for (const uint32_t share : crossing.header.frames().shares())
    news |= watch.shares_landed.insert(share).second;
  for (const wire::Pages& list : crossing.header.frames().private_pages()) {
    for (const uint32_t page : list.pages())
      news |= watch.pages_landed.emplace(list.guest(), page).second;
  }
  for (const wire::Frames::Undone& undone : crossing.header.frames().undone())
    news |= watch.pages_landed.emplace(undone.guest(), undone.page()).second;
  if (!news) return;
  watch.least_left = SIZE_MAX;
  watch.without_progress = 0s;
}

// The minute itself, by the source's own count of what is left.
void Standstill::watch_lows(const Move& move, Watch& watch, Duration passed) {
  const protocol::SourceProtocol::State* const state = state_of_source(move);
  const Headway* const headway = state != nullptr ? headway_in(state->copy) : nullptr;
  if (headway == nullptr || state->facts.trouble) return watch.low.reset();
  const auto by_its_clock = [&](Duration time) {
    return from_seconds(to_seconds(time) / move.source->clock().rate);
  };
  if (!watch.low || watch.low->left != headway->least_left)
    watch.low = {headway->least_left, patrolled_at_, by_its_clock(resume_within(move.options))};
  Low& low = *watch.low;

  // The clock stands during a cut, and while the drain makes up for that or for another setback.
  if (!state->facts.peer_present() || !move.source->healthy()) {
    const Duration making_up = std::min(passed, low.for_making_up);
    low.for_making_up -= making_up;
    low.since += passed + making_up;
  } else if (const auto& mark = headway->since_setback;
             mark && mark->left < low.left_after_setback) {
    low.since +=
        std::min(patrolled_at_ - std::exchange(low.fell_at, patrolled_at_), kSteadyFall + passed);
    low.left_after_setback = mark->left;
  } else if (patrolled_at_ - low.since > by_its_clock(kLongestWithoutLow) + kPatrolLag) {
    world_.chronicle.violation("P10: {} has made no new low for {}", move.id,
                               format_duration(patrolled_at_ - low.since));
  }
}

// A cut ends it by `--resume-within`, and it may wait for etcd for ever.
void Standstill::watch_progress(const Move& move, Watch& watch, Duration passed) {
  const Circuit* const circuit = world_.network.circuit_of(move.id);
  if (circuit == nullptr || circuit->severed()) return;
  watch.without_progress += passed;
  if (!world_.etcd.reliable_for(move.source->name()) ||
      !world_.etcd.reliable_for(move.destination->name()))
    watch.without_progress = 0s;
  if (watch.without_progress < kProgressUnwatchedFor) return;

  if (const size_t left = count_left(move); left < watch.least_left) {
    watch.least_left = left;
    watch.without_progress = kProgressUnwatchedFor;
  } else if (watch.without_progress > kLongestWithoutProgress) {
    world_.chronicle.violation("P10: {} has come no nearer to its end for {}", move.id,
                               format_duration(kLongestWithoutProgress));
  }
}

}  // namespace caravan::sim
