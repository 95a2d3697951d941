#pragma once

// The templates that World's files share.

#include <algorithm>

#include "explore/world.h"

namespace caravan::explore {

template <typename... Lambdas>
struct Cases : Lambdas... {
  using Lambdas::operator()...;
};
template <typename... Lambdas>
Cases(Lambdas...) -> Cases<Lambdas...>;

inline Part peer_of(Part host) {
  return host == Part::kSource ? Part::kDestination : Part::kSource;
}

inline void add_to(Guests& guests, const Guests& more) { guests = with(std::move(guests), more); }

// Null if it names no guest.
template <typename E>
auto* guest_in(E& event) {
  using Pointer = std::conditional_t<std::is_const_v<E>, const GuestIndex*, GuestIndex*>;
  return std::visit(
      [](auto& each) -> Pointer {
        if constexpr (requires { each.guest; }) return &each.guest;
        return nullptr;
      },
      event);
}

// A party numbers its members from 0, and etcd knows them by their place in the whole group.
Request for_etcd(Request request, const Guests& members);
Event for_party(Event answer, const Guests& members);

inline auto look_at(const std::vector<Copy>& copies, const Guests& members) {
  return [&](GuestIndex guest) {
    const Copy& copy = copies[raw(members[raw(guest)])];
    if (copy.standing == Standing::kQuarantined) return Holding::kQuarantined;
    return copy.whole() ? Holding::kRunnable : Holding::kNothing;
  };
}

template <typename P>
std::optional<Request> request_of(const Host<P>& host, const Party<P>& party) {
  return party.protocol.registry_request(look_at(host.copies, party.members));
}

// The event is in the whole group's numbers.
template <typename P>
void World::step(Host<P>& host, size_t index, const Event& event) {
  if (const auto* word = std::get_if<Word>(&event)) add_to(host.vouched_for, word->alive);
  if (const auto* listed = std::get_if<Listed>(&event); listed != nullptr && listed->peers_word)
    add_to(host.vouched_for, listed->peers_word->alive);

  Party<P>& party = host.parties[index];
  const Guests& members = party.members;
  Answered answered;
  for (const Effect& effect :
       party.protocol.step(party.recovered_round ? for_party(event, members) : event, now_,
                           look_at(host.copies, members))) {
    if (is<HangUp>(effect)) host.linked = false;
    if (is<SetExpiry, NoteCommit, NoteEpoch, HoldClients, Redirect, HangUp>(effect)) continue;
    if (const auto* call = std::get_if<Call>(&effect)) {
      if (!host.copies[raw(members[raw(call->guest)])].stopped)
        answered.guests.push_back(call->guest);
      continue;
    }
    if (is<Send>(effect) && (!host.linked || party.recovered_round)) continue;
    const GuestIndex* const guest = guest_in(effect);
    carry_out(host, effect, guest != nullptr ? members[raw(*guest)] : GuestIndex{0});
    if (crash_after_ && --*crash_after_ == 0) return crash_agent(host);
  }
  // A process answers at once, since one that is slow is no different from a slow etcd. If it has
  // died, it did so just after its answer.
  if (!answered.guests.empty() && !party.recovered_round) step(host, index, answered);
}

template <typename P>
void World::crash_agent(Host<P>& host) {
  for (const Party<P>& party : host.parties) {
    if (party.call && !party.call->answer) etcd_.orphans.push_back(*party.call);
  }
  for (Copy& copy : host.copies) copy.stopped = false;  // The next agent calls nobody.
  host.parties.clear();
  host.local.clear();
  host.linked = false;
  host.life = Life::kAgentDown;
}

}  // namespace caravan::explore
