// What the protocol's requests do, as the registry would have it.

#include <algorithm>

#include "base/check.h"
#include "explore/steps.h"

namespace caravan::explore {

bool Etcd::lists(GuestIndex guest) const {
  return std::ranges::any_of(rounds, [&](const Keys& keys) {
    return keys.arrivals && contains(keys.arrivals->guests, guest);
  });
}

bool Etcd::has_word_on(GuestIndex guest) const {
  return std::ranges::any_of(rounds, [&](const Keys& keys) {
    return contains(keys.guests, guest) && keys.words.at(raw(Part::kDestination));
  });
}

bool Etcd::refuses(GuestIndex guest) const {
  return std::ranges::any_of(rounds, [&](const Keys& keys) {
    const std::optional<Word>& word = keys.words.at(raw(Part::kDestination));
    return word && contains(word->refused, guest);
  });
}

bool Etcd::voids_leave_of(const Copy& copy) const {
  const Keys& keys = rounds[*copy.round];
  return keys.outcome == Outcome::kAbort || copy.attempt < keys.retractions;
}

// So a list that is late does not outlive the first that is written, as the registry sees to.
bool Etcd::would_write(const EtcdCall& call) const {
  if (call.round >= rounds.size()) return true;
  const Keys& keys = rounds[call.round];
  if (const auto* record = std::get_if<Record>(&call.request))
    return !keys.leave && record->round.attempt >= keys.retractions;
  if (const auto* decide = std::get_if<Decide>(&call.request);
      decide != nullptr && decide->retry && decide->round.attempt < keys.retractions)
    return false;
  if (is<Decide, Abandon>(call.request)) return !keys.outcome;
  if (is<List>(call.request)) return !keys.arrivals;
  if (is<Withdraw, Seal>(call.request)) return !keys.withdrawn;
  if (const auto* back = std::get_if<TakeBack>(&call.request))
    return !without(without(back->reclaimed, deleted), reclaimed).empty();
  return is<Vouch>(call.request) && !keys.words.at(raw(call.by));
}

// Writes of the last incarnation fail from here on, except for an `abort` and the whole group's
// leave. A destination's `commit` is taken for an `abort`, and so is a retraction.
void Etcd::new_incarnation(Part host) {
  std::erase_if(orphans, [&](EtcdCall& call) {
    auto* const decide = std::get_if<Decide>(&call.request);
    if (call.by != host || (is<Record>(call.request) && call.round == 0)) return false;
    if (decide != nullptr && host == Part::kDestination) decide->proposal = Outcome::kAbort;
    if (decide != nullptr && decide->round.attempt >= rounds.front().retractions)
      decide->retry = false;
    return decide == nullptr || decide->proposal != Outcome::kAbort;
  });
}

Event Etcd::serve(const EtcdCall& call) {
  if (call.round >= rounds.size()) rounds.resize(call.round + 1);
  Keys& keys = rounds[call.round];
  const auto open = [&](const Round& round) {
    if (keys.guests.empty() && !rounds.front().outcome &&
        without(round.guests, deleted) == round.guests)
      keys.guests = round.guests;
    return !keys.guests.empty();
  };
  const auto decide = [&](const Round& round, Outcome proposal) -> Event {
    keys.outcome = keys.outcome.value_or(proposal);
    return Decided{round.number, *keys.outcome};
  };
  const auto listed = [&](const Round& round) -> Event {
    if (!keys.arrivals) return Withdrawn{round.number, among(keys.guests, deleted)};
    std::optional<Word> word = keys.words.at(raw(peer_of(call.by)));
    if (word) word->round = round.number;
    return Listed{round.number, keys.arrivals->guests,
                  without(keys.guests, without(keys.guests, deleted)), word};
  };
  return std::visit(
      Cases{
          [](Probe) -> Event { return Reachable{}; },
          [](CheckPeer) -> Event { return Reachable{}; },  // Nothing may be known of the peer.
          [&](const Record& record) -> Event {
            if (!open(record.round)) return GiveUp{};
            keys.leave |= record.round.attempt >= keys.retractions;
            return Recorded{record.round.number};
          },
          [&](const Abandon& abandon) -> Event {
            return open(abandon.round) ? decide(abandon.round, Outcome::kAbort) : GiveUp{};
          },
          [&](const Decide& wanted) -> Event {
            const bool retracts =
                wanted.retry && wanted.proposal == Outcome::kAbort && call.by == Part::kSource;
            if (retracts && !keys.outcome && wanted.round.attempt >= keys.retractions) {
              CHECK(wanted.round.attempt == keys.retractions);
              ++keys.retractions;
              keys.leave = false;
            }
            if (wanted.round.attempt >= keys.retractions)
              return decide(wanted.round, wanted.proposal);
            if (!wanted.retry || keys.outcome) return decide(wanted.round, Outcome::kAbort);
            return Decided{
                .round = wanted.round.number, .outcome = Outcome::kAbort, .retracted = true};
          },
          [&](const List& list) {
            CHECK(keys.outcome == Outcome::kCommit);
            if (!keys.arrivals) keys.arrivals = {list.arrivals, call.by};
            return listed(list.round);
          },
          [&](const Withdraw& withdraw) -> Event {
            if (!keys.withdrawn) {
              const bool own = keys.arrivals->by == call.by;
              keys.withdrawn = own ? keys.arrivals->guests : Guests{};
              if (own) keys.arrivals.reset();
            }
            return listed(withdraw.round);
          },
          [&](const Seal& seal) -> Event {
            if (!keys.withdrawn) keys.withdrawn.emplace();
            Event answer = listed(seal.round);
            if (auto* const list = std::get_if<Listed>(&answer)) list->sealed = true;
            return answer;
          },
          [&](const Read& read) -> Event {
            if (keys.arrivals || keys.withdrawn) return listed(read.round);
            return keys.outcome ? decide(read.round, *keys.outcome) : Reachable{};
          },
          [&](const TakeBack& take_back) -> Event {
            TakenBack back{take_back.round.number, take_back.guests};
            add_to(reclaimed, without(take_back.reclaimed, deleted));
            for (const GuestIndex guest : without(back.guests, deleted))
              back.epochs[guest] = Epoch{3};
            return back;
          },
          [&](const Vouch& vouch) -> Event {
            std::optional<Word>& word = keys.words.at(raw(call.by));
            if (!word) word = vouch.word;
            return Vouched{vouch.round.number};
          },
      },
      call.request);
}

Request for_etcd(Request request, const Guests& members) {
  const auto renumber = [&](auto&... lists) {
    for (Guests* const guests : {&lists...}) {
      for (GuestIndex& guest : *guests) guest = members[raw(guest)];
    }
  };
  if (auto* const list = std::get_if<List>(&request)) renumber(list->arrivals);
  if (auto* const back = std::get_if<TakeBack>(&request)) renumber(back->guests, back->reclaimed);
  if (auto* const vouch = std::get_if<Vouch>(&request))
    renumber(vouch->word.alive, vouch->word.refused);
  return request;
}

Event for_party(Event answer, const Guests& members) {
  const auto place = [&](GuestIndex guest) {
    return static_cast<GuestIndex>(std::ranges::find(members, guest) - members.begin());
  };
  const auto renumber = [&](auto&... lists) {
    (std::ranges::transform(lists, lists.begin(), place), ...);
  };
  if (GuestIndex* const guest = guest_in(answer)) *guest = place(*guest);
  if (auto* const listed = std::get_if<Listed>(&answer)) {
    renumber(listed->arrivals, listed->gone);
    if (listed->peers_word) renumber(listed->peers_word->alive, listed->peers_word->refused);
  }
  if (auto* const withdrawn = std::get_if<Withdrawn>(&answer)) renumber(withdrawn->gone);
  if (auto* const back = std::get_if<TakenBack>(&answer)) {
    renumber(back->guests);
    for (const auto& [guest, epoch] : std::exchange(back->epochs, {}))
      back->epochs[place(guest)] = epoch;
  }
  return answer;
}

}  // namespace caravan::explore
