// How two worlds are told apart.

#include <algorithm>

#include "base/random.h"
#include "explore/steps.h"
#include "migration/protocol/testing.h"
#include "migration/protocol/timing.h"

namespace caravan::explore {
namespace {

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
  } else if constexpr (In<T, source_commit::Recording, source_commit::Abandoning>) {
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
    number(std::ranges::size(value));
    for (const auto& element : value) into(element);
  } else if constexpr (requires { value.protocol; }) {
    // One that has finished has only its word left to see to.
    const auto& state = value.protocol.state();
    if (value.protocol.finished()) {
      into(state.commit);
      into(state.word);
    } else {
      into(state);
    }
    into(value.recovered_round);
    into(value.call);
  } else {
    for_each_field(value, into);
  }
}

}  // namespace

uint64_t World::fingerprint() const {
  uint64_t hash = reinterpret_cast<uintptr_t>(violation_);
  const auto number = [&](uint64_t value) { hash = mix(hash + value + 1); };
  const auto deadline = [&](Instant at) {
    if (at <= now_ || at == kNever) return number(at == kNever ? 1 : 0);
    number(scope_->start == Start::kReady ? (at - now_).count() : is_soon(at) ? 2 : 3);
  };
  const auto all = [&](const auto&... parts) { (walk(parts, number, deadline), ...); };
  all(writes_left_, still_, source_, destination_, link_, etcd_, acknowledged_, refused_,
      died_between_list_and_word_ && faults_ == 1, guest_died_before_list_ && faults_ == 1);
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

}  // namespace caravan::explore
