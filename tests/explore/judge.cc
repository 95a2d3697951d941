// What must hold of a world, and how two worlds are told apart.

#include <algorithm>

#include "base/random.h"
#include "explore/steps.h"
#include "migration/protocol/testing.h"
#include "migration/protocol/timing.h"

namespace caravan::explore {
namespace {

using Standing = Copy::Standing;

// Calls `number` or `deadline` with everything in the value that a rule could depend on.
template <typename T>
void walk(const T& value, const auto& number, const auto& deadline) {
  const auto into = [&](const auto& part) { walk(part, number, deadline); };
  if constexpr (In<T, std::string, Duration, destination_copy::Receiving>) {
    // No rule reads a reason, and the exploration asks for leases in place of that timer.
  } else if constexpr (std::same_as<T, Renew>) {
    deadline(value.asked_at + value.length);
  } else if constexpr (std::same_as<T, source_copy::Copying>) {
    number(value.granting);
    number(value.awaits_registry);
  } else if constexpr (std::same_as<T, source_commit::Recording>) {
    into(value.progress);
    into(value.round);
    deadline(value.since + kRegistryWait);
  } else if constexpr (std::same_as<T, Instant>) {
    deadline(value);
  } else if constexpr (std::is_enum_v<T> || std::is_integral_v<T>) {
    number(static_cast<uint64_t>(value));
  } else if constexpr (Variant<T>) {
    number(value.index());
    std::visit(into, value);
  } else if constexpr (Optional<T>) {
    number(value.has_value());
    if (value) into(*value);
  } else if constexpr (Pair<T>) {
    into(value.first);
  } else if constexpr (std::ranges::range<T>) {
    number(value.size());
    for (const auto& element : value) into(element);
  } else if constexpr (requires { value.protocol; }) {
    // One that has finished no longer reads the clock, or its facts.
    const auto& state = value.protocol.state();
    value.protocol.finished() ? into(state.commit) : into(state);
    into(state.loans);
    into(value.members);
    into(value.call);
  } else {
    for_each_field(value, into);
  }
}

const Ended* end_of(const Host<SourceProtocol>& source) {
  if (source.parties.empty() || source.parties.front().recovered_round) return nullptr;
  const auto* over =
      std::get_if<source_commit::Over>(&source.parties.front().protocol.state().commit);
  return over != nullptr ? &over->end : nullptr;
}

}  // namespace

uint64_t World::fingerprint() const {
  uint64_t hash = reinterpret_cast<uintptr_t>(violation_);
  const auto number = [&](uint64_t value) { hash = mix(hash + value + 1); };
  const auto deadline = [&](Instant at) {
    number(at == kNever ? 1 : std::max(at - now_, Duration::zero()).count());
  };
  const auto all = [&](const auto&... parts) { (walk(parts, number, deadline), ...); };
  all(writes_left_, still_, source_, destination_, link_, etcd_, acknowledged_, may_split_);
  return hash;
}

std::set<Instant> World::deadlines() const {
  std::set<Instant> found;
  const auto deadline = [&](Instant at) {
    if (at > now_ && at != kNever) found.insert(at);
  };
  const auto all = [&](const auto&... parts) {
    (walk(
         parts, [](uint64_t) {}, deadline),
     ...);
  };
  all(source_, destination_, link_);
  return found;
}

std::string World::describe() const {
  using protocol::describe;
  std::string text =
      fmt::format("    at {}: {} {}\n", describe(now_), describe(link_), describe(etcd_));
  const auto add = [&](const char* name, const auto& host) {
    text += fmt::format("    {} {}", name, describe(host.copies));
    for (const auto& party : host.parties) text += " " + describe(party.protocol.state());
    text += "\n";
  };
  add("source", source_);
  add("destination", destination_);
  return text;
}

bool World::arrived(GuestIndex guest) const {
  return std::ranges::any_of(etcd_.rounds, [&](const Keys& keys) {
    return keys.arrivals && std::ranges::count(*keys.arrivals, guest) > 0;
  });
}

// The guests for which a word from this host would be true, and given once it is settled who runs
// them.
Guests World::truly_has(Part host) const {
  Guests guests = terms_->all_guests();
  std::erase_if(guests, [&](GuestIndex guest) {
    const Copy& copy = (host == Part::kSource ? source_.copies : destination_.copies)[raw(guest)];
    if (copy.killed || copy.standing == Standing::kNone) return true;
    if (host == Part::kDestination) return !arrived(guest);
    return arrived(guest) || !copy.round || !etcd_.rounds[*copy.round].arrivals;
  });
  return guests;
}

// The one rule.
void World::judge_ending(Part host, GuestIndex guest) {
  const bool at_source = host == Part::kSource;
  const Copy& copy = (at_source ? source_.copies : destination_.copies)[raw(guest)];
  const Copy& other = (at_source ? destination_.copies : source_.copies)[raw(guest)];
  if (copy.killed || copy.memory.vouched_for) return;
  if (!at_source && (!copy.round || etcd_.rounds[*copy.round].outcome == Outcome::kAbort)) return;
  if (at_source) {
    violation_ = other.killed ? "the source ends a guest's last copy, without a true word"
                              : "the source ends a copy without a true word";
  } else if (other.killed && !etcd_.rounds[*copy.round].taken_back) {
    violation_ = "the destination ends a guest's last copy, by its own list";
  } else {
    violation_ = other.killed ? "the destination ends a guest's last copy, without a true word"
                              : "the destination ends a copy without a true word";
  }
}

const char* World::unsafe() const {
  if (violation_ != nullptr) return violation_;
  const Ended* const end = end_of(source_);
  for (const GuestIndex guest : terms_->all_guests()) {
    const Copy& here = source_.copies[raw(guest)];
    const Copy& there = destination_.copies[raw(guest)];
    if (executes(here) && executes(there)) return "P3: a guest executes on both hosts";
    if (here.standing == Standing::kResident && arrived(guest))
      return "P3: the source runs a guest that has moved";
    if (there.standing == Standing::kResident && !arrived(guest))
      return "P3: the destination keeps a guest that etcd does not list";
    if (here.standing != Standing::kNone && !arrived(guest) &&
        here.memory.version < acknowledged_[raw(guest)])
      return "P4: the source's copy lacks a write that a client saw";
    if (end != nullptr &&
        arrived(guest) != is<source_loan::Gone>(source_.parties.front().protocol.loan(guest)))
      return "P9: the source is wrong about which guests have moved";
    if (end != nullptr && end->verdict == Verdict::kCommitted && !arrived(guest))
      return "P9: the source says `committed` of a guest that is not confirmed";
  }
  return nullptr;
}

const char* World::unsettled() const {
  const auto finished = [](const auto& party) { return party.protocol.finished(); };
  if (!std::ranges::all_of(source_.parties, finished)) return "the source never finishes";
  if (!std::ranges::all_of(destination_.parties, finished)) return "the destination never finishes";

  const bool source_died = source_.life == Host<SourceProtocol>::Life::kDead;
  for (uint32_t round = 0; round < etcd_.rounds.size(); ++round) {
    const Keys& keys = etcd_.rounds[round];
    if (keys.outcome == Outcome::kCommit && !keys.arrivals && !source_died &&
        lost_from_round(round).empty())
      return "a commit stays unconfirmed";
  }
  const Guests all = terms_->all_guests();
  for (const GuestIndex guest : all) {
    const Copy& here = source_.copies[raw(guest)];
    const Copy& there = destination_.copies[raw(guest)];
    const Copy& owned = arrived(guest) ? there : here;
    // Whether a guest that has no copy left could have been kept is judged when it loses the last.
    const bool lost = owned.killed || (here.killed && there.standing == Standing::kNone);
    if (here.standing == Standing::kQuarantined) continue;
    if (!lost && (owned.standing != Standing::kResident || !executes(owned)))
      return "a guest runs nowhere, though its owner lives";
    if ((arrived(guest) ? here : there).standing != Standing::kNone)
      return "P5: a copy is left on the host that has lost it";
    if (!terms_->commit_each && !arrived(guest) && !may_split_ &&
        std::ranges::any_of(all, [&](GuestIndex other) { return arrived(other); }))
      return "P8: the group is split";
  }
  return nullptr;
}

std::string World::ending() const {
  const auto count = [&](auto wanted) { return std::ranges::count_if(etcd_.rounds, wanted); };
  const Guests all = terms_->all_guests();
  const auto moved = std::ranges::count_if(all, [&](GuestIndex guest) { return arrived(guest); });
  if (moved == std::ssize(all)) return "committed";
  if (moved > 0) return "split";
  if (count([](const Keys& keys) { return keys.taken_back; }) > 0) return "taken back";
  if (count([](const Keys& keys) { return keys.outcome.has_value(); }) > 0)
    return "aborted in etcd";
  return "aborted alone";
}

}  // namespace caravan::explore
