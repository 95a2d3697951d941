#pragma once

// States, events and effects are plain aggregates, so tests can print and hash any of them.

#include <cxxabi.h>
#include <fmt/format.h>

#include <cstdlib>
#include <memory>
#include <ranges>
#include <typeinfo>

#include "migration/protocol/protocol.h"

namespace caravan::protocol {

template <typename T>
concept Variant = requires {
  std::variant_size<T>::value;
};
template <typename T>
concept Optional = requires(T value) {
  value.has_value();
};
template <typename T>
concept Pair = requires(T value) {
  value.second;
};
template <typename T>
concept Struct = std::is_aggregate_v<T> && !std::ranges::range<T>;

template <Struct T>
void for_each_field(const T& value, auto visit) {
  constexpr size_t kFields = [] {
    if constexpr (requires { T{{}, {}, {}, {}, {}, {}, {}, {}, {}, {}}; }) return 10;
    if constexpr (requires { T{{}, {}, {}, {}, {}, {}, {}, {}, {}}; }) return 9;
    if constexpr (requires { T{{}, {}, {}, {}, {}, {}, {}, {}}; }) return 8;
    if constexpr (requires { T{{}, {}, {}, {}, {}, {}, {}}; }) return 7;
    if constexpr (requires { T{{}, {}, {}, {}, {}, {}}; }) return 6;
    if constexpr (requires { T{{}, {}, {}, {}, {}}; }) return 5;
    if constexpr (requires { T{{}, {}, {}, {}}; }) return 4;
    if constexpr (requires { T{{}, {}, {}}; }) return 3;
    if constexpr (requires { T{{}, {}}; }) return 2;
    return std::is_empty_v<T> ? 0 : 1;
  }();
  const auto visit_all = [&](const auto&... fields) { (visit(fields), ...); };
  if constexpr (kFields == 1) {
    const auto& [a] = value;
    visit_all(a);
  } else if constexpr (kFields == 2) {
    const auto& [a, b] = value;
    visit_all(a, b);
  } else if constexpr (kFields == 3) {
    const auto& [a, b, c] = value;
    visit_all(a, b, c);
  } else if constexpr (kFields == 4) {
    const auto& [a, b, c, d] = value;
    visit_all(a, b, c, d);
  } else if constexpr (kFields == 5) {
    const auto& [a, b, c, d, e] = value;
    visit_all(a, b, c, d, e);
  } else if constexpr (kFields == 6) {
    const auto& [a, b, c, d, e, f] = value;
    visit_all(a, b, c, d, e, f);
  } else if constexpr (kFields == 7) {
    const auto& [a, b, c, d, e, f, g] = value;
    visit_all(a, b, c, d, e, f, g);
  } else if constexpr (kFields == 8) {
    const auto& [a, b, c, d, e, f, g, h] = value;
    visit_all(a, b, c, d, e, f, g, h);
  } else if constexpr (kFields == 9) {
    const auto& [a, b, c, d, e, f, g, h, i] = value;
    visit_all(a, b, c, d, e, f, g, h, i);
  } else if constexpr (kFields == 10) {
    const auto& [a, b, c, d, e, f, g, h, i, j] = value;
    visit_all(a, b, c, d, e, f, g, h, i, j);
  }
}

template <typename T>
std::string name_of() {
  const std::unique_ptr<char, decltype(&std::free)> full(
      abi::__cxa_demangle(typeid(T).name(), nullptr, nullptr, nullptr), std::free);
  const std::string name = full.get();
  return name.substr(name.rfind(':') + 1);
}

// Such as "Lent(1 no 0 - no)". Reasons are for people, and are left out.
template <typename T>
std::string describe(const T& value) {
  std::vector<std::string> parts;
  const auto add = [&](const auto& part) {
    if (std::string text = describe(part); !text.empty()) parts.push_back(std::move(text));
  };
  if constexpr (std::same_as<T, std::string>) {
    return "";
  } else if constexpr (std::same_as<T, Instant>) {
    return value == kNever ? "never" : fmt::format("{}ms", value.time_since_epoch() / 1ms);
  } else if constexpr (std::same_as<T, Duration>) {
    return fmt::format("{}ms", value / 1ms);
  } else if constexpr (std::same_as<T, bool>) {
    return value ? "yes" : "no";
  } else if constexpr (std::same_as<T, Outcome>) {
    return value == Outcome::kCommit ? "commit" : "abort";
  } else if constexpr (std::same_as<T, Conclusion>) {
    return std::array{"aborted", "refused", "fits", "committed", "unconfirmed"}.at(raw(value));
  } else if constexpr (std::is_enum_v<T> || std::is_integral_v<T>) {
    return std::to_string(static_cast<uint64_t>(value));
  } else if constexpr (Variant<T>) {
    return std::visit([](const auto& each) { return describe(each); }, value);
  } else if constexpr (Optional<T>) {
    return value ? describe(*value) : "-";
  } else if constexpr (Pair<T>) {
    return describe(value.first) + ":" + describe(value.second);
  } else if constexpr (std::ranges::range<T>) {
    for (const auto& element : value) add(element);
    return fmt::format("[{}]", fmt::join(parts, " "));
  } else {
    for_each_field(value, add);
    if constexpr (requires { value.attempt; }) {  // The first goes without saying.
      if (value.attempt == 0) parts.pop_back();
    }
    return name_of<T>() + (parts.empty() ? "" : fmt::format("({})", fmt::join(parts, " ")));
  }
}

// Tables of rules. Each row is tried at 10 s, in a group of two guests.

inline constexpr GuestIndex kA{0};
inline constexpr GuestIndex kB{1};
constexpr Instant at(Duration time) { return Instant{time}; }

inline const Facts kAlone{.link = link::Over{}, .trouble = GiveUp{}};
inline const Facts kSuspended{.link = link::Suspended{}};
inline const Facts kTroubled{.trouble = GiveUp{}};

template <typename State>
struct Row {
  State state;
  Event event;
  // The next state, if it changes; then the effects; then, after a "!", the events that are raised.
  std::string expected;
  Facts facts;
  Guests dead;
};

// A host that can run all but these.
inline auto all_but(Guests dead) {
  return [dead = std::move(dead)](GuestIndex guest) {
    return contains(dead, guest) ? Holding::kNothing : Holding::kRunnable;
  };
}

template <typename State>
std::string outcome_of(const Row<State>& row, const Terms& terms) {
  const auto look = all_but(row.dead);
  Reaction reaction{terms, row.facts, at(10s), look};
  std::optional<State> next;
  if constexpr (requires { react(row.state, kA, row.event, reaction); }) {
    next = react(row.state, kA, row.event, reaction);
  } else {
    next = react(row.state, row.event, reaction);
  }
  std::vector<std::string> parts;
  if (next && describe(*next) != describe(row.state)) parts.push_back(describe(*next));
  for (const Effect& effect : reaction.effects) parts.push_back(describe(effect));
  for (const Event& event : reaction.raised) parts.push_back("!" + describe(event));
  return fmt::format("{}", fmt::join(parts, ", "));
}

// The rows that do not hold, for people to read.
template <typename State>
std::string failures(const std::vector<Row<State>>& table, Terms terms = {}) {
  terms.vms = {"a", "b"};
  std::string text;
  for (const Row<State>& row : table) {
    if (const std::string outcome = outcome_of(row, terms); outcome != row.expected) {
      text +=
          fmt::format("{} on {} gives \"{}\"\n", describe(row.state), describe(row.event), outcome);
    }
  }
  return text;
}

}  // namespace caravan::protocol
