// All that may happen next.

#include <algorithm>
#include <array>
#include <functional>

#include "explore/steps.h"

namespace caravan::explore {

class World::Explorer {
 public:
  Explorer(const World& world, int most_faults)
      : world_(world), fingerprint_(world.fingerprint()), may_fail_(world.faults_ < most_faults) {}

  std::vector<Successor> run() && {
    if (world_.start_ == Start::kAudited) step_of_a_loan();
    if (!found_.empty()) return std::move(found_);
    actor_ = Part::kSource;
    agents(&World::source_);
    source();
    reconnect();
    actor_ = Part::kDestination;
    agents(&World::destination_);
    destination();
    etcd();
    time();
    return std::move(found_);
  }

 private:
  using Action = std::function<void(World&)>;

  static void tidy(World& world) {
    for (const auto& [protocol, members, recovered_round, call] : world.destination_.parties) {
      world.may_split_ |= is<destination_commit::Confirming>(protocol.state().commit) &&
                          !protocol.state().facts.peer_present();
    }
    world.crash_after_.reset();
    world.arriving_.reset();
    if (!world.destination_.linked) world.link_.forward.clear();
    if (!world.source_.linked) world.link_.back = world.link_.bulk_back = {};
  }

  bool add(World next, const char* name, bool progress) {
    tidy(next);
    const uint64_t fingerprint = next.fingerprint();
    if (fingerprint == fingerprint_) return false;
    found_.push_back({std::move(next), name, fingerprint, progress});
    return true;
  }

  // It may also be cut short by the agent's death, after any of its effects.
  void may(const char* name, const Action& action) { may(actor_, name, action); }
  void may(Part actor, const char* name, const Action& action) {
    World next = world_;
    action(next);
    if (add(std::move(next), name, /*progress=*/true)) {
      busy_.insert(actor);
      Successor& added = found_.back();
      if (world_.still_ == actor) {
        added.world.still_.reset();
        added.fingerprint = added.world.fingerprint();
      }
    }
    for (size_t effects = 1; may_fail_; ++effects) {
      next = world_;
      ++next.faults_;
      next.still_.reset();
      next.crash_after_ = effects;
      action(next);
      if (*next.crash_after_ > 0) return;
      add(std::move(next), "the agent dies in the middle of a step", /*progress=*/false);
    }
  }

  void may_fail(const char* name, const Action& action) {
    if (!may_fail_) return;
    World next = world_;
    ++next.faults_;
    action(next);
    add(std::move(next), name, /*progress=*/false);
  }

  // At most one, and with no fault.
  void step_of_a_loan() {
    const auto of_a_loan = [](const Event& event) {
      return is<Renew, Grant, Recall, Returned, Paused>(event);
    };
    const auto take = [&](const char* name, const Action& action) {
      if (!found_.empty()) return;
      World next = world_;
      action(next);
      add(std::move(next), name, /*progress=*/true);
    };
    const Link& link = world_.link_;
    if (world_.still_ != Part::kSource && !link.back.empty() && of_a_loan(link.back.front().event))
      take("the source receives",
           [](World& next) { receive(next, next.source_, pop(next.link_.back)); });
    if (world_.still_ == Part::kDestination) return;
    if (!link.forward.empty() && of_a_loan(link.forward.front().event))
      take("the destination receives", destination_receives);
    const std::vector<Event>& local = world_.destination_.local;
    if (const auto paused = std::ranges::find_if(local, of_a_loan); paused != local.end()) {
      take("a guest on the destination stops", [&](World& next) {
        report(next, pop(next.destination_.local, paused - local.begin()));
      });
    }
    if (needs_lease()) take("the destination asks for a lease", asks_for_lease);
  }

  static void destination_receives(World& world) {
    receive(world, world.destination_, pop(world.link_.forward));
  }

  static void asks_for_lease(World& world) {
    world.send(&Link::back, {Renew{world.now_, kShortestLease}});
  }

  // Steps come in any order, so a part that stands still is noticed only when time passes. That is
  // one fault, however many deadlines go by before its next step.
  void time() {
    const std::set<Instant> deadlines = world_.deadlines();
    for (const Instant deadline : deadlines)
      may_fail("all stands still for a while", [&](World& next) { next.now_ = deadline + 1ns; });
    if (deadlines.empty() || busy_.size() > 1) return;
    World next = world_;
    next.now_ = *deadlines.begin() + 1ns;
    next.still_ = busy_.empty() ? std::nullopt : std::optional(*busy_.begin());
    if (busy_.empty() || next.still_ == world_.still_) {
      add(std::move(next), "time passes", /*progress=*/busy_.empty());
      return;
    }
    constexpr std::array kNames{"the source stands still", "the destination stands still",
                                "etcd is away"};
    may_fail(kNames.at(static_cast<size_t>(*next.still_)), [&](World& faulty) {
      faulty.now_ = next.now_;
      faulty.still_ = next.still_;
    });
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
    for (const GuestIndex guest : message.vouches_for)
      host.copies[raw(guest)].memory.vouched_for = true;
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
          party(next).call = {*request, round, std::nullopt, std::same_as<P, DestinationProtocol>};
          const auto* const decide = std::get_if<Decide>(&*request);
          if (decide != nullptr && decide->proposal == Outcome::kAbort &&
              !next.lost_from_round(round).empty() &&
              std::ranges::any_of(next.lost_from_round(round), [&](GuestIndex guest) {
                return next.destination_.copies[raw(guest)].standing == Copy::Standing::kInDoubt;
              }))
            next.violation_ = "the source proposes `abort`, though it has lost a guest with leave";
        });
      may(Part::kEtcd, "etcd is read", [&](World& next) {
        next.step(next.*side, index, next.serve({*request, round}, now.members));
      });
    } else if (!now.call->answer) {
      may(Part::kEtcd, "etcd takes a request",
          [&](World& next) { party(next).call->answer = next.serve(*now.call, now.members); });
      may_fail("a request is late", [&](World& next) {
        if (!now.recovered_round && is<Decide, Confirm>(now.call->request))
          next.etcd_.orphans.push_back(*now.call);
        party(next).call.reset();
      });
    } else {
      may(Part::kEtcd, "etcd answers", [&](World& next) {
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
      if (world_.start_ == Start::kAudited)
        return may("the policy gives up", tell_source(GiveUp{}));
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
    if (!world_.link_.forward.empty()) may("the destination receives", destination_receives);
    if (needs_lease()) may("the destination asks for a lease", asks_for_lease);
  }

  bool needs_lease() const {
    if (!world_.destination_.linked) return false;
    const DestinationProtocol& protocol = world_.destination_.parties.front().protocol;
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
    if (copy.standing == Copy::Standing::kNone && !copy.running) copy = {.killed = copy.killed};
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
    if (!world_.executes(copy) || world_.writes_left_ == 0) return;
    World next = world_;
    --next.writes_left_;
    Copy::Memory& memory = next.destination_.copies[raw(guest)].memory;
    ++memory.version;
    memory.differs = true;
    memory.reply_awaits = memory.checkpoints + 1;
    next.take_checkpoint(guest, /*last=*/false);
    add(std::move(next), "a client writes", /*progress=*/false);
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
    for (size_t round = 0; round < world_.etcd_.rounds.size(); ++round) {
      const Keys& keys = world_.etcd_.rounds[round];
      const auto in_doubt = [](const Copy& copy) {
        return copy.standing == Copy::Standing::kInDoubt;
      };
      if (!keys.arrivals || keys.answered_for ||
          world_.destination_.life != Host<DestinationProtocol>::Life::kUp ||
          std::ranges::any_of(world_.destination_.copies, in_doubt))
        continue;
      may(Part::kEtcd, "the destination answers for the list", [=](World& next) {
        next.etcd_.rounds[round].answered_for = next.truly_has(Part::kDestination);
      });
    }
    for (size_t i = 0; i < world_.etcd_.orphans.size(); ++i) {
      for (const bool takes_effect : {false, true}) {
        may(Part::kEtcd, "a late request ends", [=](World& next) {
          std::vector<Call>& orphans = next.etcd_.orphans;
          if (takes_effect) next.serve(orphans[i], next.terms_->all_guests());
          orphans.erase(orphans.begin() + static_cast<ptrdiff_t>(i));
        });
      }
    }
  }

  const World& world_;
  const uint64_t fingerprint_;
  const bool may_fail_;
  Part actor_{};
  std::set<Part> busy_;  // Those that have a step to take.
  std::vector<Successor> found_;
};

std::vector<Successor> World::successors(int most_faults) const {
  return Explorer(*this, most_faults).run();
}

}  // namespace caravan::explore
