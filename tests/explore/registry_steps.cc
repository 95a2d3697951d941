// What may happen between a host and etcd, and what an operator may order.

#include <algorithm>

#include "explore/explorer.h"

namespace caravan::explore {

void World::Explorer::registry() {
  actor_ = Part::kSource;
  for (size_t i = 0; i < world_.source_.parties.size(); ++i) calls(&World::source_, i);
  source_closes_records();
  actor_ = Part::kDestination;
  for (size_t i = 0; i < world_.destination_.parties.size(); ++i) calls(&World::destination_, i);
  destination_settles_records();
  for (size_t i = 0; i < world_.etcd_.orphans.size(); ++i) {
    for (const bool takes_effect : {false, true}) {
      may(Part::kEtcd, "a late request ends", [=](World& next) {
        std::vector<EtcdCall>& orphans = next.etcd_.orphans;
        if (takes_effect) next.etcd_.serve(orphans[i]);
        orphans.erase(orphans.begin() + static_cast<ptrdiff_t>(i));
      });
    }
  }
}

template <typename P>
void World::Explorer::calls(Host<P> World::*side, size_t index) {
  const auto call = [=](World& world) -> std::optional<EtcdCall>& {
    return (world.*side).parties[index].call;
  };
  const std::optional<EtcdCall>& now = (world_.*side).parties[index].call;
  if (!now) return new_call(side, index);
  if (!now->answer) {
    may(Part::kEtcd, "etcd takes a request", [&](World& next) {
      call(next)->answer = next.etcd_.serve(*now);
      if (is<Recorded>(*call(next)->answer)) next.secure_disks(*call(next));
    });
    may_fail("a request is late", [&](World& next) {
      next.etcd_.orphans.push_back(*now);
      call(next).reset();
    });
  } else {
    may(Part::kEtcd, "etcd answers", [&](World& next) {
      call(next).reset();
      next.step(next.*side, index, *now->answer);
    });
    if (is<Recorded>(*now->answer) && world_.source_.linked) {
      may_fail("the destination has no etcd for a while", [&](World& next) {
        call(next).reset();
        for (const Event& event : {Event(PeerRegistry{true}), *now->answer, Event(PeerRegistry{})})
          next.step(next.*side, index, event);
        if (next.link_.forward.size() > world_.link_.forward.size())
          next.violation_ = "leave is given to a destination that cannot commit";
      });
    }
    may_fail("an answer is lost", [&](World& next) { call(next).reset(); });
  }
}

template <typename P>
void World::Explorer::new_call(Host<P> World::*side, size_t index) {
  const Party<P>& party = (world_.*side).parties[index];
  const std::optional<Request> request = request_of(world_.*side, party);
  if (!request || is<CheckPeer>(*request)) return;  // Nothing may be known of the peer.
  const uint32_t round = party.recovered_round.value_or(
      std::visit(Cases{[](Probe) { return 0U; }, [](CheckPeer) { return 0U; },
                       [](const auto& each) { return each.round.number; }},
                 *request));
  const EtcdCall call{Host<P>::kPart, round, for_etcd(*request, party.members)};
  if (is<Probe, Read>(*request)) {
    World told = copy_of_world();
    const Event answer = told.etcd_.serve(call);
    told.step(told.*side, index, answer);
    const bool news = told.fingerprint() != fingerprint_;
    spare_.push_back(std::move(told));
    if (!news) return;  // It is made again, until it brings news.
    return may(Part::kEtcd, "etcd is read", [&](World& next) {
      (next.*side).parties[index].call = {call.by, round, call.request, answer};
      next.secure_disks(call);
    });
  }
  may("a request leaves", [&](World& next) {
    (next.*side).parties[index].call = call;
    next.secure_disks(call);
    if (const auto* vouch = std::get_if<Vouch>(&call.request))
      next.judge_word(call.by, vouch->word);
    const auto* const decide = std::get_if<Decide>(&call.request);
    if (call.by == Part::kSource &&
        (is<Abandon>(call.request) || (decide != nullptr && decide->proposal == Outcome::kAbort)))
      next.judge_abort_by_source(round);
  });
}

template <typename P>
bool World::Explorer::has_nothing_to_do(const Host<P>& host) {
  return host.life == Life::kUp && std::ranges::all_of(host.parties, [&](const Party<P>& party) {
           return party.protocol.finished() && !party.call && !request_of(host, party);
         });
}

// Closing a record proposes `abort`.
void World::Explorer::source_closes_records() {
  if (!has_nothing_to_do(world_.source_)) return;
  may(Part::kEtcd, "the source closes the records", [](World& next) {
    for (uint32_t round = 0; round < next.etcd_.rounds.size(); ++round) {
      Keys& keys = next.etcd_.rounds[round];
      if (!keys.outcome) next.judge_abort_by_source(round);
      keys.outcome = keys.outcome.value_or(Outcome::kAbort);
      keys.closed = true;
    }
  });
}

// After a restart, and after its own end too, a destination takes up one record after another:
// the whole, the rounds that it has copies for, and the last round.
void World::Explorer::destination_settles_records() {
  const Host<DestinationProtocol>& host = world_.destination_;
  if (host.linked || !has_nothing_to_do(host)) return;
  const std::vector<Keys>& rounds = world_.etcd_.rounds;
  for (uint32_t round = 0; round < rounds.size(); ++round) {
    const Keys& keys = rounds[round];
    const bool last = round + 1 == rounds.size() || rounds[round + 1].guests.empty();
    const bool settled = keys.guests.empty() || keys.closed || keys.outcome == Outcome::kAbort ||
                         keys.words.at(raw(Part::kDestination));
    const bool wanted = has_copies_for(host.copies, round) || (!settled && (round == 0 || last));
    if (!wanted ||
        std::ranges::count(host.parties, round, &Party<DestinationProtocol>::recovered_round) > 0)
      continue;
    return may(Part::kEtcd, "the destination takes up a record",
               [=](World& next) { next.take_up(next.destination_, round); });
  }
}

void World::Explorer::operators() {
  for (const GuestIndex guest : without(world_.terms_->all_guests(), world_.etcd_.deleted)) {
    if (world_.copy_on(Part::kSource, guest).round)
      may_fail("an operator deletes a VM",
               [=](World& next) { add_to(next.etcd_.deleted, {guest}); });
  }
  const auto cancel = [](World& next) {
    for (size_t party = 0; party < next.source_.parties.size(); ++party) {
      next.step(next.source_, party, GiveUp{});
      next.step(next.source_, party, Cancelled{});
    }
  };
  // Nothing else ends the wait for a destination that is gone for good.
  if (world_.destination_.life == Life::kDead &&
      std::ranges::none_of(found_, &Successor::progress) &&
      std::ranges::any_of(world_.source_.copies, &Copy::awaits_outcome)) {
    return may("an operator cancels at last", [&](World& next) {
      next.judge_need_of_operator();
      cancel(next);
    });
  }
  if (!world_.source_.linked) may_fail("an operator cancels", cancel);
}

}  // namespace caravan::explore
