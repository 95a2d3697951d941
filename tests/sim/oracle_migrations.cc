// The Oracle, as it watches the wire and how migrations end.

#include <algorithm>

#include "sim/oracle.h"
#include "sim/world.h"

namespace caravan::sim {
namespace {

// Between honest hosts, each of these reasons is a bug that the system has caught in itself.
constexpr std::string_view kSelfAccusations[] = {"protocol error", "audit failed",
                                                 "past its limit"};

constexpr std::pair<std::string_view, std::string_view> kPathsByReason[] = {
    {"free of", "a group was refused for its size"},
    {"outgrew", "a group outgrew its destination"},
    {"gave way", "a drain gave way to residents"},
    {"timed out", "a migration timed out"},
    {"cancelled", "a migration was cancelled"},
    {"died on", "a guest's death ended a migration"},
    {"lost the link", "a lost link ended a migration"},
};

std::string describe(const wire::Message& message) {
  constexpr size_t kMostCharacters = 300;
  return message.ShortDebugString().substr(0, kMostCharacters);
}

// An agent knows nothing of a migration that its predecessor closed, or never got to open.
api::Migration status_of(const Move& move, Registry& registry) {
  const auto outbound = move.source->agent().migrations().find(move.id);
  if (outbound.ok()) return (*outbound)->status();
  if (const auto entry = registry.migration(move.id); entry.ok()) return entry->record.status();
  api::Migration unopened;
  unopened.set_state(api::Migration::ABORTED);
  return unopened;
}

}  // namespace

Move& Oracle::move(const std::string& id) {
  const auto found = std::ranges::find(moves_, id, &Move::id);
  CHECK(found != moves_.end());
  return *found;
}

Move& Oracle::move_started(const api::Migration& status, const api::MigrationOptions& options,
                           Machine& source, Machine& destination) {
  Move& move = moves_.emplace_back(
      Move{status.id(), &source, &destination, options, world_.scheduler.now()});
  for (const std::string& name : status.vms()) {
    Life& life = lives_.at(name);
    if (life.move != nullptr && life.move->committed.contains(name) &&
        life.move->source == &destination) {
      world_.chronicle.reach("a guest set out on a return trip");
    }
    life.move = &move;
    const Copy& copy = life.latest_on(source);
    note_write_faults(life, copy);
    std::vector<FrameId>& frames = move.members.emplace_back(Move::Member{&life}).frames;
    for (uint32_t page = 0; page < copy.region().pages(); ++page)
      frames.push_back(copy.frame(page));
  }
  return move;
}

void Oracle::sent(const Crossing& crossing) {
  const wire::Message& message = crossing.message;
  if (message.has_pulse()) return;
  Chronicle& chronicle = world_.chronicle;
  Move& move = this->move(crossing.migration);
  if (chronicle.tracing()) {
    chronicle.trace("{} {} {}", move.id, crossing.forward ? "->" : "<-", describe(message));
  }

  if (message.has_accept()) {
    move.accepted = true;
    if (message.accept().capacity().linked_frames() > 0) chronicle.reach("a template was linked");
  }
  if (message.has_map() && message.map().first_page() > 0) chronicle.reach("a map came in slices");
  if (message.has_handover() && message.handover().checkpoint_pages() == 0) {
    chronicle.reach("a full source handed over without a loan");
  }
  if (message.applied().checkpoints_size() > 1) chronicle.reach("checkpoints shared a parcel");
  if (message.has_frames()) check_frames(move, message.frames());
  if (message.has_fetch()) check_fetch(move, message.fetch());
  if (message.has_refuse()) check_reason(move, message.refuse().reason());
  if (message.has_abort()) check_reason(move, message.abort().reason());
  move.leave_sent |= message.has_leave();
}

void Oracle::delivered(const Crossing& crossing) {
  const wire::Message& message = crossing.message;
  if (message.has_pulse()) return;
  Move& move = this->move(crossing.migration);
  for (const uint32_t guest : message.leave().guests())
    move.given_leave.insert(move.members.at(guest).life);

  if (message.has_map() && move.share_delivered)
    world_.chronicle.reach("a share arrived before a map");
  move.share_delivered |= !message.frames().shares().empty();

  const uint32_t stamp = std::max(message.frames().stamp(), message.stale().stamp());
  if (stamp > 0 && stamp < move.newest_stamp) {
    world_.chronicle.reach(message.has_stale() ? "a stale list was overtaken"
                                               : "frames were overtaken");
  }
  move.newest_stamp = std::max(move.newest_stamp, stamp);
}

void Oracle::check_frames(Move& move, const wire::Frames& frames) {
  if (!move.accepted) world_.chronicle.violation("P6: {} sends frames before admission", move.id);
  for (const uint32_t share : frames.shares()) {
    if (move.shares_sent.insert(share).second) continue;
    world_.chronicle.violation("P7: {} sends share {} twice", move.id, share);
  }
}

void Oracle::check_fetch(Move& move, const wire::Fetch& fetch) {
  world_.chronicle.reach("a lent guest fetched a frame");
  for (const wire::Pages& list : fetch.pages()) {
    const Copy* const copy = &move.members.at(list.guest()).life->latest_on(*move.destination);
    if (copy->is(Standing::kGone) || !copy->alive()) continue;
    for (const uint32_t page : list.pages()) {
      const FrameId frame = copy->frame(page);
      if (!copy->arena().absent(frame)) continue;
      const FrameIdentity identity = move.destination->agent().hypervisor().store().identity(frame);
      if (move.frames_requested.emplace(frame, identity.generation).second) continue;
      world_.chronicle.violation("P7: {} asks twice for the frame under page {} of {}", move.id,
                                 page, copy->name());
    }
  }
}

void Oracle::check_reason(const Move& move, const std::string& reason) {
  for (const std::string_view words : kSelfAccusations) {
    if (reason.find(words) == std::string::npos) continue;
    world_.chronicle.violation("{} ends with: {}", move.id, reason);
  }
  for (const auto& [words, path] : kPathsByReason) {
    if (reason.find(words) != std::string::npos) world_.chronicle.reach(path);
  }
}

void Oracle::collect_endings() {
  for (Move& move : moves_) {
    if (move.ending || !move.source->agent().serving()) continue;
    api::Migration status = status_of(move, world_.etcd.truth());
    if (!is_final(status)) continue;
    move.ending = std::move(status);
    check_ending(move);
  }
}

void Oracle::check_ending(const Move& move) {
  Chronicle& chronicle = world_.chronicle;
  const api::Migration& status = *move.ending;
  const std::string& state = api::Migration::State_Name(status.state());
  chronicle.trace("{} is {}: {}", move.id, state, status.reason());
  check_reason(move, status.reason());
  const bool said_committed = status.state() == api::Migration::COMMITTED;
  const std::set<std::string> listed(status.committed_vms().begin(), status.committed_vms().end());
  std::set<std::string> committed = move.committed;
  // A deletion that reached etcd late has left no record for the commit to change.
  for (const Life* const life : move.given_leave) {
    const std::string& name = life->spec.name;
    if (life->deleted() && listed.contains(name)) committed.insert(name);
    const bool undone = move.taken_back.contains(name) || life->deleted();
    if (undone && !listed.contains(name)) committed.erase(name);
    if (move.taken_back.contains(name) && listed.contains(name))
      chronicle.violation("P8: {} lists {} as committed, but took it back", move.id, name);
  }
  const bool any_committed = !committed.empty();
  const bool all_committed = committed.size() == move.members.size();
  if (said_committed != all_committed ||
      (any_committed && !all_committed && !move.options.commit_each() && move.taken_back.empty())) {
    chronicle.violation("P8: the operator is told that {} is {}, and etcd disagrees", move.id,
                        state);
  }
  if (listed != committed) {
    chronicle.violation("P8: {} lists {} VMs as committed, not {}", move.id, listed.size(),
                        committed.size());
  }
  if (status.shared_frames_resent() > 0) chronicle.violation("P7: {} resent shares", move.id);

  if (move.leave_sent && !any_committed) chronicle.reach("an abort won after leave was given");
  if (any_committed && !said_committed) chronicle.reach("an abort kept the rounds before it");
  if (status.state() == api::Migration::FITS) chronicle.reach("a dry run fitted");
  if (said_committed) chronicle.reach("committed " + move.manner());
}

}  // namespace caravan::sim
