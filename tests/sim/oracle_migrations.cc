// The Oracle, as it watches the wire and what etcd decides.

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

std::string describe(const wire::Header& header) {
  constexpr size_t kMostCharacters = 300;
  return header.ShortDebugString().substr(0, kMostCharacters);
}

Move::Fate fate_of(const Move::Member& member, Etcd& etcd, bool by_destination) {
  using Fate = Move::Fate;
  const std::optional<Outcome> outcome = outcome_in(etcd, member.round);
  if (!outcome) return Fate::kOpen;
  if (outcome == Outcome::kAbort) return Fate::kAborted;
  const std::optional<records::Arrivals> arrivals = etcd.arrivals(member.round);
  if (!arrivals) return Fate::kUnconfirmed;
  const std::string& name = member.life->spec.name;
  if (std::ranges::count(arrivals->vms(), name) == 0 ||
      std::ranges::count(arrivals->missing(), name) > 0) {
    return Fate::kLeftOut;
  }
  return by_destination && !arrivals->ceded() ? Fate::kConfirmed : Fate::kCeded;
}

}  // namespace

Move& Oracle::move(const std::string& id) {
  const auto found =
      std::ranges::find_if(moves_, [&](const Move& move) { return id.starts_with(move.id); });
  CHECK(found != moves_.end());
  return *found;
}

Move& Oracle::move_started(const api::Migration& status, const api::MigrationOptions& options,
                           Machine& source, Machine& destination) {
  Move& move = moves_.emplace_back(
      Move{status.id(), &source, &destination, options, world_.scheduler.now(), &source.agent()});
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
  const wire::Header& header = crossing.header;
  Chronicle& chronicle = world_.chronicle;
  Move& move = this->move(crossing.migration);
  if (!crossing.forward && crossing.lane == Lane::kControl) follow_landings(move, header);
  if (header.has_heartbeat()) return;
  if (chronicle.tracing()) {
    chronicle.trace("{} {} {}", move.id, crossing.forward ? "->" : "<-", describe(header));
  }

  move.accepted |= header.has_accept() || header.resumed().has_accept();
  if (header.has_accept()) {
    if (header.accept().capacity().linked_frames() > 0) chronicle.reach("a template was linked");
  }
  if (header.has_map() && header.map().first_page() > 0) chronicle.reach("a map came in slices");
  for (const wire::Handover::Guest& handed : header.handover().guests()) {
    if (!handed.on_loan()) chronicle.reach("a full source handed over without a loan");
    if (handed.loan() > 1) chronicle.reach("a guest was lent again");
  }
  if (header.has_returned()) move.frames_requested.clear();  // It has forgotten its faults.
  if (!header.returned().written().pages().empty())
    chronicle.reach("a guest came back with pages that had no receipt");
  if (header.has_declined()) chronicle.reach("a leave was declined");
  if (header.applied().checkpoints_size() > 1) chronicle.reach("checkpoints shared a message");
  if (header.has_frames()) check_frames(move, header.frames());
  if (header.has_fetch()) check_fetch(move, header.fetch());
  if (header.has_refuse()) check_reason(move, header.refuse().reason());
  if (header.has_abort()) check_reason(move, header.abort().reason());
  if (!header.has_leave()) return;
  const std::string round = round_id(move.id, header.leave().round());
  for (const uint32_t guest : header.leave().guests()) {
    Move::Member& member = move.members.at(guest);
    if (member.round != round && (member.fate > Move::Fate::kAborted || member.leave_accepted))
      chronicle.violation("P3: {} gives a second leave for {}", move.id, member.life->spec.name);
    member.give_leave(round);
    member.leave_stands = true;
  }
  follow_fates(move, {});  // A new agent on the destination may have aborted it already.
}

void Oracle::delivered(const Crossing& crossing) {
  const wire::Header& header = crossing.header;
  if (header.has_heartbeat()) return;
  Move& move = this->move(crossing.migration);
  for (const uint32_t guest : header.leave().guests()) move.members.at(guest).leave_heard = true;
  if (header.has_map() && move.share_delivered)
    world_.chronicle.reach("a share arrived before a map");
  move.share_delivered |= !header.frames().shares().empty();

  const uint32_t stamp = std::max(header.frames().stamp(), header.stale().stamp());
  if (stamp > 0 && stamp < move.newest_stamp) {
    world_.chronicle.reach(header.has_stale() ? "a stale list was overtaken"
                                              : "frames were overtaken");
  }
  move.newest_stamp = std::max(move.newest_stamp, stamp);
}

void Oracle::follow_landings(Move& move, const wire::Header& answer) {
  const std::vector<uint32_t> taken_in = std::exchange(move.shares_taken_in, {});
  if (answer.heartbeat().tally().shared_frames_resent() > 0)
    world_.chronicle.violation("P7: a share of {} has landed twice", move.id);
  if (!answer.has_resumed()) return move.shares_landed.insert(taken_in.begin(), taken_in.end());
  world_.chronicle.reach("a migration resumed");
  if (move.leave_sent()) world_.chronicle.reach("a migration resumed after leave was given");
  if (move.shares_sent.size() > move.shares_landed.size() + taken_in.size())
    world_.chronicle.reach("shares were lost with a link");
  move.shares_sent = move.shares_landed;
}

void Oracle::consumed(const Crossing& crossing) {
  for (const uint32_t share : crossing.header.frames().shares())
    move(crossing.migration).shares_taken_in.push_back(share);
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

void Oracle::follow_fates(Move& move, const Etcd::Caller& caller) {
  std::set<Move::Fate> news;
  for (Move::Member& member : move.members) {
    if (member.round.empty() || !member.pending()) continue;
    const Move::Fate fate = fate_of(member, world_.etcd, caller.host == move.destination->name());
    if (std::exchange(member.fate, fate) == fate) continue;
    if (fate == Move::Fate::kAborted) world_.custody.abort_won(move, member, caller);
    if (const std::optional<Names> list = list_in(world_.etcd, member.round))
      member.listed = std::ranges::count(*list, member.life->spec.name) > 0;
    news.insert(fate);
  }
  world_.custody.read_words(move, caller);
  if (news.contains(Move::Fate::kConfirmed)) check_whole(move);
  for (const Move::Fate fate : news) on_fate(move, fate);
}

// A group may be parted only to save a guest that has lost one of its two copies. If that was the
// destination's, the group goes back whole for as long as the source is there to take it.
void Oracle::check_whole(const Move& move) {
  const Time now = world_.scheduler.now();
  const auto lost_at_home = [&](const Move::Member& each) {
    return each.vouched_for_by.empty() && !each.life->whole_on(*move.source, now);
  };
  if (std::ranges::any_of(move.members, lost_at_home)) return;
  const bool may_part = move.options.commit_each() || world_.network.circuit_of(move.id)->severed();
  for (const Move::Member& member : move.members) {
    if (member.fate != Move::Fate::kLeftOut) continue;
    world_.chronicle.reach("a guest was left out of the arrivals");
    const bool lost_there = !member.life->whole_on(*move.destination, now);
    if ((lost_there && may_part) || !member.life->promised) continue;
    world_.chronicle.violation("P8: {} confirms others, but not {}", move.id,
                               member.life->spec.name);
  }
}

}  // namespace caravan::sim
