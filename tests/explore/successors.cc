// All that may happen next.

#include <algorithm>

#include "explore/steps.h"

namespace caravan::explore {

class World::Explorer {
 public:
  Explorer(const World& world, const Visit& progress, const Visit& fault)
      : world_(world), progress_(progress), fault_(fault) {}

  void run() {
    agents(&World::source_);
    agents(&World::destination_);
    source();
    destination();
    reconnect();
    etcd();
    for (const Instant deadline : world_.deadlines())
      may_fail("all stands still for a while", [&](World& next) { next.now_ = deadline + 1ns; });
  }

 private:
  using Action = std::function<void(World&)>;

  static void tidy(World& world) {
    for (const auto& [protocol, members, recovered_round, call] : world.destination_.parties) {
      world.may_split_ |= is<destination_commit::Confirming>(protocol.state().commit) &&
                          !protocol.state().facts.peer_present();
      const auto* const pinging =
          std::get_if<destination_commit::Pinging>(&protocol.state().commit);
      world.ping_overdue_ |= pinging != nullptr && world.now_ > pinging->until;
    }
    world.crash_after_.reset();
    world.arriving_.reset();
    if (!world.destination_.linked) world.link_.forward.clear();
    if (!world.source_.linked) world.link_.back = world.link_.bulk_back = {};
  }

  // It may also be cut short by the agent's death, after any of its effects.
  void may(const char* name, const Action& action) {
    World next = world_;
    action(next);
    tidy(next);
    progress_(next, name);
    for (size_t effects = 1; world_.budget_.faults > 0; ++effects) {
      next = world_;
      --next.budget_.faults;
      next.crash_after_ = effects;
      action(next);
      if (*next.crash_after_ > 0) return;
      tidy(next);
      fault_(next, "the agent dies in the middle of a step");
    }
  }

  void may_fail(const char* name, const Action& action) {
    if (world_.budget_.faults == 0) return;
    World next = world_;
    --next.budget_.faults;
    action(next);
    tidy(next);
    fault_(next, name);
  }

  template <typename T>
  static T pop(std::vector<T>& queue, size_t index = 0) {
    T item = queue[index];
    queue.erase(queue.begin() + static_cast<ptrdiff_t>(index));
    return item;
  }

  template <typename P>
  static void receive(World& world, Host<P>& host, const Message& message) {
    world.arriving_ = message.version;
    world.step(host, 0, message.event);
  }

  // To the party that has the guest, under the number that it has there.
  template <typename P>
  static void tell(World& world, Host<P>& host, Event event) {
    GuestIndex* const guest = guest_in(event);
    for (size_t party = 0; party < host.parties.size(); ++party) {
      const Guests& members = host.parties[party].members;
      const auto found = std::ranges::find(members, *guest);
      if (found == members.end()) continue;
      *guest = static_cast<GuestIndex>(found - members.begin());
      return world.step(host, party, event);
    }
  }

  template <typename P>
  void agents(Host<P> World::*side) {
    using Life = typename Host<P>::Life;
    const Host<P>& host = world_.*side;
    for (size_t party = 0; party < host.parties.size(); ++party) {
      may("a tick", [=](World& next) { next.step(next.*side, party, Tick{}); });
      calls(side, party);
    }
    if (host.linked) {
      const auto lose_link = [=](World& next) {
        (next.*side).linked = false;
        next.step(next.*side, 0, LinkLost{});
      };
      const bool sound = world_.source_.linked && world_.destination_.linked &&
                         !world_.source_.parties.front().protocol.finished();
      sound ? may_fail("the link breaks", lose_link) : may("the link is closed", lose_link);
    }
    if (!host.parties.empty() && !host.parties.front().protocol.state().facts.trouble)
      may_fail("it gives up", [=](World& next) { next.step(next.*side, 0, GiveUp{}); });
    if (host.life == Life::kUp)
      may_fail("an agent dies", [=](World& next) { next.crash_agent(next.*side); });
    if (host.life == Life::kDead) return;
    may_fail("a host dies", [=](World& next) {
      next.crash_agent(next.*side);
      (next.*side).life = Life::kDead;
      std::ranges::fill((next.*side).copies, Copy{.killed = true});
    });
  }

  template <typename P>
  void calls(Host<P> World::*side, size_t index) {
    const auto party = [=](World& world) -> Party<P>& { return (world.*side).parties[index]; };
    const Party<P>& now = (world_.*side).parties[index];
    if (!now.call) {
      const std::optional<Request> request = now.protocol.registry_request();
      if (!request) return;
      const uint32_t round = now.recovered_round.value_or(
          std::visit(Cases{[](Probe) { return 0U; }, [](CheckPeer) { return 0U; },
                           [](const auto& r) { return r.round.number; }},
                     *request));
      // What changes nothing in etcd is answered at once, since an answer may wait for any time.
      if (!is<Probe, CheckPeer, Record, ReadArrivals>(*request))
        return may("a request leaves", [&](World& next) {
          const bool excused =
              is<Confirm>(*request) && (next.destination_.linked || next.ping_overdue_);
          party(next).call = {*request, round, std::nullopt, std::same_as<P, DestinationProtocol>,
                              excused ? Guests{} : next.lost_at_home()};
        });
      may("etcd is read", [&](World& next) {
        next.step(next.*side, index, next.serve({*request, round}, now.members));
      });
    } else if (!now.call->answer) {
      may("etcd takes a request",
          [&](World& next) { party(next).call->answer = next.serve(*now.call, now.members); });
      may_fail("a request is late", [&](World& next) {
        if (!now.recovered_round && is<Decide, Confirm>(now.call->request))
          next.etcd_.orphans.push_back(*now.call);
        party(next).call.reset();
      });
    } else {
      may("etcd answers", [&](World& next) {
        party(next).call.reset();
        next.step(next.*side, index, *now.call->answer);
      });
      may_fail("an answer is lost", [&](World& next) { party(next).call.reset(); });
    }
  }

  void source() {
    const Host<SourceProtocol>& host = world_.source_;
    if (host.life == Host<SourceProtocol>::Life::kAgentDown)
      may("the source restarts", [](World& next) { next.restart_source(); });
    for (size_t i = 0; i < host.local.size(); ++i)
      may("a guest pauses",
          [=](World& next) { tell(next, next.source_, pop(next.source_.local, i)); });
    for (size_t guest = 0; guest < host.copies.size(); ++guest) {
      // Without leave it is simply lost.
      if (host.copies[guest].killed || !host.copies[guest].round) continue;
      may_fail("a lent guest's process dies with the source's agent", [=](World& next) {
        next.crash_agent(next.source_);
        Copy& copy = next.source_.copies[guest];
        copy = {.round = copy.round, .killed = true};
        next.may_split_ = true;
      });
    }
    if (!host.linked) return;
    source_policy(host.parties.front().protocol);
    for (std::vector<Message> Link::*lane : {&Link::back, &Link::bulk_back}) {
      if (!(world_.link_.*lane).empty()) source_receives(lane);
    }
  }

  void source_policy(const SourceProtocol& protocol) {
    const auto tell_source = [](Event event) {
      return [=](World& next) { next.step(next.source_, 0, event); };
    };
    bool ready = readiness_for_handover(protocol, world_.now_) != Readiness::kNone;
    for (const GuestIndex guest : world_.terms_->all_guests()) {
      if (is<source_loan::Lent>(protocol.loan(guest)))
        may_fail("a guest is wanted back", tell_source(Wanted{guest}));
      // They are alike, so the first that is at home goes first.
      if (!is<source_loan::Home>(protocol.loan(guest)) || !std::exchange(ready, false)) continue;
      may("a guest is due", tell_source(Due{guest}));
      may_fail("a guest is due, without a loan", tell_source(Due{guest, false}));
    }
  }

  void source_receives(std::vector<Message> Link::*lane) {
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

  void destination() {
    const Host<DestinationProtocol>& host = world_.destination_;
    if (host.life == Host<DestinationProtocol>::Life::kAgentDown)
      may("the destination restarts", [](World& next) { next.restart_destination(); });
    for (size_t i = 0; i < host.local.size(); ++i) {
      may("a guest on the destination reports",
          [=](World& next) { report(next, pop(next.destination_.local, i)); });
    }
    for (const GuestIndex guest : world_.terms_->all_guests()) guest_on_destination(guest);
    if (!host.linked) return;
    if (!world_.link_.forward.empty()) {
      may("the destination receives",
          [](World& next) { receive(next, next.destination_, pop(next.link_.forward)); });
    }
    if (needs_lease(host.parties.front().protocol)) {
      may("the destination asks for a lease", [](World& next) {
        next.send(&Link::back, {Renew{next.now_, kShortestLease}});
      });
    }
  }

  bool needs_lease(const DestinationProtocol& protocol) const {
    const auto of_lease = [](const Message& message) { return is<Renew, Grant>(message.event); };
    return is<destination_copy::Receiving>(protocol.state().copy) && world_.source_.linked &&
           is<source_copy::Copying>(world_.source_.parties.front().protocol.state().copy) &&
           protocol.state().facts.lease_end < world_.now_ + kShortestLease &&
           std::ranges::none_of(world_.link_.back, of_lease) &&
           std::ranges::none_of(world_.link_.forward, of_lease);
  }

  static void report(World& world, const Event& event) {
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
    tell(world, world.destination_, event);
  }

  void guest_on_destination(GuestIndex guest) {
    const Copy& copy = world_.destination_.copies[raw(guest)];
    if (copy.standing != Copy::Standing::kArriving && copy.standing != Copy::Standing::kInDoubt)
      return;
    may_fail("a guest dies on the destination", [=](World& next) {
      next.destination_.copies[raw(guest)] = {.killed = true};
      if (!next.destination_.parties.empty()) next.destination_.local.emplace_back(Died{guest});
    });
    if (!world_.executes(copy) || world_.budget_.writes == 0) return;
    World next = world_;
    --next.budget_.writes;
    Copy::Memory& memory = next.destination_.copies[raw(guest)].memory;
    ++memory.version;
    memory.differs = true;
    memory.reply_awaits = memory.checkpoints + 1;
    next.take_checkpoint(guest, /*last=*/false);
    fault_(next, "a client writes");  // Like a fault, it need not ever happen.
  }

  // The destination may not have noticed that the last link is lost.
  void reconnect() {
    const auto& sources = world_.source_.parties;
    if (world_.source_.linked || sources.empty() || !sources.front().protocol.suspended() ||
        world_.destination_.life != Host<DestinationProtocol>::Life::kUp)
      return;
    may("the source dials again", [&](World& next) {
      if (next.destination_.linked) {
        next.destination_.linked = false;
        next.step(next.destination_, 0, LinkLost{});
      }
      if (next.destination_.parties.empty() ||
          !next.destination_.parties.front().protocol.suspended())
        return next.step(next.source_, 0, GiveUp{});
      next.link_ = {.back = {{Reconnected{}}}};
      next.source_.linked = next.destination_.linked = true;
      next.step(next.destination_, 0, Reconnected{});
    });
  }

  void etcd() {
    for (size_t i = 0; i < world_.etcd_.orphans.size(); ++i) {
      for (const bool takes_effect : {false, true}) {
        may("a late request ends", [=](World& next) {
          std::vector<Call>& orphans = next.etcd_.orphans;
          if (takes_effect) next.serve(orphans[i], next.terms_->all_guests());
          orphans.erase(orphans.begin() + static_cast<ptrdiff_t>(i));
        });
      }
    }
  }

  const World& world_;
  const Visit& progress_;
  const Visit& fault_;
};

void World::successors(const Visit& progress, const Visit& fault) const {
  Explorer(*this, progress, fault).run();
}

std::optional<World> World::after_waiting() const {
  const std::set<Instant> all = deadlines();
  if (all.empty()) return std::nullopt;
  World next = *this;
  next.now_ = *all.begin() + 1ns;
  return next;
}

}  // namespace caravan::explore
