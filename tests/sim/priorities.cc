#include "sim/priorities.h"

#include <algorithm>
#include <limits>

#include "migration/transfer/map_codec.h"
#include "sim/world.h"

namespace caravan::sim {
namespace {

const std::string& name_of(const Move& move, uint32_t guest) {
  return move.members.at(guest).life->spec.name;
}

int64_t priority_of(const Move& move, uint32_t guest) {
  const auto& priorities = move.options.deadline().priorities();
  const auto found = priorities.find(name_of(move, guest));
  return found == priorities.end() ? 0 : found->second;
}

bool lacks_a_frame(const Copy& copy) {
  for (uint32_t page = 0; page < copy.region().pages(); ++page) {
    if (copy.arena().absent(copy.frame(page))) return true;
  }
  return false;
}

}  // namespace

Priorities::Priorities(World& world) : world_(world) { world.network.taps.push_back(this); }

void Priorities::sent(const Crossing& crossing) {
  const wire::Header& header = crossing.header;
  const uint32_t stamp =
      std::max({header.map().stamp(), header.frames().stamp(), header.stale().stamp()});
  if (header.has_offer()) ledgers_[crossing.migration].templates = header.offer().templates();
  if (header.has_offer()) ledgers_[crossing.migration].claim = header.offer().claim();
  if (header.has_accept()) note_linked(ledgers_[crossing.migration], header.accept());
  if (stamp == 0) return;
  const Move& move = world_.oracle.move(crossing.migration);
  if (!move.options.has_deadline()) return;
  Ledger& ledger = ledgers_[move.id];
  ledger.guests.resize(move.members.size());
  while (ledger.priorities.size() < move.members.size())
    ledger.priorities.push_back(priority_of(move, ledger.priorities.size()));
  if (ledger.next_stamp == 0) ledger.next_stamp = stamp;
  ledger.early[stamp] = {crossing.lane, header};
  while (const auto next = ledger.early.extract(ledger.next_stamp)) {
    ++ledger.next_stamp;
    const auto& [lane, message] = next.mapped();
    if (message.has_map() && move.resumed_at == Time{}) enter(ledger, message.map());
    if (message.has_frames()) check(move, ledger, message.frames(), lane);
    for (const wire::Pages& list : message.stale().pages()) {
      for (const uint32_t page : list.pages()) {
        ledger.guests.at(list.guest()).shares.erase(page);
        ledger.guests.at(list.guest()).pages.insert(page);
      }
    }
  }
}

// Some stamps were lost with the last link, so only what goes stale from now on is known.
void Priorities::delivered(const Crossing& crossing) {
  const auto found = ledgers_.find(crossing.migration);
  if (!crossing.header.has_resumed() || found == ledgers_.end()) return;
  found->second = {
      .templates = found->second.templates, .next_stamp = 0, .reported = found->second.reported};
}

void Priorities::note_linked(Ledger& ledger, const wire::Accept& accept) {
  const int runs = accept.capacity().prepared_frames() > 0 ? ledger.claim.lengths_size() : 0;
  for (uint32_t run = 0, share = 0; std::cmp_less(run, runs); ++run) {
    share += ledger.claim.share_gaps(run);
    for (uint32_t left = ledger.claim.lengths(run); left > 0; --left)
      ledger.shares_sent.insert(share++);
  }
  for (int i = 0; i < std::min(accept.linked_size(), ledger.templates.size()); ++i) {
    for (uint32_t page = 0; page < ledger.templates[i].pages(); ++page) {
      if (get_bit(accept.linked(i), page))
        ledger.shares_sent.insert(ledger.templates[i].first_share() + page);
    }
  }
}

void Priorities::enter(Ledger& ledger, const wire::Map& map) {
  Lack& lack = ledger.guests.at(map.guest());
  const std::vector<MapRun> runs = runs_of(map).value();
  for (const MapRun& run : runs) {
    for (uint32_t i = 0; i < run.pages; ++i) {
      const uint32_t page = run.first_page + i;
      const bool kept = !map.kept().empty() && get_bit(map.kept(), page - map.first_page());
      if (run.kind == MapRun::Kind::kPrivate && !kept) lack.pages.insert(page);
      if (run.kind != MapRun::Kind::kShares) continue;
      const uint32_t share = run.first_share + i;
      if (!ledger.shares_sent.contains(share)) lack.shares[page] = share;
      const int64_t mine = ledger.priorities.at(map.guest());
      int64_t& highest = ledger.share_priorities.try_emplace(share, mine).first->second;
      highest = std::max(highest, mine);
    }
  }
}

// A share has the highest priority among those that map it. A page that a running guest has asked
// for goes by the control lane, and takes nobody's turn.
void Priorities::check(const Move& move, Ledger& ledger, const wire::Frames& frames, Lane lane) {
  int64_t lowest = std::numeric_limits<int64_t>::max();
  const auto cross_off = [&](uint32_t guest, uint32_t page) {
    ledger.guests.at(guest).pages.erase(page);
    lowest = std::min(lowest, ledger.priorities.at(guest));
  };
  for (const wire::Pages& list : frames.private_pages()) {
    for (const uint32_t page : list.pages()) cross_off(list.guest(), page);
  }
  for (const wire::Frames::Undone& undone : frames.undone())
    cross_off(undone.guest(), undone.page());
  for (const uint32_t share : frames.shares()) {
    ledger.shares_sent.insert(share);
    if (ledger.share_priorities.contains(share))
      lowest = std::min(lowest, ledger.share_priorities.at(share));
  }
  if (lane != Lane::kBulk || lowest == std::numeric_limits<int64_t>::max()) return;

  for (uint32_t guest = 0; guest < ledger.guests.size(); ++guest) {
    if (ledger.priorities[guest] <= lowest) continue;
    world_.chronicle.reach("a guest had its turn after one of higher priority");
    const Life& life = *move.members[guest].life;
    Lack& lack = ledger.guests[guest];
    // The stale list of a page that has just left its share may be yet to come.
    std::erase_if(lack.shares, [&](const auto& mapped) {
      return ledger.shares_sent.contains(mapped.second) ||
             life.write_faults[mapped.first] >= move.started;
    });
    // No private page can go until the destination has built its tables.
    const bool pages_may_go = !frames.private_pages().empty() || frames.stamp() > ledger.built_by;
    if (lack.shares.empty() && (lack.pages.empty() || !pages_may_go)) continue;
    world_.chronicle.violation("P12: {} sends frames of priority {} while {} lacks {} pages",
                               move.id, lowest, life.spec.name,
                               lack.pages.size() + lack.shares.size());
  }
  if (!frames.private_pages().empty()) ledger.built_by = std::min(ledger.built_by, frames.stamp());
}

void Priorities::hear(const Move& move, const std::string& speaker, const api::Migration& status) {
  if (!move.options.has_deadline()) return;
  const auto among = [](const auto& names, const std::string& name) {
    return std::ranges::count(names, name) > 0;
  };
  for (const std::string& name : status.committed_vms()) {
    if (among(status.quarantined_vms(), name) || among(status.resolved_vms(), name) ||
        among(status.missing_vms(), name) || !ledgers_[move.id].reported.insert(name).second)
      continue;
    const Move::Member& member = move.member(name);
    const Life& life = *member.life;
    if (!life.promised || life.move != &move) continue;
    const Copy& copy = life.latest_on(*move.destination);
    const bool struck_since = !life.whole_on(*move.destination, world_.scheduler.now());
    if ((member.fate == Move::Fate::kArrived || world_.etcd.restored()) &&
        (struck_since || (copy.is(Standing::kResident) && !lacks_a_frame(copy))))
      continue;
    world_.chronicle.violation("P12: {} says that {} has moved, but it still depends on {}",
                               speaker, name, move.source->name());
  }
}

}  // namespace caravan::sim
