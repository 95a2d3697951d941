// What the protocol's effects do, as the agents would have it.

#include "explore/world.h"

#include <algorithm>

#include "explore/steps.h"
#include "migration/protocol/timing.h"

namespace caravan::explore {
namespace {

const Terms& terms_for(size_t guests, bool commit_each) {
  constexpr size_t kMostGuests = 3;
  static const std::vector<Terms> kAll = [] {
    std::vector<Terms> all;
    for (size_t i = 0; i < 2 * (kMostGuests + 1); ++i) {
      all.push_back({.source = "h1",
                     .destination = "h2",
                     .vms = std::vector<std::string>(i / 2, "vm"),
                     .commit_each = i % 2 == 1,
                     .resume_within = kDefaultResumeWithin});
    }
    return all;
  }();
  return kAll.at(2 * guests + (commit_each ? 1 : 0));
}

Event as_event(const PeerMessage& message) {
  return std::visit([](const auto& each) -> Event { return each; }, message);
}

// The members whose copies wait for that round's outcome, by their places in it.
Guests kept_for(uint32_t round, const Guests& members, const std::vector<Copy>& copies) {
  Guests kept;
  for (uint32_t place = 0; place < members.size(); ++place) {
    const Copy& copy = copies[raw(members[place])];
    if (copy.awaits_outcome() && copy.round.value_or(0) == round) kept.push_back(GuestIndex{place});
  }
  return kept;
}

uint16_t attempt_of(const std::vector<Copy>& copies) {
  uint16_t attempt = 0;
  for (const Copy& copy : copies) {
    if (copy.awaits_outcome()) attempt = std::max(attempt, copy.attempt);
  }
  return attempt;
}

}  // namespace

World::World(const Scope& scope)
    : terms_(&terms_for(scope.guests, scope.commit_each)),
      scope_(&scope),
      acknowledged_(scope.guests) {
  const uint32_t guests = scope.guests;
  const Guests all = terms_->all_guests();
  source_.copies.assign(guests, {Standing::kResident, true});
  source_.parties.push_back({SourceProtocol(*terms_), all});
  destination_.copies.assign(guests, {Standing::kArriving, false, Instant{}});
  destination_.parties.push_back({DestinationProtocol(*terms_), all});
  etcd_.rounds = {{all}};
  if (scope.disks) source_.files = destination_.files = std::vector<Copy>(guests);
  for (const Event& event : {Event(Offered{}), Event(Admitted{}), Event(Built{})}) {
    step(source_, 0, event);
    step(destination_, 0, event);
  }
  if (scope.start == Start::kAudited) lend_and_audit();
}

void World::lend_and_audit() {
  const Guests all = terms_->all_guests();
  step(source_, 0, Renew{now_, kShortestLease});
  for (const GuestIndex guest : all) {
    step(source_, 0, Due{guest, scope_->lendable});
    step(source_, 0, Paused{guest});
  }
  for (const Message& message : link_.forward) step(destination_, 0, message.event);
  for (const Message& message : link_.back) step(source_, 0, message.event);
  source_.local = destination_.local = {};
  link_ = {};
  for (const GuestIndex guest : all) {
    step(destination_, 0, Audited{guest});
    // Which guests share a round depends on when the source hears of each.
    if (terms_->commit_each) {
      send(&Link::bulk_back, {.event = Audited{guest}, .loan = 1});
    } else {
      step(source_, 0, Audited{guest});
    }
  }
}

void World::send(std::vector<Message> Link::*lane, Message message) {
  if (source_.linked && destination_.linked) (link_.*lane).push_back(std::move(message));
}

void World::carry_out(Host<SourceProtocol>& host, const Effect& effect, GuestIndex guest) {
  Copy& copy = host.copies[raw(guest)];
  Copy::Memory& memory = copy.memory;
  std::visit(
      Cases{
          [&](const Send& sent) {
            if (const auto* word = std::get_if<Word>(&sent.message))
              judge_word(Part::kSource, *word);
            send(&Link::forward, {as_event(sent.message)});
          },
          [&](Pause) { host.local.emplace_back(Paused{guest}); },
          [&](HandOver handover) {
            copy.standing = Standing::kLent;
            copy.running = false;
            memory.loan = handover.loan;
            memory.before_leave = true;
            send(&Link::forward, {HandedOver{guest, handover.loan, handover.on_loan},
                                  memory.differs ? std::optional(memory.version) : std::nullopt});
          },
          [&](ApplyCheckpoint) {
            memory.version = *arriving_;
            receive_reply(guest, memory.version);
            const uint64_t number = std::visit(
                [](const auto& loan) -> uint64_t {
                  if constexpr (requires { loan.checkpoint; })
                    return *std::optional<uint64_t>(loan.checkpoint);
                  return 0;
                },
                host.parties.front().protocol.loan(guest));
            send(&Link::forward, {Applied{guest, number}});
          },
          [&](Resend) { memory.differs |= arriving_.has_value(); },
          [&](NoteRound noted) {
            copy.round = noted.round;
            copy.attempt = noted.attempt;
            memory.before_leave = false;
          },
          [&](Resume) {
            if (copy.killed) return;
            memory.before_leave = false;
            copy = {Standing::kResident, true, kNever, std::nullopt, memory};
            execute_at_home(guest);
            std::erase_if(host.local,
                          [&](const Event& e) { return std::get<Paused>(e).guest == guest; });
          },
          [&](RunAhead) {
            if (copy.killed) return;
            copy.running = true;
            execute_at_home(guest);
            acknowledged_[raw(guest)] = ++memory.version;
          },
          [&](Quarantine) {
            if (copy.running) violation_ = "a guest that runs ahead is put in quarantine";
            if (copy.whole())
              copy = {Standing::kQuarantined, false, kNever, copy.round, {memory.version}};
          },
          [&](Reinstate) {
            if (copy.standing != Standing::kQuarantined) return;
            copy = {Standing::kResident, true, kNever, std::nullopt, memory};
            execute_at_home(guest);
          },
          [&](In<Retire, Destroy, Discard> auto) {
            judge_end_of_copy(Part::kSource, guest);
            copy = {.killed = copy.killed};
          },
          []<typename E>(const E&) requires(!In<E, Retire, Destroy, Discard>){},
      },
      effect);
}

void World::carry_out(Host<DestinationProtocol>& host, const Effect& effect, GuestIndex guest) {
  Copy& copy = host.copies[raw(guest)];
  Copy::Memory& memory = copy.memory;
  const auto report = [&](const Event& event) {
    std::erase_if(host.local, [&](const Event& earlier) {
      return earlier.index() == event.index() && *guest_in(earlier) == guest;
    });
    host.local.push_back(event);
  };
  const auto destroy = [&] {
    judge_end_of_copy(Part::kDestination, guest);
    copy.stopped = false;
    copy.standing = Standing::kNone;  // It may execute until it says that it has stopped.
    report(Paused{guest});
  };
  std::visit(Cases{
                 [&](const Send& sent) {
                   Message message{as_event(sent.message)};
                   if (const auto* returned = std::get_if<Returned>(&sent.message)) {
                     if (host.copies[raw(returned->guest)].memory.differs) message.version = 0;
                   }
                   if (const auto* word = std::get_if<Word>(&sent.message))
                     judge_word(Part::kDestination, *word);
                   // The exploration asks for leases itself, when one would make a difference.
                   if (!is<Renew>(sent.message)) send(&Link::back, std::move(message));
                 },
                 [&](Borrow borrow) {
                   memory = {.version = arriving_.value_or(memory.version), .loan = borrow.loan};
                   const Copy& lent = source_.copies[raw(guest)];
                   if (lent.standing == Standing::kLent && lent.memory.loan == borrow.loan &&
                       lent.memory.version != memory.version && !copy.killed)
                     violation_ = "P1: a guest is handed over with other memory than the source's";
                   copy.lease_end = {};  // The last loan's does not count for this one.
                   copy.running = !copy.killed;
                   report(Audited{guest});
                 },
                 [&](SetLease lease) { copy.lease_end = lease.until; },
                 [&](NoteReceipt receipt) {
                   if (memory.written_in == 0 || receipt.checkpoint < memory.written_in) return;
                   memory.written_in = 0;
                   memory.differs = false;
                 },
                 [&](TakeLastCheckpoint) { report(Checkpoint{.guest = guest, .last = true}); },
                 [&](RepeatCheckpoints) { report(Checkpoint{guest}); },
                 [&](Pause) { report(Paused{guest}); },
                 [&](RollBack) {
                   if (copy.running) violation_ = "a guest is rolled back while it executes";
                   if (copy.round && !etcd_.voids_leave_of(copy))
                     violation_ = "a guest is rolled back while its leave may stand";
                   leave_revoked_ |= std::exchange(copy.round, std::nullopt).has_value();
                   if (copy.whole()) copy.standing = Standing::kArriving;
                   copy.stopped = false;
                   memory.written_in = 0;
                   std::erase_if(host.local, [&](const Event& event) {
                     return is<Audited, Checkpoint, Paused>(event) && *guest_in(event) == guest;
                   });
                 },
                 [&](NoteRound noted) {
                   copy.round = noted.round;
                   copy.attempt = noted.attempt;
                   if (!copy.killed) copy.standing = Standing::kInDoubt;
                 },
                 [&](Resume) {
                   if (copy.killed) return;
                   if (copy.stopped && faults_ == 1)
                     violation_ = "P4: a stopped process is taken over, though the source is there";
                   send_last_replies(guest);
                   copy = {Standing::kResident, true, kNever, std::nullopt, {memory.version}};
                   acknowledged_[raw(guest)] = ++memory.version;  // Its clients no longer wait.
                 },
                 [&](Quarantine) {
                   if (copy.whole()) copy.standing = Standing::kQuarantined;
                   report(Paused{guest});
                 },
                 [&](Kill) {
                   judge_kill(guest);
                   copy = {.killed = true};
                   add_to(ended_for_silence_, {guest});
                   report(Died{guest});
                 },
                 [&](Discard) { destroy(); },
                 [&](Destroy) { destroy(); },
                 [](const auto&) {},
             },
             effect);
}

void World::take_checkpoint(GuestIndex guest, bool last) {
  Copy& copy = destination_.copies[raw(guest)];
  if (copy.killed || destination_.parties.empty() || destination_.parties.front().recovered_round)
    return;
  if (last) copy.running = false;
  const Checkpoint checkpoint{guest, copy.memory.loan, ++copy.memory.checkpoints, last};
  send(&Link::bulk_back, {checkpoint, copy.memory.version});
  step(destination_, 0, checkpoint);
}

// What a destination without a last word tells a source that dials again. The agent waits until the
// whole migration is settled, and so says no more than this.
Guests World::dead_by_etcd() const {
  Guests dead = without(terms_->all_guests(), etcd_.deleted);
  std::erase_if(dead, [&](GuestIndex guest) {
    const Copy& copy = copy_on(Part::kDestination, guest);
    const auto may_give_it = [&](const Keys& keys) {
      if (!contains(keys.guests, guest) || keys.outcome == Outcome::kAbort) return false;
      const std::optional<Word>& word = keys.words.at(raw(Part::kDestination));
      return !keys.arrivals ||
             (contains(keys.arrivals->guests, guest) && !(word && contains(word->refused, guest)));
    };
    return copy.whole() || copy.running || std::ranges::any_of(etcd_.rounds, may_give_it);
  });
  return dead;
}

void World::take_up(Host<SourceProtocol>& host, uint32_t round) {
  const Keys& keys = etcd_.rounds[round];
  const Guests kept = kept_for(round, keys.guests, host.copies);
  Guests ahead = kept;
  std::erase_if(
      ahead, [&](GuestIndex place) { return !host.copies[raw(keys.guests[raw(place)])].running; });
  host.parties.push_back(
      {recover_source(terms_for(keys.guests.size(), false), kept, ahead, attempt_of(host.copies),
                      keys.leave, now_, look_at(host.copies, keys.guests)),
       keys.guests, round});
}

void World::take_up(Host<DestinationProtocol>& host, uint32_t round) {
  const Guests& members = etcd_.rounds[round].guests;
  host.parties.push_back(
      {recover_destination(terms_for(members.size(), false), kept_for(round, members, host.copies),
                           attempt_of(host.copies)),
       members, round});
}

}  // namespace caravan::explore
