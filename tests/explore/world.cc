// What the protocol's effects and requests do, as the agent and etcd would have it.

#include "explore/world.h"

#include <algorithm>
#include <map>

#include "explore/steps.h"
#include "migration/protocol/timing.h"

namespace caravan::explore {
namespace {

using Standing = Copy::Standing;

const Terms& terms_for(size_t guests, bool commit_each) {
  static std::map<std::pair<size_t, bool>, Terms> all;
  const Terms fresh{.source = "h1",
                    .destination = "h2",
                    .vms = std::vector<std::string>(guests, "vm"),
                    .commit_each = commit_each,
                    .resume_within = kDefaultResumeWithin};
  return all.try_emplace({guests, commit_each}, fresh).first->second;
}

Event as_event(const PeerMessage& message) {
  return std::visit([](const auto& each) -> Event { return each; }, message);
}

// The guests that have this standing, by the round that is noted beside them.
std::map<uint32_t, Guests> by_round(const std::vector<Copy>& copies, Standing standing) {
  std::map<uint32_t, Guests> rounds;
  for (uint32_t guest = 0; guest < copies.size(); ++guest) {
    if (copies[guest].standing == standing)
      rounds[copies[guest].round.value_or(0)].push_back(GuestIndex{guest});
  }
  return rounds;
}

}  // namespace

World::World(const Scope& scope)
    : terms_(&terms_for(scope.guests, scope.commit_each)),
      start_(scope.start),
      writes_left_(scope.writes),
      acknowledged_(scope.guests) {
  const uint32_t guests = scope.guests;
  const Guests all = terms_->all_guests();
  source_.copies.assign(guests, {Standing::kResident, true});
  source_.parties.push_back({SourceProtocol(*terms_), all});
  destination_.copies.assign(guests, {Standing::kArriving, false, Instant{}});
  destination_.parties.push_back({DestinationProtocol(*terms_), all});
  etcd_.rounds.resize(1);
  for (const Event& event : {Event(Offered{}), Event(Admitted{}), Event(Built{})}) {
    step(source_, 0, event);
    step(destination_, 0, event);
  }
  if (scope.start == Start::kReady) return;
  step(source_, 0, Renew{now_, kShortestLease});
  for (const GuestIndex guest : all) {
    step(source_, 0, Due{guest});
    step(source_, 0, Paused{guest});
  }
  for (const Message& message : link_.forward) step(destination_, 0, message.event);
  for (const Message& message : link_.back) step(source_, 0, message.event);
  for (const GuestIndex guest : all) {
    step(destination_, 0, Audited{guest});
    // Under `--commit each` the order of the audits and the rounds matters.
    if (!scope.commit_each) step(source_, 0, Audited{guest});
  }
  source_.local = destination_.local = {};
  link_ = {};
  for (const GuestIndex guest : scope.commit_each ? all : Guests{})
    send(&Link::bulk_back, {.event = Audited{guest}, .loan = 1});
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
            Message message{as_event(sent.message)};
            if (is<Abort>(sent.message)) message.vouches_for = truly_has(Part::kSource);
            send(&Link::forward, std::move(message));
          },
          [&](Quarantine) { copy.standing = Standing::kQuarantined; },
          [&](Pause) { host.local.emplace_back(Paused{guest}); },
          [&](HandOver handover) {
            copy.standing = Standing::kLent;
            copy.running = false;
            memory.loan = handover.loan;
            send(&Link::forward, {HandedOver{guest, handover.loan, handover.on_loan},
                                  memory.differs ? std::optional(memory.version) : std::nullopt});
          },
          [&](ApplyCheckpoint) {
            memory.version = *arriving_;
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
          [&](NoteRound noted) { copy.round = noted.round; },
          [&](Resume) {
            copy = {Standing::kResident, true, kNever, std::nullopt, memory};
            std::erase_if(host.local,
                          [&](const Event& e) { return std::get<Paused>(e).guest == guest; });
          },
          [&](Retire) {
            if (copy.standing == Standing::kQuarantined) return;
            judge_ending(Part::kSource, guest);
            copy = {};
          },
          [&](Destroy) { violation_ = "the source ends a guest that nobody deleted"; },
          [](const auto&) {},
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
  std::visit(Cases{
                 [&](const Send& sent) {
                   Message message{as_event(sent.message)};
                   if (const auto* returned = std::get_if<Returned>(&sent.message)) {
                     if (host.copies[raw(returned->guest)].memory.differs) message.version = 0;
                   }
                   if (is<Confirmed>(sent.message))
                     message.vouches_for = truly_has(Part::kDestination);
                   // The exploration asks for leases itself, when one would make a difference.
                   if (!is<Renew>(sent.message)) send(&Link::back, std::move(message));
                 },
                 [&](Borrow borrow) {
                   memory = {.version = arriving_.value_or(memory.version), .loan = borrow.loan};
                   const Copy& lent = source_.copies[raw(guest)];
                   if (lent.standing == Standing::kLent && lent.memory.loan == borrow.loan &&
                       lent.memory.version != memory.version && !copy.killed)
                     violation_ = "P1: a guest is handed over with other memory than the source's";
                   copy.running = !copy.killed;
                   report(Audited{guest});
                 },
                 [&](SetLease lease) { copy.lease_end = lease.until; },
                 [&](ReleaseOutput output) {
                   if (memory.reply_awaits == 0 || output.checkpoint < memory.reply_awaits) return;
                   acknowledged_[raw(guest)] = memory.version;
                   memory.reply_awaits = 0;
                   memory.differs = false;
                 },
                 [&](TakeLastCheckpoint) { report(Checkpoint{.guest = guest, .last = true}); },
                 [&](RepeatCheckpoints) { report(Checkpoint{guest}); },
                 [&](Pause) { report(Paused{guest}); },
                 [&](RollBack) {
                   if (copy.running) violation_ = "a guest is rolled back while it executes";
                   memory.reply_awaits = 0;
                   std::erase_if(host.local, [&](const Event& event) {
                     return is<Audited, Checkpoint, Paused>(event) && *guest_in(event) == guest;
                   });
                 },
                 [&](NoteRound noted) {
                   copy.round = noted.round;
                   if (!copy.killed) copy.standing = Standing::kInDoubt;
                 },
                 [&](Ping) { report(copy.killed ? Event(Died{guest}) : Answered{guest}); },
                 [&](Resume) {
                   if (copy.killed) return;
                   copy = {Standing::kResident, true, kNever, std::nullopt, {memory.version}};
                   acknowledged_[raw(guest)] = memory.version;
                 },
                 [&](Destroy) {
                   judge_ending(Part::kDestination, guest);
                   copy.standing = Standing::kNone;  // It may execute until it has stopped.
                   report(Paused{guest});
                 },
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

Guests World::lost_at_home() const {
  Guests lost = terms_->all_guests();
  std::erase_if(lost, [&](GuestIndex guest) { return !source_.copies[raw(guest)].killed; });
  return lost;
}

Guests World::lost_from_round(uint32_t round) const {
  Guests lost = lost_at_home();
  std::erase_if(lost, [&](GuestIndex guest) { return source_.copies[raw(guest)].round != round; });
  return lost;
}

void World::restart_source() {
  source_.life = Host<SourceProtocol>::Life::kUp;
  for (const auto& [round, members] : by_round(source_.copies, Standing::kLent)) {
    const Terms& terms = terms_for(members.size(), false);
    const auto has_leave = [](const Copy& copy) { return copy.killed || copy.round; };
    const bool concede = !lost_from_round(round).empty() &&
                         (terms_->commit_each || std::ranges::all_of(source_.copies, has_leave));
    source_.parties.push_back(
        {recover_source(terms, terms.all_guests(), concede, now_), members, round});
  }
}

void World::restart_destination() {
  destination_.life = Host<DestinationProtocol>::Life::kUp;
  for (Copy& copy : destination_.copies) {
    if (copy.standing == Standing::kArriving || copy.standing == Standing::kNone)
      copy = {.killed = copy.killed};
  }
  for (const auto& [round, members] : by_round(destination_.copies, Standing::kInDoubt)) {
    destination_.parties.push_back(
        {recover_destination(terms_for(members.size(), false)), members, round});
  }
  // Writes of the last incarnation fail from here on, and its `commit` is taken for an `abort`.
  std::erase_if(etcd_.orphans, [](const Call& call) { return is<Confirm>(call.request); });
  for (Call& call : etcd_.orphans) {
    auto* const decide = std::get_if<Decide>(&call.request);
    if (decide == nullptr || !call.by_destination) continue;
    decide->proposal = Outcome::kAbort;
  }
}

// A party numbers its members from 0, and etcd knows them by their place in the whole group.
Event World::serve(const Call& call, const Guests& members) {
  if (call.round >= etcd_.rounds.size()) etcd_.rounds.resize(call.round + 1);
  Keys& keys = etcd_.rounds[call.round];
  const auto listed = [&] {
    Guests guests;
    for (uint32_t i = 0; i < members.size(); ++i) {
      if (std::ranges::count(*keys.arrivals, members[i]) > 0) guests.push_back(GuestIndex{i});
    }
    return guests;
  };
  // Those that are listed, and that the destination has not answered for.
  const auto at_risk = [&] {
    Guests guests = listed();
    std::erase_if(guests, [&](GuestIndex guest) {
      const GuestIndex member = members[raw(guest)];
      return source_.copies[raw(member)].memory.vouched_for =
                 keys.answered_for && std::ranges::count(*keys.answered_for, member) > 0;
    });
    return guests;
  };
  return std::visit(
      Cases{
          [](Probe) -> Event { return Reachable{}; },
          [](CheckPeer) -> Event { return Tick{}; },  // Nothing may be known of the peer.
          [](const Record& record) -> Event { return Recorded{record.round.number}; },
          [&](const Abandon& abandon) -> Event {
            if (keys.outcome == Outcome::kCommit) violation_ = "an abandoned round has committed";
            keys.outcome = Outcome::kAbort;
            return Decided{abandon.round.number, Outcome::kAbort};
          },
          [&](const Decide& decide) -> Event {
            keys.outcome = keys.outcome.value_or(decide.proposal);
            return Decided{decide.round.number, *keys.outcome};
          },
          [&](const Confirm& confirm) -> Event {
            if (!keys.arrivals) {
              keys.arrivals.emplace();
              for (const GuestIndex guest : confirm.alive)
                keys.arrivals->push_back(members[raw(guest)]);
            }
            return Arrived{confirm.round.number, listed()};
          },
          [&](const ReadArrivals& read) -> Event {
            return keys.arrivals && at_risk().empty() ? Event(Arrived{read.round.number, listed()})
                                                      : Reachable{};
          },
          [&](const TakeBack& take_back) -> Event {
            if (keys.outcome != Outcome::kCommit) violation_ = "a take-back without a commit";
            keys.arrivals = keys.arrivals.value_or(lost_from_round(call.round));  // They are ceded.
            keys.taken_back = true;
            TakenBack back{take_back.round.number, listed(), {}, at_risk()};
            for (const GuestIndex guest : take_back.round.guests) back.epochs[guest] = Epoch{3};
            return back;
          },
      },
      call.request);
}

}  // namespace caravan::explore
