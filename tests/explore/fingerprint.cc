// How two worlds are told apart.

#include <algorithm>

#include "base/random.h"
#include "explore/steps.h"
#include "explore/walk.h"
#include "migration/protocol/timing.h"

namespace caravan::explore {

uint64_t World::fingerprint() const {
  uint64_t hash = reinterpret_cast<uintptr_t>(violation_);
  const auto number = [&](uint64_t value) {
    hash = (hash + value + 1) * 0x9e3779b97f4a7c15;
    hash ^= hash >> 32;
  };
  const auto deadline = [&](Instant at) {
    if (at <= now_ || at == kNever) return number(at == kNever ? 1 : 0);
    number(scope_->start == Start::kReady ? (at - now_).count() : is_soon(at) ? 2 : 3);
  };
  const auto all = [&](const auto&... parts) { (walk(parts, number, deadline), ...); };
  all(write_, still_, source_, destination_, link_, etcd_, acknowledged_, refused_, leave_revoked_,
      died_between_list_and_word_ && faults_ == 1, guest_died_before_takeover_ && faults_ == 1,
      ended_for_silence_);
  return mix(hash);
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
