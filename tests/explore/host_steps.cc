// What may happen on a host, or on the link.

#include <algorithm>

#include "explore/explorer.h"

namespace caravan::explore {

// To whichever parties have the guest.
template <typename P>
void World::Explorer::tell(World& world, Host<P>& host, const Event& event) {
  for (size_t party = 0; party < host.parties.size(); ++party) {
    if (contains(host.parties[party].members, *guest_in(event))) world.step(host, party, event);
  }
}

template <typename P>
void World::Explorer::agents(Host<P> World::*side) {
  const Host<P>& host = world_.*side;
  for (size_t party = 0; party < host.parties.size(); ++party) {
    if (!host.parties[party].protocol.finished())
      may("a tick", [=](World& next) { next.step(next.*side, party, Tick{}); });
  }
  if (host.linked) link_ends(side);
  if (!host.parties.empty() && !host.parties.front().protocol.finished())
    may_fail("it gives up", [=](World& next) { next.step(next.*side, 0, GiveUp{}); });
  deaths(side);
}

template <typename P>
void World::Explorer::link_ends(Host<P> World::*side) {
  const auto lose = [=](World& next) { lose_link(next, next.*side); };
  const bool sound =
      world_.source_.linked && world_.destination_.linked &&
      (!world_.source_.parties.front().protocol.finished() || world_.awaits_last_replies());
  sound ? may_fail("the link breaks", lose) : may("the link is closed", lose);
  // How lately the source was heard matters only to a list that is held back.
  const auto has_failed = [](const Copy& copy) { return copy.killed || copy.stopped; };
  if (Host<P>::kPart != Part::kDestination || !sound ||
      !is<destination_commit::Listing>(
          world_.destination_.parties.front().protocol.state().commit) ||
      std::ranges::none_of(world_.destination_.copies, has_failed))
    return;
  may_fail("the link is reset", [](World& next) {
    next.destination_.linked = false;
    next.step(next.destination_, 0, LinkLost{.heard_at = next.now_});
  });
}

template <typename P>
void World::Explorer::deaths(Host<P> World::*side) {
  constexpr bool kSource = Host<P>::kPart == Part::kSource;
  const Host<P>& host = world_.*side;
  const auto restart = [=](World& next) { Explorer::restart(next, next.*side); };
  if (host.life == Life::kDead) return may_happen("the host is back, with nothing", restart);
  if (host.life == Life::kAgentDown) {
    may("the agent restarts", restart);
    const auto before_leave = [](const Copy& copy) { return copy.memory.before_leave; };
    if (std::ranges::any_of(host.copies, before_leave)) {
      may_happen("an agent without etcd resumes the guests that had no leave", [=](World& next) {
        next.now_ += kLeaseWait;
        for (Copy& copy : (next.*side).copies) {
          if (std::exchange(copy.memory.before_leave, false))
            copy = {Standing::kResident, true, kNever, std::nullopt, copy.memory};
        }
        if (next.write_ && next.copy_on(Part::kSource, next.write_->guest).running)
          next.execute_at_home(next.write_->guest);
      });
    }
  } else {
    may_fail(kSource ? "the source's agent dies" : "the destination's agent dies",
             [=](World& next) { next.crash_agent(next.*side); });
  }
  may_fail(kSource ? "the source dies" : "the destination dies", [&](World& next) {
    if (!kSource) next.died_between_list_and_word_ = between_list_and_word();
    next.crash_agent(next.*side);
    (next.*side).life = Life::kDead;
    std::ranges::fill((next.*side).copies, Copy{.killed = true});
  });
}

bool World::Explorer::between_list_and_word() const {
  const auto listing = [](const auto& party) {
    return party.call && is<List>(party.call->request);
  };
  const auto unanswered = [](const Keys& keys) {
    return keys.arrivals && !keys.words.at(raw(Part::kDestination));
  };
  return std::ranges::any_of(world_.destination_.parties, listing) ||
         std::ranges::any_of(world_.etcd_.rounds, unanswered);
}

// A source takes up at once each record that is open, or that it has copies for.
template <typename P>
void World::Explorer::restart(World& world, Host<P>& host) {
  host.life = Life::kUp;
  world.etcd_.new_incarnation(host.kPart);
  for (Copy& copy : host.copies) {
    copy.memory.before_leave = false;
    if (copy.standing == Standing::kArriving) copy.killed = true;
    if (copy.killed || !copy.whole()) copy = {.killed = copy.killed};
  }
  for (uint32_t round = 0; host.kPart == Part::kSource && round < world.etcd_.rounds.size();
       ++round) {
    const Keys& keys = world.etcd_.rounds[round];
    if (!keys.guests.empty() && (!keys.closed || has_copies_for(host.copies, round)))
      world.take_up(host, round);
  }
}

void World::Explorer::source() {
  const Host<SourceProtocol>& host = world_.source_;
  agents(&World::source_);
  for (size_t i = 0; i < host.local.size(); ++i)
    may("a guest pauses",
        [=](World& next) { tell(next, next.source_, pop(next.source_.local, i)); });
  for (const GuestIndex guest : world_.terms_->all_guests()) guest_on_source(guest);
  if (!host.linked) return;
  source_policy(host.parties.front().protocol);
  for (std::vector<Message> Link::*lane : {&Link::back, &Link::bulk_back}) {
    if (!(world_.link_.*lane).empty()) source_receives(lane);
  }
}

// A lent guest's memory outlives its process for as long as the agent lives, unless it is mortal.
void World::Explorer::guest_on_source(GuestIndex guest) {
  const Copy& copy = world_.copy_on(Part::kSource, guest);
  const auto kill = [=](World& next) { next.source_.copies[raw(guest)] = {.killed = true}; };
  if (copy.standing == Standing::kLent) {
    client(guest);
    may_fail("a lent guest's process dies with the source's agent", [=](World& next) {
      next.crash_agent(next.source_);
      kill(next);
    });
    if (world_.scope_->mortal) may_fail("a guest dies on the source after its handover", kill);
  } else if (copy.whole() && world_.settled_owner(guest)) {
    may_fail("a guest dies on the source", kill);
  }
}

void World::Explorer::source_policy(const SourceProtocol& protocol) {
  const auto tell_source = [](Event event) {
    return [=](World& next) { next.step(next.source_, 0, event); };
  };
  const Readiness readiness = readiness_for_handover(protocol, world_.now_);
  bool ready = readiness != Readiness::kNone;
  for (const GuestIndex guest : world_.terms_->all_guests()) {
    if (is<source_loan::Lent>(protocol.loan(guest)))
      may_fail("a guest is wanted back", tell_source(Wanted{guest}));
    // As Source::mourn_those_at_home does, which comes before any handover.
    if (world_.scope_->mortal && world_.copy_on(Part::kSource, guest).killed &&
        is<source_loan::Home, source_loan::Reconciling>(protocol.loan(guest))) {
      if (!protocol.state().facts.trouble)
        may("the source misses a guest", tell_source(Died{guest}));
      continue;
    }
    // They are alike, so the first that is at home goes first.
    if (!is<source_loan::Home>(protocol.loan(guest)) || !std::exchange(ready, false)) continue;
    if (world_.scope_->start == Start::kAudited)
      return may("the policy gives up", tell_source(GiveUp{}));
    may("a guest is due", tell_source(Due{guest, world_.scope_->lendable}));
    if (world_.scope_->lendable && readiness > Readiness::kOnlyForLoans)
      may_fail("a guest is due, without a loan", tell_source(Due{guest, false}));
  }
  may_fail("the audit stalls", tell_source(Stalled{}));
}

void World::Explorer::source_receives(std::vector<Message> Link::*lane) {
  const Message& message = (world_.link_.*lane).front();
  may("the source receives", [&](World& next) {
    pop(next.link_.*lane);
    if (const auto* audited = std::get_if<Audited>(&message.event)) {
      const auto* lent = std::get_if<source_loan::Lent>(
          &next.source_.parties.front().protocol.loan(audited->guest));
      if (lent == nullptr || lent->loan != message.loan) return;
    }
    receive(next, next.source_, message);
  });
  const auto* const checkpoint = std::get_if<Checkpoint>(&message.event);
  if (checkpoint == nullptr || checkpointing(world_.source_.parties.front().protocol.loan(
                                   checkpoint->guest)) != checkpoint->loan)
    return;
  may_fail("a checkpoint finds no frames", [&](World& next) {
    pop(next.link_.*lane);
    next.step(next.source_, 0, Rejected{checkpoint->guest});
  });
}

// The destination may not have noticed that the last link is lost.
void World::Explorer::reconnect() {
  const auto& sources = world_.source_.parties;
  if (world_.source_.linked || sources.empty() || !sources.front().protocol.suspended() ||
      world_.destination_.life != Life::kUp)
    return;
  may(world_.still_ == Part::kSource ? Part::kSource : Part::kDestination, "the source dials again",
      [&](World& next) {
        if (next.destination_.linked) {
          next.destination_.linked = false;
          next.step(next.destination_, 0, LinkLost{});
        }
        const auto& parties = next.destination_.parties;
        if (parties.empty() || !parties.front().protocol.suspended()) {
          std::optional<Abort> last_word;
          if (!parties.empty() && !parties.front().recovered_round)
            last_word = last_word_of(parties.front().protocol);
          return next.step(next.source_, 0,
                           last_word ? Event(*last_word) : Failing{.dead = next.dead_by_etcd()});
        }
        next.link_ = {.back = {{Reconnected{}}}};
        next.source_.linked = next.destination_.linked = true;
        next.step(next.destination_, 0, Reconnected{});
        next.step(next.destination_, 0, Proven{});
      });
}

// A dial may have been under way whatever the source has heard since. An agent that does not have
// the migration knows nothing of its commit, whatever it says.
void World::Explorer::strangers() {
  const auto& sources = world_.source_.parties;
  if (world_.source_.linked || sources.empty() || sources.front().recovered_round ||
      sources.front().protocol.finished())
    return;
  const auto& destinations = world_.destination_.parties;
  if (world_.destination_.life != Life::kUp ||
      (!destinations.empty() && !destinations.front().protocol.finished() &&
       !destinations.front().recovered_round))
    return;
  for (const Event& answer : {Event(Abort{}), Event(Declined{0}), Event(Declined{1})}) {
    may_happen("a stranger answers a dial",
               [&](World& next) { next.step(next.source_, 0, answer); });
  }
}

void World::Explorer::destination() {
  const Host<DestinationProtocol>& host = world_.destination_;
  agents(&World::destination_);
  for (size_t i = 0; i < host.local.size(); ++i) {
    may("a guest on the destination reports",
        [=](World& next) { report(next, pop(next.destination_.local, i)); });
  }
  for (const GuestIndex guest : world_.terms_->all_guests()) guest_on_destination(guest);
  if (!world_.link_.forward.empty()) may("the destination receives", destination_receives);
  if (needs_lease()) may("the destination asks for a lease", asks_for_lease);
}

void World::Explorer::destination_receives(World& world) {
  receive(world, world.destination_, pop(world.link_.forward));
}

bool World::Explorer::needs_lease() const {
  if (!world_.destination_.linked) return false;
  const DestinationProtocol& protocol = world_.destination_.parties.front().protocol;
  const auto of_lease = [](const Message& message) { return is<Renew, Grant>(message.event); };
  return is<destination_copy::Receiving>(protocol.state().copy) && world_.source_.linked &&
         is<source_copy::Copying>(world_.source_.parties.front().protocol.state().copy) &&
         protocol.state().facts.lease_end < world_.now_ + kShortestLease &&
         std::ranges::none_of(world_.link_.back, of_lease) &&
         std::ranges::none_of(world_.link_.forward, of_lease);
}

void World::Explorer::asks_for_lease(World& world) {
  world.send(&Link::back, {Renew{world.now_, kShortestLease}});
}

void World::Explorer::report(World& world, const Event& event) {
  const GuestIndex guest = *guest_in(event);
  Copy& copy = world.destination_.copies[raw(guest)];
  if (const auto* due = std::get_if<Checkpoint>(&event))
    return world.take_checkpoint(guest, due->last);
  if (is<Audited>(event)) {
    if (!is<destination_loan::Borrowed>(world.destination_.parties.front().protocol.loan(guest)))
      return;
    world.send(&Link::bulk_back, {.event = event, .loan = copy.memory.loan});
  }
  if (is<Paused>(event)) copy.running = false;
  if (copy.standing == Standing::kNone && !copy.running) copy = {.killed = copy.killed};
  tell(world, world.destination_, event);
}

// A process matters as it is called, so that is when it stops. Heartbeats then say so to the
// source, and bring back its word that it has the guest. They take a while to, and so need not have
// yet.
void World::Explorer::stopping(GuestIndex guest) {
  const Party<DestinationProtocol>& party = world_.destination_.parties.front();
  const Guests& silent = party.protocol.state().facts.signs.silent;
  if (!world_.copy_on(Part::kDestination, guest).stopped) {
    if (!party.call || !party.call->answer) return;
    // The scopes that begin at the audit have the first call too, and far fewer timers.
    const auto* const decided = std::get_if<Decided>(&*party.call->answer);
    const bool won = decided != nullptr && decided->outcome == Outcome::kCommit;
    if (!is<Listed>(*party.call->answer) && !(won && world_.scope_->start == Start::kAudited))
      return;
    may_fail("a guest's process stops on the destination", [=](World& next) {
      next.destination_.copies[raw(guest)].stopped = true;
      next.step(next.destination_, 0,
                *std::exchange(next.destination_.parties.front().call, {})->answer);
    });
  } else if (!contains(silent, guest)) {
    may("a guest is found silent", [&](World& next) {
      next.step(next.destination_, 0, Silent{with(silent, {guest})});
      if (next.destination_.linked) next.step(next.destination_, 0, Overdue{guest});
    });
  } else if (world_.source_.linked) {
    may_happen("the source hears of a silent guest, and answers", [&](World& next) {
      next.step(next.source_, 0, Silent{silent});
      const Party<SourceProtocol>& source = next.source_.parties.front();
      const Guests held =
          guests_held(source.protocol, look_at(next.source_.copies, source.members));
      next.step(next.source_, 0, Silent{});
      if (!contains(held, guest)) return;
      next.step(next.destination_, 0, Held{held, kNever, guest, kStuckLimit});
      if (next.copy_on(Part::kDestination, guest).whole()) return;
      // From here on it is like any that has died.
      next.step(next.destination_, 0, Answered{{guest}});
      next.step(next.destination_, 0, Silent{without(silent, {guest})});
    });
  }
}

void World::Explorer::guest_on_destination(GuestIndex guest) {
  const Copy& copy = world_.destination_.copies[raw(guest)];
  if (!copy.whole()) return;
  const auto kill = [&](World& next) {
    next.destination_.copies[raw(guest)] = {.killed = true};
    next.guest_died_before_takeover_ = copy.standing != Standing::kResident;
    if (next.destination_.life == Life::kUp && copy.standing != Standing::kResident)
      next.destination_.local.emplace_back(Died{guest});
  };
  may_fail("a guest dies on the destination", kill);
  if (copy.standing == Standing::kInDoubt && world_.destination_.linked) stopping(guest);
  // A word may wait for the link, and the agent strikes the dead from it as it leaves.
  const auto is_word = [](const Message& message) { return is<Word>(message.event); };
  if (copy.standing == Standing::kResident && world_.destination_.linked &&
      std::ranges::any_of(world_.link_.back, is_word)) {
    may_fail("a guest dies on the destination, just before its word leaves", [&](World& next) {
      kill(next);
      next.died_between_list_and_word_ = true;
      std::erase(std::get<Word>(std::ranges::find_if(next.link_.back, is_word)->event).alive,
                 guest);
    });
  }
}

}  // namespace caravan::explore
