// The order of steps, and the passing of time.

#include <algorithm>
#include <array>

#include "explore/explorer.h"

namespace caravan::explore {

std::vector<Successor> World::Explorer::run() && {
  step_in_any_order();
  if (!found_.empty()) return std::move(found_);
  found_.reserve(8);
  actor_ = Part::kSource;
  source();
  reconnect();
  strangers();
  actor_ = Part::kDestination;
  destination();
  registry();
  time();
  operators();
  power_cuts();
  return std::move(found_);
}

void World::Explorer::tidy(World& world) {
  world.crash_after_.reset();
  world.arriving_.reset();
  std::erase_if(world.etcd_.orphans,
                [&](const EtcdCall& call) { return !world.etcd_.would_write(call); });
  if (!world.destination_.linked) world.link_.forward.clear();
  if (!world.source_.linked) world.link_.back = world.link_.bulk_back = {};
}

// Once every copy is a resident, nothing is left to get wrong.
bool World::Explorer::anything_at_stake() const {
  const auto waits = [](const Copy& copy) {
    return copy.whole() && copy.standing != Standing::kResident;
  };
  return std::ranges::any_of(world_.source_.copies, waits) ||
         std::ranges::any_of(world_.destination_.copies, waits);
}

World World::Explorer::copy_of_world() {
  if (spare_.empty()) return world_;
  World copy = std::move(spare_.back());
  spare_.pop_back();
  copy = world_;
  return copy;
}

bool World::Explorer::add(World&& next, const char* name, bool progress) {
  tidy(next);
  const uint64_t fingerprint = next.fingerprint();
  if (fingerprint == fingerprint_) {
    spare_.push_back(std::move(next));
    return false;
  }
  found_.push_back({std::move(next), name, fingerprint, progress});
  return true;
}

// It may also be cut short by the agent's death, after any of its effects.
void World::Explorer::may(Part actor, const char* name, const Action& action) {
  World next = copy_of_world();
  next.crash_after_ = SIZE_MAX;
  action(next);
  const size_t all_effects = SIZE_MAX - *next.crash_after_;
  if (add(std::move(next), name, /*progress=*/true)) {
    busy_.insert(actor);
    Successor& added = found_.back();
    if (world_.still_ == actor) {
      added.world.still_.reset();
      added.fingerprint = added.world.fingerprint();
    }
  }
  for (size_t effects = 1; may_fail_ && effects <= all_effects; ++effects) {
    next = copy_of_world();
    ++next.faults_;
    next.still_.reset();
    next.crash_after_ = effects;
    action(next);
    add(std::move(next),
        actor_ == Part::kSource ? "the source's agent dies within a step"
                                : "the destination's agent dies within a step",
        /*progress=*/false);
  }
}

// It need not, but it is no fault of its own.
void World::Explorer::may_happen(const char* name, const Action& action) {
  World next = copy_of_world();
  action(next);
  add(std::move(next), name, /*progress=*/false);
}

void World::Explorer::may_fail(const char* name, const Action& action) {
  if (!may_fail_) return;
  World next = copy_of_world();
  ++next.faults_;
  action(next);
  add(std::move(next), name, /*progress=*/false);
}

// Takes at most one, with no fault: one that makes no difference or, from the audit on, a loan's.
void World::Explorer::step_in_any_order() {
  const auto take = [&](Part actor, const char* name, const Action& action) {
    if (!found_.empty() || world_.still_ == actor) return;
    World next = copy_of_world();
    action(next);
    add(std::move(next), name, /*progress=*/true);
  };
  const bool audited = world_.scope_->start == Start::kAudited;
  const auto is_routine = [&](const auto& host, const Event& event) {
    if (host.parties.empty()) return false;
    const auto& protocol = host.parties.front().protocol;
    if (protocol.state().facts.trouble && is<Died, Failing>(event)) return true;
    if (!audited) return protocol.finished();
    return at_end(protocol.state().commit) ||
           is<Renew, Grant, Recall, Returned, Paused, Checkpoint, Applied>(event);
  };
  const auto& [forward, back, bulk_back] = world_.link_;
  const auto& source = world_.source_;
  const auto& destination = world_.destination_;
  if (!back.empty() && is_routine(source, back.front().event)) {
    take(Part::kSource, "the source receives",
         [](World& next) { receive(next, next.source_, pop(next.link_.back)); });
  }
  if (source.linked && source.parties.front().protocol.finished() && !world_.awaits_last_replies())
    take(Part::kSource, "the link is closed", [](World& next) { lose_link(next, next.source_); });
  if (!forward.empty() && is_routine(destination, forward.front().event))
    take(Part::kDestination, "the destination receives", destination_receives);
  if (destination.linked && !source.linked && destination.parties.front().protocol.finished())
    take(Part::kDestination, "the link is closed",
         [](World& next) { lose_link(next, next.destination_); });
  for (size_t i = 0; i < destination.local.size(); ++i) {
    if (is_routine(destination, destination.local[i]))
      take(Part::kDestination, "a guest on the destination reports",
           [=](World& next) { report(next, pop(next.destination_.local, i)); });
  }
  if (!bulk_back.empty() && is_routine(source, bulk_back.front().event))
    take(Part::kSource, "the source receives",
         [](World& next) { receive(next, next.source_, pop(next.link_.bulk_back)); });
  if (audited && needs_lease())
    take(Part::kDestination, "the destination asks for a lease", asks_for_lease);
}

// Just after each deadline. From the audit on, only after the last short one and the last of all.
std::vector<Instant> World::Explorer::later_instants() const {
  const std::set<Instant> all = world_.deadlines();
  std::vector<Instant> instants;
  for (auto at = all.begin(); at != all.end(); ++at) {
    if (world_.scope_->start == Start::kReady || std::next(at) == all.end() ||
        world_.is_soon(*at) != world_.is_soon(*std::next(at)))
      instants.push_back(*at + 1ns);
  }
  return instants;
}

// Steps come in any order, so a part that stands still is noticed only when time passes. That is
// one fault, whatever comes of it before that part's next step.
void World::Explorer::time() {
  const std::vector<Instant> instants = later_instants();
  for (const Instant instant : instants)
    may_fail("all stands still for a while", [&](World& next) { next.now_ = instant; });
  if (busy_.size() > (world_.scope_->parts_stand_still ? 1 : 0)) return;
  const std::optional<Part> still = busy_.empty() ? std::nullopt : std::optional(*busy_.begin());
  if (still && still == world_.still_ &&
      (instants.empty() || !world_.is_soon(instants.front() - 1ns))) {
    if (still == Part::kSource && falls_silent(&World::destination_)) return;
    if (still == Part::kDestination && falls_silent(&World::source_)) return;
  }
  if (instants.empty()) return;
  const auto pass = [&](World& next) {
    next.now_ = instants.front();
    next.still_ = still;
  };
  constexpr std::array kFaults{"the source stands still", "the destination stands still",
                               "etcd is away"};
  if (still && still != world_.still_) return may_fail(kFaults.at(raw(*still)), pass);
  World next = copy_of_world();
  pass(next);
  add(std::move(next), "time passes", /*progress=*/!still);
}

template <typename P>
bool World::Explorer::falls_silent(Host<P> World::*side) {
  if (!(world_.*side).linked) return false;
  may_happen("the link falls silent", [=](World& next) { lose_link(next, next.*side); });
  return true;
}

std::vector<Successor> World::successors(uint64_t fingerprint, int most_faults,
                                         std::vector<World>& spare) const {
  return Explorer(*this, fingerprint, most_faults, spare).run();
}

}  // namespace caravan::explore
