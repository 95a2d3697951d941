#pragma once

// The templates that World's files share.

#include "explore/world.h"

namespace caravan::explore {

template <typename... Lambdas>
struct Cases : Lambdas... {
  using Lambdas::operator()...;
};
template <typename... Lambdas>
Cases(Lambdas...) -> Cases<Lambdas...>;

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

template <typename P>
void World::step(Host<P>& host, size_t party, const Event& event) {
  const Guests members = host.parties[party].members;
  for (const Effect& effect : host.parties[party].protocol.step(event, now_)) {
    if (is<SetExpiry, NoteCommit, NoteEpoch, HoldClients, Redirect>(effect)) continue;
    const GuestIndex* const guest = guest_in(effect);
    carry_out(host, effect, guest != nullptr ? members[raw(*guest)] : GuestIndex{0});
    if (crash_after_ && --*crash_after_ == 0) return crash_agent(host);
  }
}

template <typename P>
void World::crash_agent(Host<P>& host) {
  for (Party<P>& party : host.parties) {
    if (!party.call || party.call->answer || !is<Decide, Confirm>(party.call->request)) continue;
    if (auto* const confirm = std::get_if<Confirm>(&party.call->request)) {
      for (GuestIndex& guest : confirm->alive) guest = party.members[raw(guest)];
    }
    etcd_.orphans.push_back(*party.call);
  }
  host.parties.clear();
  host.local.clear();
  host.linked = false;
  host.life = Host<P>::Life::kAgentDown;
}

}  // namespace caravan::explore
