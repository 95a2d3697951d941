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

Move::Fate fate_in(Etcd& etcd, const Move& move, const Move::Member& member) {
  using Fate = Move::Fate;
  if (member.attempt < retractions_in(etcd, member.round)) return Fate::kAborted;
  const std::optional<Outcome> outcome = outcome_in(etcd, member.round);
  if (!outcome) return Fate::kOpen;
  if (outcome == Outcome::kAbort) return Fate::kAborted;
  const std::optional<Names> list = list_in(etcd, member.round);
  if (!list) return Fate::kUnlisted;
  const std::string& name = member.life->spec.name;
  if (std::ranges::count(*list, name) == 0) return Fate::kLeftOut;
  // A guest that has arrived keeps that fate, so the source cannot reclaim it unnoticed.
  if (is_reclaimed_in(etcd, member.round, name)) return Fate::kLeftOut;
  const std::optional<Word> word = word_in(etcd, member.round, *move.destination);
  if (!word) return Fate::kListed;
  return std::ranges::count(word->refused, name) > 0 ? Fate::kLeftOut : Fate::kUnvouched;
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
    if (move.members.empty()) move.template_pages = template_pages_in(copy.arena());
    move.places[life.spec.name] = move.members.size();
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
    move.link = world_.network.circuit_of(move.id);
    if (header.accept().capacity().linked_frames() > 0) chronicle.reach("a template was linked");
  }
  if (header.has_map() && header.map().first_page() > 0) chronicle.reach("a map came in slices");
  for (const wire::Handover::Guest& handed : header.handover().guests()) {
    if (!handed.on_loan()) chronicle.reach("a full source handed over without a loan");
    if (handed.loan() > 1) chronicle.reach("a guest was lent again");
    Move::Member& member = move.members.at(handed.guest());
    if (member.fate == Move::Fate::kAborted) member.leave_stands = false;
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
  if (header.has_failing()) check_reason(move, header.failing().reason());
  if (!header.has_leave()) return;
  if (header.leave().attempt() > 0) chronicle.reach("a whole group was tried again");
  const std::string round = round_id(move.id, header.leave().round());
  for (const uint32_t guest : header.leave().guests()) {
    Move::Member& member = move.members.at(guest);
    const bool may_win =
        member.fate == Move::Fate::kOpen && member.leave_accepted && !world_.etcd.restored();
    const bool same = member.round == round && member.attempt == header.leave().attempt();
    if (!same && (member.fate > Move::Fate::kAborted || may_win))
      chronicle.violation("P3: {} gives a second leave for {}", move.id, member.life->spec.name);
    member.give_leave(round, header.leave().attempt());
    member.leave_stands = true;
  }
  follow_fates(move, {});  // A new agent on the destination may have aborted it already.
}

void Oracle::delivered(const Crossing& crossing) {
  const wire::Header& header = crossing.header;
  if (header.has_heartbeat()) return;
  Move& move = this->move(crossing.migration);
  for (const uint32_t guest : header.leave().guests()) move.members.at(guest).leave_heard = true;
  // Until it heard this, the source may have gone on sending by a link that the destination had
  // left.
  if (header.has_resumed()) move.shares_sent = move.shares_landed;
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
  move.resumed_at = world_.scheduler.now();
  move.link = world_.network.circuit_of(move.id);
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
  if (!frames.undone().empty()) world_.chronicle.reach("an undone page was shared again");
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
  if (world_.etcd.restored() && reason.ends_with("the migration that the registry has")) return;
  for (const std::string_view words : kSelfAccusations) {
    if (reason.find(words) == std::string::npos) continue;
    world_.chronicle.violation("{} ends with: {}", move.id, reason);
  }
  for (const auto& [words, path] : kPathsByReason) {
    if (reason.find(words) != std::string::npos) world_.chronicle.reach(path);
  }
}

void Oracle::follow_fates(Move& move, const Etcd::Caller& caller) {
  using Fate = Move::Fate;
  if (world_.etcd.restored()) {
    for (Move::Member& member : move.members) {
      if (!member.round.empty() && fate_in(world_.etcd, move, member) == Fate::kAborted)
        member.fate = Fate::kAborted;
    }
    return world_.custody.read_words(move, caller);
  }
  // A new agent goes by etcd, though the leave may never have reached the wire.
  if (move.started_by->process().dead) {
    for (const auto& [name, round] : leaves_in(world_.etcd, move))
      move.member(name).give_leave(round, retractions_in(world_.etcd, round));
  }
  std::set<Fate> news;
  std::set<std::string> listed_rounds;
  for (Move::Member& member : move.members) {
    if (member.round.empty() || (!member.pending() && member.fate != Fate::kUnvouched)) continue;
    const Fate fate = fate_in(world_.etcd, move, member);
    const Fate before = std::exchange(member.fate, fate);
    if (before == fate) continue;
    news.insert(fate);
    if (fate == Fate::kAborted) world_.custody.abort_won(move, member, caller);
    if (before == Fate::kListed && fate == Fate::kUnlisted) {
      member.withdrawn = true;
      world_.chronicle.reach("a list was withdrawn");
    } else if (fate == Fate::kUnlisted) {
      member.won_at = world_.scheduler.now();
    }
    if (before != Fate::kUnlisted) continue;
    member.ceded = fate == Fate::kListed && caller.host == move.source->name();
    listed_rounds.insert(member.round);
  }
  world_.custody.read_words(move, caller);
  for (const std::string& round : listed_rounds) check_list(move, round, caller);
  for (const Fate fate : news) on_fate(move, fate);
}

// A host claims every guest that it holds, and none that it had lost by the commit. The destination
// parts a group only if the source cannot take it back whole.
void Oracle::check_list(const Move& move, const std::string& round, const Etcd::Caller& caller) {
  const Time now = world_.scheduler.now();
  const Machine& writer = caller.host == move.source->name() ? *move.source : *move.destination;
  bool claims = false;
  bool cedes = false;
  bool source_has_all = true;
  for (const Move::Member& member : move.members) {
    const Life& life = *member.life;
    if (member.round != round) continue;
    source_has_all &= life.whole_on(*move.source, now);
    if (!life.promised) continue;
    const bool claimed = move.runner(member) == &writer;
    (claimed ? claims : cedes) = true;
    if (claimed ? life.whole_on(writer, member.won_at) : !life.whole_on(writer, now)) continue;
    world_.chronicle.violation("P8: the list of {} {} {}, which it {}", writer.name(),
                               claimed ? "claims" : "cedes", life.spec.name,
                               claimed ? "had lost" : "holds");
  }
  if (&writer == move.source || !claims || !cedes) return;
  world_.chronicle.reach("a guest was left out of the arrivals");
  // A list that is on its way to etcd cannot be called back by a link that comes later.
  const bool linked = !move.link->severed() && move.resumed_at < caller.began_at;
  if (source_has_all && !move.options.commit_each() && linked)
    world_.chronicle.violation("P8: {} parts a group that could go back whole", move.id);
}

}  // namespace caravan::sim
