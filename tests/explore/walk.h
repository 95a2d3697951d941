#pragma once

#include <string>

#include "migration/protocol/protocol.h"
#include "migration/protocol/testing.h"
#include "migration/protocol/timing.h"

namespace caravan::explore {

using namespace protocol;

// Calls `number` or `deadline` with everything in the value that a rule could depend on.
template <typename T>
void walk(const T& value, const auto& number, const auto& deadline) {
  const auto into = [&](const auto& part) { walk(part, number, deadline); };
  if constexpr (In<T, std::string, Duration, destination_copy::Receiving, NewestLease>) {
    // No rule reads a reason. The exploration asks for leases in place of that timer, and never
    // says which it holds.
  } else if constexpr (std::same_as<T, Renew>) {
    deadline(value.asked_at + value.length);
  } else if constexpr (std::same_as<T, source_copy::Copying>) {
    number(value.granting);
    number(value.awaits_registry);
    into(value.headway);
    number(value.stalls);
    deadline(value.suspect_until);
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

}  // namespace caravan::explore
