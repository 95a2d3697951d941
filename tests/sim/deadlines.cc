#include "sim/deadlines.h"

#include <sys/stat.h>

#include <algorithm>
#include <bit>

#include "hypervisor/recount.h"
#include "migration/protocol/timing.h"
#include "sim/world.h"

namespace caravan::sim {
namespace {

constexpr Duration kPatrolInterval = 50ms;
constexpr int kPatrolsPerCalmRecount = 10;  // A world that is for measuring is large.
constexpr Duration kResumeWithin = 5s;
constexpr Duration kResumeNearbyWithin = 1s;
constexpr Duration kNearby = 5ms;
constexpr Duration kFreeWithin = 10s;
constexpr Duration kGiveWayWithin = 500ms;
constexpr Duration kNoticeWithin = 100ms;
constexpr Duration kFreshAnswer = 500ms;
constexpr const char* kEtcdWasAway = "etcd has been away";
constexpr Duration kLeaveDoubtWithin = 2s;  // A call to etcd may have to time out first.

uint64_t real_frames(const Arena& arena) {
  constexpr uint64_t kBlockBytes = 512;
  struct stat status {};
  CHECK(::fstat(arena.frames_file().fd(), &status) == 0);
  return status.st_blocks * kBlockBytes / kPageBytes;
}

// With or without a process.
size_t count(Machine& machine, Standing standing) {
  const auto wanted = [&](const Vm& vm) { return vm.metadata().standing == standing; };
  return machine.agent().hypervisor().select(wanted).size();
}

// A word that came over the link is known only to the agent that heard it.
bool has_word(const Move& move, const Move::Member& member, Machine& hearer) {
  const Machine& speaker = move.other_end(hearer);
  const std::optional<Word> word = word_in(hearer.world().etcd, member.round, speaker);
  return member.word_heard_by.contains(&hearer.agent()) ||
         (word && std::ranges::count(word->alive, member.life->spec.name) > 0);
}

// The list has given the guest to the source, which has not said that it has it. No deadline may
// cost a copy that may be the only one.
bool must_be_kept(const Vm& vm, Machine& machine) {
  const bool set_aside =
      vm.activity == Activity::kQuarantined || vm.activity == Activity::kReviving;
  if (set_aside && machine.world().etcd.restored()) return true;
  if (!vm.metadata().quarantined) return false;
  const Move& move = machine.world().oracle.move(vm.metadata().migration.str());
  const Move::Member& member = move.member(vm.name());
  return member.life->whole_on(machine, machine.world().scheduler.now()) &&
         move.runner(member) == move.source && !has_word(move, member, machine);
}

bool is_being_revived(const Vm& vm) {
  return vm.activity == Activity::kReviving && vm.metadata().standing == Standing::kInDoubt;
}

// A destination holds its list back if it has lost one of a group, or if a guest shows no life, so
// that the source can take them back. This is how much longer its copies may stay for a source that
// cannot: until the link is given up, or for as long as the source has a link and no etcd.
Duration hold_on_list(const Move& move) {
  World& world = move.source->world();
  const auto holds_it_back = [&](const Move::Member& each) {
    if (each.fate != Move::Fate::kUnlisted) return false;
    return each.life->whole_on(*move.destination, world.scheduler.now())
               ? !each.life->latest_on(*move.destination).process().running()
               : !move.options.commit_each();
  };
  if (std::ranges::none_of(move.members, holds_it_back)) return 0s;
  if (move.link->severed()) return kSilenceLimit;
  return world.etcd.reliable_for(move.source->name()) ? 0s : kForever;
}

// The promise has one exception: the source has given leave, or is a new agent that cannot know,
// and it cannot reach etcd. Its status must say so.
bool source_in_doubt(const Move& move) {
  const auto says_so = [](const auto& outbound) {
    const api::Migration::State state = outbound->status().state();
    return state == api::Migration::COMMITTING || state == api::Migration::UNCONFIRMED;
  };
  return !move.source->world().etcd.reliable_for(move.source->name()) &&
         (move.leave_sent() || move.started_by != &move.source->agent()) &&
         std::ranges::any_of(move.outbounds(), says_so);
}

// An end waits for a new link, unless etcd can tell it that the migration is over.
bool may_await_peer(const Move& move, Machine& end) {
  if (&end != move.source && &end != move.destination) return false;
  const bool source_restarted = move.started_by != &move.source->agent();
  if (&end == move.source) return !move.ending && !source_restarted;
  if (!end.world().etcd.reliable_for(end.name())) return true;
  if (source_restarted && move.source->healthy()) return false;
  const Result<MigrationEntry> entry = end.world().etcd.truth().migration(move.id);
  return entry.ok() && entry->open && !entry->outcome;
}

// A guest that neither answers nor is seen to exit is waited for, up to kStuckLimit.
bool has_stuck_guest(const Move& move) {
  const auto stuck = [](Copy* copy) {
    if (copy->alive()) return !copy->process().running();
    return !copy->exited() || copy->machine().agent().deaf_to_guests;
  };
  return std::ranges::any_of(move.members, [&](const Move::Member& member) {
    return std::ranges::any_of(member.life->copies, stuck);
  });
}

}  // namespace

Deadlines::Deadlines(World& world) : world_(world) {
  world.network.taps.push_back(this);
  world.scheduler.spawn([this] {
    for (;; world_.scheduler.sleep(kPatrolInterval)) patrol();
  });
}

void Deadlines::patrol() {
  ++patrols_;
  if (std::ranges::any_of(world_.oracle.moves(), [](const Move& move) { return !move.ending; })) {
    world_.reports.inspect_agents();
    world_.reports.inspect_registry();
  }
  world_.standstill.patrol();
  bans_on_leave_.clear();
  for (const Machine& machine : world_.machines) {
    if (!world_.etcd.reliable_for(machine.name()))
      watches_[machine.name() + " lacks etcd"].since = world_.scheduler.now();
    if (!machine.healthy()) watches_[machine.name() + " is out"].since = world_.scheduler.now();
  }
  for (const Move& move : world_.oracle.moves()) {
    if (!world_.etcd.restored()) watch_move(move);
  }
  for (Machine& machine : world_.machines) {
    if (!machine.healthy()) continue;
    if (!world_.calm || patrols_ % kPatrolsPerCalmRecount == 0) check_accounting(machine);
    watch_host(machine);
    watch_residents(machine);
  }
}

bool Deadlines::has_lasted(const std::string& state, Duration limit, uint32_t faults) {
  const Time now = world_.scheduler.now();
  Watch& watch = watches_.try_emplace(state, Watch{now, patrols_}).first->second;
  if (watch.last_patrol + 1 < patrols_ || (faults & ~watch.faults) != 0) watch.since = now;
  watch.faults = faults;
  watch.last_patrol = patrols_;
  return now - watch.since > limit;
}

void Deadlines::sent(const Crossing& crossing) {
  const auto ban = bans_on_leave_.find(crossing.migration);
  if (crossing.header.has_resumed()) relinked_.insert(crossing.migration);
  // Any fault that a sound new link meets is another. One that is dialled through a fault, such as
  // a cut of the way back, restarts no deadline.
  if (crossing.header.has_resumed() && !world_.network.circuit_of(crossing.migration)->severed()) {
    for (auto& [state, watch] : watches_) {
      if (state.find(crossing.migration) != std::string::npos) watch.faults = 0;
    }
  }
  if (crossing.header.has_handover()) relinked_.erase(crossing.migration);
  // One that is said again on a new link gives nothing more away, even if the first never got out.
  if (!crossing.header.has_leave() ||
      !leaves_
           .emplace(crossing.migration, crossing.header.leave().round(),
                    crossing.header.leave().attempt())
           .second)
    return;
  watches_.erase(crossing.migration + " stalls");  // P10 counts up to here, and P4 from here.
  if (ban == bans_on_leave_.end() || relinked_.contains(crossing.migration)) return;
  // Since the last patrol, etcd may have come back and taken the write.
  const auto has_etcd = [&](const Move& move) {
    return move.id == ban->first && world_.etcd.trouble(move.source->name()).cuts == 0;
  };
  if (std::string_view(ban->second) != kEtcdWasAway ||
      std::ranges::none_of(world_.oracle.moves(), has_etcd))
    world_.chronicle.violation("P4: {} gives leave, though {}", ban->first, ban->second);
}

void Deadlines::delivered(const Crossing& crossing) {
  const wire::Header& header = crossing.header;
  if (header.has_declined())
    leaves_.erase({crossing.migration, header.declined().round(), header.declined().attempt()});
  if (header.has_frames() || header.has_digests()) watches_.erase(crossing.migration + " stalls");
}

void Deadlines::watch_move(const Move& move) {
  const Circuit* const circuit = world_.network.circuit_of(move.id);
  if (!move.source->healthy() || circuit == nullptr) return;
  const Duration timeout = move.options.timeout_ms() * 1ms;
  const bool overdue =
      timeout > 0s && move.source->now() - move.source->clock().at(move.started) > timeout;
  const bool unwanted = overdue || move.cancelled;
  if (unwanted && has_lasted(move.id + " is unwanted", kNoticeWithin))
    bans_on_leave_[move.id] = "it has timed out or been cancelled";
  if (world_.etcd.trouble(move.source->name()).cuts > 0 &&
      has_lasted(move.id + " is without etcd", kFreshAnswer)) {
    bans_on_leave_.try_emplace(move.id, kEtcdWasAway);
    const auto waits = [&](const Move::Member& each) {
      return move.ran_on_loan.contains(each.life);
    };
    if (!move.ending && !move.leave_sent() && std::ranges::all_of(move.members, waits))
      world_.chronicle.reach("a loan went on while etcd was away");
  }

  std::vector<const Move::Member*> away;
  for (const Move::Member& member : move.members) {
    if (member.life->move == &move && member.life->record &&
        move.runner(member) != move.destination && !move.left_to_operator(member) &&
        member.life->latest_on(*move.source).is(Standing::kLent)) {
      away.push_back(&member);
    }
  }
  if (away.empty()) return watch_ending(move);
  if (source_in_doubt(move)) {
    world_.chronicle.reach("a source in doubt had to wait for etcd");
    // Only the guests that have leave may wait, but a new agent cannot know which those are.
    if (move.started_by != &move.source->agent()) return;
    std::erase_if(away, [](const Move::Member* member) { return !member->round.empty(); });
    if (away.empty()) return;
  }
  for (const Move::Member* const member : away) watch_lent(*member, *circuit, unwanted);

  // However sound the link, guests that execute nowhere may wait only for memory that is moving.
  const auto silent = [](const Move::Member* member) {
    const auto runs = [](const Copy* copy) {
      return copy->may_execute() || copy->metadata().paused;
    };
    return std::ranges::none_of(member->life->copies, runs);
  };
  if (!std::ranges::all_of(away, silent) || has_stuck_guest(move)) return;
  const Duration limit = std::max<Duration>(kResumeWithin, move.options.max_stall_us() * 1us);
  bool one_throughout = false;  // Guests that take turns each have their own stop.
  for (const Move::Member* const member : away)
    one_throughout |= has_lasted(member->life->spec.name + " runs nowhere", limit);
  if (has_lasted(move.id + " stalls", limit, circuit->faults()) && one_throughout)
    world_.chronicle.violation("P4: the guests of {} run nowhere", move.id);
}

void Deadlines::watch_lent(const Move::Member& member, const Circuit& circuit, bool unwanted) {
  // A commit that has won is past cancelling.
  const bool won = member.fate > Move::Fate::kAborted;
  if (!circuit.severed() && (!unwanted || won) && member.fate != Move::Fate::kLeftOut) return;
  const std::string& name = member.life->spec.name;
  // A guest can come home and leave with another migration between two patrols.
  const std::string state = fmt::format("{} is lent in {}", name, member.life->move->id);
  // Faults that follow each other count from the latest, but one that lasts has its own clock.
  bool late = has_lasted(state + " in vain", kResumeWithin, circuit.faults());
  for (uint32_t rest = circuit.faults(); rest != 0; rest &= rest - 1) {
    const int fault = std::countr_zero(rest);
    late |= has_lasted(fmt::format("{} despite {}", state, fault), kResumeWithin, 1U << fault);
  }
  // If only bulk is cut, it may still be answering where it is. A new agent cannot know the lease.
  // One that has leave needs etcd as well, and the second is not promised once it is listed.
  Machine& source = *member.life->move->source;
  const auto lately = [&](const char* trouble) {
    const auto watch = watches_.find(source.name() + trouble);
    return watch != watches_.end() &&
           world_.scheduler.now() - watch->second.since <= kLeaveDoubtWithin;
  };
  // A source that has itself stood still past that second gives the destination time for its list.
  const bool may_take_back =
      member.fate == Move::Fate::kUnlisted && !member.withdrawn && !lately(" is out");
  const bool can_come_home =
      member.round.empty() || ((!won || may_take_back) && !lately(" lacks etcd"));
  if (circuit.control_severed() && can_come_home && circuit.round_trip() < kNearby &&
      member.life->move->started_by == &source.agent())
    late |= has_lasted(state + " nearby", kResumeNearbyWithin);
  if (late) world_.chronicle.violation("P4: {} does not run on its source again in time", name);
}

// A report must not claim less than is known, either.
void Deadlines::watch_ending(const Move& move) {
  const auto confirmed = [&](const Move::Member& each) {
    return has_word(move, each, *move.source);
  };
  if (!move.ending && std::ranges::all_of(move.members, confirmed) &&
      world_.etcd.reliable_for(move.source->name()) &&
      has_lasted(move.id + " is confirmed", kResumeWithin)) {
    world_.chronicle.violation("P9: {} has been confirmed, and its source does not say so",
                               move.id);
  }
}

void Deadlines::watch_host(Machine& machine) {
  const auto in_use = [&](const Circuit& circuit) {
    return circuit.touches(machine.name()) && !circuit.severed();
  };
  if (std::ranges::any_of(world_.network.circuits(), in_use)) return;
  // A save that is resuming excuses frames, but no migration's guests.
  const auto resumes = [](const Vm& vm) { return vm.activity == Activity::kResuming; };
  const auto arrives = [&](const Vm& vm) { return vm.is<copy_state::Arriving>() && !resumes(vm); };
  if (Hypervisor& host = machine.agent().hypervisor();
      !host.select(resumes).empty() && host.select(arrives).empty())
    return;
  if (!world_.etcd.reliable_for(machine.name())) {
    if (count(machine, Standing::kInDoubt) > 0) {
      return world_.chronicle.reach("a destination in doubt had to wait for etcd");
    }
    if (std::ranges::any_of(world_.oracle.moves(), [&](const Move& move) {
          return move.source == &machine && source_in_doubt(move);
        })) {
      return;
    }
  }
  const std::string leftovers = find_leftovers(machine);
  const auto reviving = machine.agent().hypervisor().select(is_being_revived);
  if (leftovers.empty() && reviving.empty()) return;
  Duration wait{};
  for (const Move& move : world_.oracle.moves()) {
    if (may_await_peer(move, machine)) wait = std::max(wait, resume_within(move.options));
  }
  // Each has a clock of its own, since an operator may revive any number, one after another.
  for (const auto& vm : reviving) {
    if (has_lasted(fmt::format("{} revives {} after {}", machine.name(), vm->name(), wait.count()),
                   wait + kFreeWithin))
      world_.chronicle.violation("P5: {} is still reviving {}", machine.name(), vm->name());
  }
  if (!leftovers.empty() &&
      has_lasted(fmt::format("{} has leftovers after {}", machine.name(), wait.count()),
                 wait + kFreeWithin))
    world_.chronicle.violation("P5: {} still has {}", machine.name(), leftovers);
}

std::string Deadlines::find_leftovers(Machine& machine) {
  Hypervisor& hypervisor = machine.agent().hypervisor();
  const FrameStore& store = hypervisor.store();
  if (store.reserved() > 0) return fmt::format("{} frames reserved", store.reserved());
  for (const auto& [name, vm] : hypervisor.vms()) {
    const Standing standing = vm->metadata().standing;
    if (standing == Standing::kArriving ||
        (standing == Standing::kInDoubt && !must_be_kept(*vm, machine)))
      return "guest " + name;
  }
  // Its pins on a template that is held would show in no count.
  if (hypervisor.has_reclaimables()) return "an inbound migration";
  if (hypervisor.dismantling()) return "the frames of guests that are gone";
  if (store.used() > Recount::of(hypervisor).mapped) return "frames that nothing maps";
  if (real_frames(store.arena()) > store.used()) return "memory behind free frames";
  return "";
}

void Deadlines::watch_residents(Machine& machine) {
  for (const auto& [name, vm] : machine.agent().hypervisor().vms()) {
    if (vm->metadata().standing != Standing::kResident || !vm->waiting_for_memory() ||
        !vm->alive() || vm->execution().run_state() != Execution::RunState::kRunning) {
      continue;
    }
    world_.chronicle.reach("a resident waited for a frame");
    // Each has a clock of its own, which the other's coming and going does not reset.
    const bool starved =
        count(machine, Standing::kArriving) > 0 && has_lasted(name + " starves", kGiveWayWithin);
    std::set<Duration> holds;
    for (const auto& [other, each] : machine.agent().hypervisor().vms()) {
      if (each->metadata().standing == Standing::kInDoubt && !must_be_kept(*each, machine))
        holds.insert(hold_on_list(world_.oracle.move(each->metadata().migration.str())));
    }
    bool kept_waiting = false;
    for (const Duration hold : holds) {
      kept_waiting |= world_.etcd.reliable_for(machine.name()) &&
                      has_lasted(fmt::format("{} waits for a commit after {}", name, hold.count()),
                                 hold + kLeaveDoubtWithin);
    }
    if (starved || kept_waiting) {
      world_.chronicle.violation("P6: {} stalls for a drain into {}", name, machine.name());
    }
  }
}

void Deadlines::check_accounting(Machine& machine) {
  Hypervisor& hypervisor = machine.agent().hypervisor();
  const FrameStore& store = hypervisor.store();
  if (uint64_t{store.used()} + store.reserved() > machine.capacity() ||
      store.peak() > machine.capacity()) {
    world_.chronicle.violation("P6: {} has passed its cap", machine.name());
  }
  if (const Recount::Findings recount = Recount::of(hypervisor);
      recount.leaked + recount.wrong > 0) {
    world_.chronicle.violation("P2 or P5: a recount on {} finds {} frames leaked and {} wrong",
                               machine.name(), recount.leaked, recount.wrong);
  }
}

}  // namespace caravan::sim
