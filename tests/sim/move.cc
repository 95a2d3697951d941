#include "sim/move.h"

#include <algorithm>
#include <unordered_map>

#include "sim/world.h"

namespace caravan::sim {

Move::Member& Move::member(const std::string& name) { return members[places.at(name)]; }

const Move::Member& Move::member(const std::string& name) const {
  return const_cast<Move&>(*this).member(name);
}

void Move::Member::give_leave(const std::string& in_round, uint32_t at_attempt) {
  if (round == in_round && attempt == at_attempt) return;
  round = in_round;
  attempt = at_attempt;
  fate = Fate::kOpen;  // Its last round was abandoned.
  leave_heard = leave_accepted = false;
}

bool Move::may_commit(const Member& member) const {
  const auto lost = [&](const Member& each) {
    return each.round == member.round &&
           !each.life->whole_on(*source, source->world().scheduler.now());
  };
  return member.leave_heard || (!member.round.empty() && std::ranges::any_of(members, lost));
}

Machine& Move::other_end(const Machine& one) const {
  return &one == source ? *destination : *source;
}

std::set<std::string> Move::rounds() const {
  std::set<std::string> ids;
  for (const Member& member : members) {
    if (!member.round.empty()) ids.insert(member.round);
  }
  return ids;
}

const Machine* Move::runner(const Member& member) const {
  if (member.fate < Fate::kListed) return nullptr;
  return member.fate == Fate::kLeftOut ? source : destination;
}

bool Move::left_to_operator(const Member& member) const {
  return cancelled && member.refused && member.life->latest_on(*source).metadata().quarantined;
}

bool Move::leave_sent() const {
  return std::ranges::any_of(members, [](const Member& member) { return !member.round.empty(); });
}

TemplatePages template_pages_in(const Arena& arena) {
  const TemplateIndex index(arena);
  TemplatePages pages;
  for (uint32_t frame = 0; const TemplateIndex::Mark& mark : index.marks()) {
    if (mark.slot != TemplateSlot{}) pages[FrameId{frame}] = {mark.slot, mark.page};
    ++frame;
  }
  return pages;
}

std::string Move::find_change_of_structure(const Machine& machine) const {
  const auto twins = [](const TemplatePages& pages, FrameId one, FrameId other) {
    return pages.contains(one) && pages.contains(other) && pages.at(one) == pages.at(other);
  };
  std::unordered_map<FrameId, FrameId> came_from;
  std::unordered_map<FrameId, FrameId> went_to{{kZeroFrame, kZeroFrame}};
  for (const Member& member : members) {
    const Life* const life = member.life;
    const Copy* const copy = life->copy_that_is(Standing::kResident);
    if (life->move != this || copy == nullptr || &copy->machine() != &machine) continue;
    // An operator may revive what an earlier move left behind, of which these frames say nothing.
    const bool came_by_this_move = &machine == destination && !member.round.empty();
    if (life->revived_on == machine.name() && &machine != source && !came_by_this_move) continue;
    // Without sharing a lent guest writes with no fault, so even its copy at home may split unseen.
    const bool keeps_sharing =
        !options.no_sharing() || (&machine == source && !ran_on_loan.contains(life));
    for (uint32_t page = 0; page < member.frames.size(); ++page) {
      const FrameId before = member.frames[page];
      const FrameId after = copy->frame(page);
      const FrameId others_before = came_from.try_emplace(after, before).first->second;
      if (others_before != before && !twins(template_pages, others_before, before)) {
        return fmt::format("page {} of {} shares a frame that it did not", page, copy->name());
      }
      // VMs that have since been saved in different files share no longer.
      if (!keeps_sharing || std::max(life->write_faults[page], life->saved_at) >= started) continue;
      const FrameId others_after = went_to.try_emplace(before, after).first->second;
      if (others_after != after && !twins(template_pages_in(copy->arena()), others_after, after)) {
        return fmt::format("page {} of {} has left its share unwritten", page, copy->name());
      }
    }
  }
  return "";
}

std::vector<std::shared_ptr<Outbound>> Move::outbounds() const {
  std::vector<std::shared_ptr<Outbound>> found;
  if (!source->agent().serving()) return found;
  std::set ids = {id};
  for (const Member& member : members)
    ids.insert(member.life->latest_on(*source).metadata().migration.str());
  for (const std::string& each : ids) {
    const auto outbound = source->agent().migrations().find(each);
    if (outbound.ok() && each.starts_with(id)) found.push_back(*outbound);
  }
  return found;
}

std::string Move::manner() const {
  return fmt::format("in mode {}{}", api::MigrationOptions::Mode_Name(options.mode()),
                     options.commit_each() ? ", each on its own" : "");
}

}  // namespace caravan::sim
