#include "sim/custody.h"

#include <algorithm>

#include "migration/protocol/timing.h"
#include "sim/world.h"

namespace caravan::sim {
namespace {

// An operator has had it moved again, so what an earlier move has left of it is out of date.
bool has_moved_on(const Life& life, const Move& move, const std::deque<Move>& moves) {
  return std::ranges::any_of(moves, [&](const Move& later) {
    return later.started > move.started && later.committed.contains(life.spec.name);
  });
}

}  // namespace

Custody::Custody(World& world) : world_(world) { world.network.taps.push_back(this); }

Holding* Custody::find(const Copy& copy) {
  const std::list<Holding*>& kept = kept_[copy.machine().name()];
  const auto found = std::ranges::find(kept, &copy, &Holding::copy);
  return found == kept.end() ? nullptr : *found;
}

void Custody::copy_launched(Copy& copy) {
  Life& life = world_.oracle.lives().at(copy.name());
  std::list<Holding*>& kept = kept_[copy.machine().name()];
  const auto same_memory =
      std::ranges::find(kept, copy.name(), [](const Holding* each) { return each->copy->name(); });
  if (same_memory != kept.end()) {
    (*same_memory)->copy = &copy;
    (*same_memory)->relaunched = (*same_memory)->launching = true;
  } else if (!copy.is(Standing::kGone)) {
    kept.push_back(&life.holdings.emplace_back(Holding{&copy, &copy.machine().agent().process()}));
  }
}

void Custody::launch_ended(const Copy& copy) {
  if (Holding* const holding = find(copy)) holding->launching = false;
}

void Custody::agent_adopts(const Copy& copy) {
  launch_ended(copy);
  if (Holding* const holding = find(copy)) holding->agent = &copy.machine().agent().process();
}

// A lent copy was not executing, so its memory is whole for as long as an agent holds it. Nor was
// one whose new process had yet to boot, or to be let go. A guest that an operator has paused stays
// stopped when its agent lets go, and dies with its process from then on, as any paused one does.
void Custody::copy_killed(const Copy& copy) {
  Holding* const holding = find(copy);
  if (holding == nullptr) return;
  const bool held =
      copy.control().gate.stopped() && (holding->launching || !copy.metadata().paused);
  const bool unused = holding->relaunched && (!copy.control().booted || held);
  if (!unused && (holding->standing != Standing::kLent || copy.metadata().runs_ahead))
    holding->until = world_.scheduler.now();
  if (holding->agent->dead) drop(*holding);
}

void Custody::agent_died(const Machine& machine) {
  look_at(machine);
  for (Holding* const holding : std::list(kept_[machine.name()])) {
    if (!holding->copy->alive()) drop(*holding);
  }
}

void Custody::copy_ended(const Copy& copy) {
  if (Holding* const holding = find(copy)) end(*holding);
}

void Custody::look_at(const Machine& machine) {
  std::list<Holding*>& kept = kept_[machine.name()];
  for (auto next = kept.begin(); next != kept.end();) {
    Holding& holding = **next++;
    if (holding.copy->metadata().standing != holding.standing) follow(holding);
  }
}

void Custody::follow(Holding& holding) {
  const Standing standing = holding.copy->metadata().standing;
  if (standing == Standing::kGone) return end(holding);
  const Standing before = std::exchange(holding.standing, standing);
  // A copy that is rolled back is whole no more, so that counts as its end.
  if (before == Standing::kInDoubt && standing == Standing::kArriving && !holding.until) {
    world_.chronicle.reach("a guest whose round was aborted was given back");
    check_end(holding);
    holding.whole_since.reset();
  }
  // A resident that was killed between two steps can still be handed over, and is whole again then.
  if (holding.until && standing == Standing::kLent && !holding.copy->metadata().runs_ahead)
    holding.until = holding.whole_since = std::nullopt;
  if (holding.until || standing == Standing::kCreating || standing == Standing::kArriving) return;
  if (!holding.whole_since) holding.whole_since = world_.scheduler.now();

  const Life& life = world_.oracle.lives().at(holding.copy->name());
  // It need not be the latest: a host that has stood still may only now be taking an old leave.
  const std::string migration = holding.copy->metadata().migration.str();
  if (standing != Standing::kResident && !migration.empty())
    holding.move = &world_.oracle.move(migration);
  if (holding.move == nullptr) return;
  Move::Member& member = holding.move->member(life.spec.name);
  member.leave_accepted |= standing == Standing::kInDoubt;
  if (standing != Standing::kResident) return;
  const Machine& host = holding.copy->machine();
  if (before == Standing::kInDoubt && member.refused && life.revived_on != host.name()) {
    world_.chronicle.violation("P3: {} takes {} over, though it said that it never would",
                               host.name(), life.spec.name);
  }
  const Move& move = *std::exchange(holding.move, nullptr);
  if (world_.etcd.restored()) {
    member.taken_over_by = &host;
    return;
  }
  if (member.fate <= Move::Fate::kAborted || life.revived_on == host.name()) return;
  if (move.runner(member) != &host) {
    return world_.chronicle.violation("P3: {} takes {} over, though the list does not give it that",
                                      host.name(), life.spec.name);
  }
  member.taken_over_by = &host;
  if (&host == move.destination) member.fate = Move::Fate::kArrived;
}

void Custody::end(Holding& holding) {
  if (holding.standing == Standing::kSaved)
    world_.oracle.lives().at(holding.copy->name()).saved_at = world_.scheduler.now();
  if (holding.whole_since && !holding.until) check_end(holding);
  drop(holding);
}

void Custody::drop(Holding& holding) {
  if (!holding.until) holding.until = world_.scheduler.now();
  kept_[holding.copy->machine().name()].remove(&holding);
}

void Custody::check_end(const Holding& holding) {
  const Life& life = world_.oracle.lives().at(holding.copy->name());
  if (!life.promised || holding.given_up) return;
  const Machine& host = holding.copy->machine();
  const auto object = [&](std::string_view why) {
    world_.chronicle.violation("P3: {} ends its copy of {}, {}", host.name(), life.spec.name, why);
  };
  if (holding.standing == Standing::kSaved) {
    if (!host.save_disk.keeps(life.spec.name)) object("before its save is durable");
    return;
  }
  if (holding.move == nullptr) return object("which lives there");
  const Move& move = *holding.move;
  if (holding.copy->metadata().quarantined) world_.chronicle.reach("a word ended a quarantine");
  const Move::Member& member = move.member(life.spec.name);
  if (member.fate == Move::Fate::kAborted && &host == move.destination) return;
  const Time now = world_.scheduler.now();
  if (&host == move.destination && member.taken_over_by != &host && member.held_at &&
      now - *member.held_at <= kLeaseWait) {
    if (now - holding.copy->ran_at >= 2s - kLeaseSlack) {
      silent_copy_ended_at_[&move] = now;
      return world_.chronicle.reach("a silent copy was ended on the source's word");
    }
    const auto silent = silent_copy_ended_at_.find(&move);
    if (!move.options.commit_each() && silent != silent_copy_ended_at_.end() &&
        silent->second == now)
      return;  // With the rest of its group.
  }
  if (world_.etcd.restored()) {
    if (member.taken_over_by == &move.other_end(host) ||
        member.vouched_for_by.contains(move.other_end(host).name()) ||
        has_moved_on(life, move, world_.oracle.moves()))
      return;
    return object("though the other host has never run it");
  }
  if (member.fate <= Move::Fate::kAborted) return object("though no commit has won");
  if (!member.vouched_for_by.contains(move.other_end(host).name()) &&
      !has_moved_on(life, move, world_.oracle.moves())) {
    object("without the other host's word that it has it alive");
  }
}

void Custody::abort_won(const Move& move, const Move::Member& member, const Etcd::Caller& caller) {
  const Life& life = *member.life;
  if (!life.promised) return;
  const bool gone_there = member.named_dead && !life.whole_on(*move.destination, caller.sent_at);
  if (caller.host == move.source->name() && member.leave_stands && !gone_there &&
      !life.whole_on(*move.source, caller.sent_at)) {
    world_.chronicle.violation("P3: {} proposed abort, though it had lost {}, which has leave",
                               caller.host, life.spec.name);
  }
  if (caller.host == move.destination->name() && member.leave_accepted &&
      life.whole_on(*move.destination, caller.sent_at)) {
    world_.chronicle.violation("P3: {} proposed abort, though it may have the only copy of {}",
                               caller.host, life.spec.name);
  }
}

void Custody::check_word(Move& move, const Word& word, Time sent_at) {
  const auto object = [&](const std::string& name, std::string_view claim, std::string_view why) {
    if (!move.member(name).life->promised) return;
    world_.chronicle.violation("P3: {} says that it {} {}, {}", word.speaker->name(), claim, name,
                               why);
  };
  for (const std::string& name : word.alive) {
    const Move::Member& member = move.member(name);
    if (!member.life->whole_on(*word.speaker, sent_at)) object(name, "has", "and does not");
    if (move.runner(member) != word.speaker && !world_.etcd.restored())
      object(name, "has", "before it is settled that it runs it");
  }
  for (const std::string& name : word.refused) {
    Move::Member& member = move.member(name);
    if (member.taken_over_by == word.speaker) object(name, "never took over", "but it did");
    if (word.speaker == move.destination) member.refused = true;
    world_.chronicle.reach("a destination refused a guest that was on the list");
  }
}

void Custody::hear(Move& move, const Word& word) {
  for (const std::string& name : word.alive)
    move.member(name).vouched_for_by.insert(word.speaker->name());
}

void Custody::read_words(Move& move, const Etcd::Caller& caller) {
  for (const Machine* const speaker : {move.source, move.destination}) {
    if (speaker->name() != caller.host) continue;
    for (const std::string& round : move.rounds()) {
      if (move.words_in_etcd.contains({round, caller.host})) continue;
      const std::optional<Word> word = word_in(world_.etcd, round, *speaker);
      if (!word) continue;
      move.words_in_etcd.emplace(round, caller.host);
      check_word(move, *word, caller.sent_at);
      hear(move, *word);
    }
  }
}

void Custody::sent(const Crossing& crossing) {
  for (const uint32_t guest : crossing.header.heartbeat().guests_held()) {
    Move& move = world_.oracle.move(crossing.migration);
    Move::Member& member = move.members.at(guest);
    const Time now = world_.scheduler.now();
    if (member.life->whole_on(*move.source, now))
      member.held_in[crossing.header.SerializeAsString()] = now;
  }
  if (crossing.header.has_heartbeat()) return;
  Move& move = world_.oracle.move(crossing.migration);
  if (const std::optional<Word> word = word_in(crossing, move))
    check_word(move, *word, world_.scheduler.now());
}

void Custody::delivered(const Crossing& crossing) {
  for (const uint32_t guest : crossing.header.heartbeat().guests_held()) {
    Move::Member& member = world_.oracle.move(crossing.migration).members.at(guest);
    if (const auto said = member.held_in.extract(crossing.header.SerializeAsString()))
      member.held_at = said.mapped();
  }
  if (crossing.header.has_heartbeat()) return;
  Move& move = world_.oracle.move(crossing.migration);
  if (const std::optional<Word> word = word_in(crossing, move)) {
    hear(move, *word);
    const Agent& hearer = move.other_end(*word->speaker).agent();
    for (const std::string& name : word->alive) move.member(name).word_heard_by.insert(&hearer);
  }
  for (const uint32_t guest : crossing.header.failing().dead())
    move.members.at(guest).named_dead |= !crossing.forward;
  for (Move::Member& member : move.members) {
    if (voids_leave(crossing, member)) member.leave_stands = false;
  }
}

}  // namespace caravan::sim
