// What the protocol's effects and requests do, as the agent and etcd would have it.

#include "explore/world.h"

#include <algorithm>
#include <map>

#include "explore/steps.h"

namespace caravan::explore {
namespace {

using Standing = Copy::Standing;

const Terms& terms_for(size_t guests, bool commit_each) {
  static std::map<std::pair<size_t, bool>, Terms> all;
  const Terms fresh{"h1", "h2", std::vector<std::string>(guests, "vm"), commit_each};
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
      rounds[copies[guest].round].push_back(GuestIndex{guest});
  }
  return rounds;
}

}  // namespace

World::World(uint32_t guests, bool commit_each, Budget budget)
    : terms_(&terms_for(guests, commit_each)), budget_(budget), acknowledged_(guests) {
  const Guests all = terms_->all_guests();
  source_.copies.assign(guests, {Standing::kResident, true});
  source_.parties.push_back({SourceProtocol(*terms_), all});
  destination_.copies.assign(guests, {Standing::kArriving, false, Instant{}});
  destination_.parties.push_back({DestinationProtocol(*terms_), all});
  etcd_.rounds.resize(guests + 1);
  for (const Event& event : {Event(Offered{}), Event(Admitted{}), Event(Built{})}) {
    step(source_, 0, event);
    step(destination_, 0, event);
  }
}

void World::carry_out(Host<SourceProtocol>& host, const Effect& effect, GuestIndex guest) {
  Copy& copy = host.copies[raw(guest)];
  const auto send = [&](Event event) {
    if (host.linked && destination_.linked) link_.forward.push_back(std::move(event));
  };
  std::visit(Cases{
                 [&](const Send& sent) { send(as_event(sent.message)); },
                 [&](Pause) { host.local.emplace_back(Paused{guest}); },
                 [&](HandOver) {
                   copy.standing = Standing::kLent;
                   copy.running = false;
                   send(HandedOver{
                       guest, is<source_loan::Lent>(host.parties.front().protocol.loan(guest))});
                 },
                 [&](ApplyCheckpoint) {
                   send(Applied{guest, ++copy.version});
                 },
                 [&](NoteRound noted) { copy.round = noted.round; },
                 [&](Resume) {
                   copy = {Standing::kResident, true, kNever, 0, copy.version};
                 },
                 [&](Retire) {
                   if (!arrived(guest)) violation_ = "the source frees a copy unconfirmed";
                   copy = {};
                 },
                 [&](Destroy) { violation_ = "the source ends a guest that nobody deleted"; },
                 [](const auto&) {},
             },
             effect);
}

void World::carry_out(Host<DestinationProtocol>& host, const Effect& effect, GuestIndex guest) {
  Copy& copy = host.copies[raw(guest)];
  std::visit(
      Cases{
          [&](const Send& sent) {
            if (is<Renew>(sent.message) && budget_.renewals == 0) return;
            if (is<Renew>(sent.message)) --budget_.renewals;
            if (host.linked && source_.linked) link_.back.push_back(as_event(sent.message));
          },
          [&](Borrow) {
            copy.running = !copy.killed;
            host.local.emplace_back(Audited{guest});
          },
          [&](SetLease lease) { copy.lease_end = lease.until; },
          [&](ReleaseOutput output) { acknowledged_[raw(guest)] = output.checkpoint; },
          [&](NoteRound noted) {
            copy.round = noted.round;
            if (!copy.killed) copy.standing = Standing::kInDoubt;
          },
          [&](Ping) { host.local.push_back(copy.killed ? Event(Died{guest}) : Answered{guest}); },
          [&](Resume) {
            if (copy.killed) return;
            copy = {Standing::kResident, true, kNever, 0, copy.version};
            acknowledged_[raw(guest)] = copy.version;
          },
          [&](Destroy) {
            const Keys& keys = etcd_.rounds[copy.round];
            const bool may_win = !keys.outcome || (*keys.outcome == Outcome::kCommit &&
                                                   (!keys.arrivals || arrived(guest)));
            if (copy.standing == Standing::kInDoubt && may_win)
              violation_ = "the destination gives up a copy that may be the only one";
            copy.standing = Standing::kNone;  // It may execute until it says that it has stopped.
            host.local.emplace_back(Paused{guest});
          },
          [](const auto&) {},
      },
      effect);
}

void World::restart_source() {
  source_.life = Host<SourceProtocol>::Life::kUp;
  for (const auto& [round, members] : by_round(source_.copies, Standing::kLent)) {
    const Terms& terms = terms_for(members.size(), false);
    source_.parties.push_back({recover_source(terms, terms.all_guests(), now_), members, round});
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
    if (auto* const decide = std::get_if<Decide>(&call.request)) decide->proposal = Outcome::kAbort;
  }
}

// A party numbers its members from 0, and etcd knows them by their place in the whole group.
Event World::serve(const Call& call, const Guests& members) {
  Keys& keys = etcd_.rounds[call.round];
  const auto listed = [&] {
    Guests guests;
    for (uint32_t i = 0; i < members.size(); ++i) {
      if (std::ranges::count(*keys.arrivals, members[i]) > 0) guests.push_back(GuestIndex{i});
    }
    return guests;
  };
  return std::visit(Cases{
                        [](Probe) -> Event { return Reachable{}; },
                        [](const Record&) -> Event { return Recorded{}; },
                        [&](const Decide& decide) -> Event {
                          keys.outcome = keys.outcome.value_or(decide.proposal);
                          return Decided{*keys.outcome};
                        },
                        [&](const Confirm& confirm) -> Event {
                          if (!keys.arrivals) {
                            keys.arrivals.emplace();
                            for (const GuestIndex guest : confirm.alive)
                              keys.arrivals->push_back(members[raw(guest)]);
                          }
                          return Arrived{listed()};
                        },
                        [&](const ReadArrivals&) -> Event {
                          return keys.arrivals ? Event(Arrived{listed()}) : Reachable{};
                        },
                        [&](const TakeBack& take_back) -> Event {
                          if (keys.outcome != Outcome::kCommit)
                            violation_ = "a take-back without a commit";
                          keys.arrivals = keys.arrivals.value_or(Guests{});
                          keys.taken_back = true;
                          TakenBack back{listed()};
                          for (const GuestIndex guest : take_back.round.guests)
                            back.epochs[guest] = Epoch{3};
                          return back;
                        },
                    },
                    call.request);
}

}  // namespace caravan::explore
