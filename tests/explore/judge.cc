// What must hold of a world. The judge goes by what each host really has, and knows none of the
// protocol's reasons.

#include <algorithm>

#include "explore/steps.h"

namespace caravan::explore {
namespace {

const Ended* end_of(const Host<SourceProtocol>& source) {
  if (source.parties.empty() || source.parties.front().recovered_round) return nullptr;
  const auto* over =
      std::get_if<source_commit::Over>(&source.parties.front().protocol.state().commit);
  return over != nullptr ? &over->end : nullptr;
}

bool has(const std::vector<Copy>& copies, Standing standing) {
  return std::ranges::count(copies, standing, &Copy::standing) > 0;
}

template <typename P>
bool finished(const Host<P>& host) {
  return std::ranges::all_of(host.parties,
                             [](const auto& party) { return party.protocol.finished(); });
}

}  // namespace

// The list gives each guest of its round to one host, and the destination may refuse its own.
// If the source reclaims one wrongly, that shows as a guest that the destination keeps or has run.
std::optional<Part> World::settled_owner(GuestIndex guest) const {
  if (contains(etcd_.reclaimed, guest)) return Part::kSource;
  if (etcd_.lists(guest)) return contains(refused_, guest) ? Part::kSource : Part::kDestination;
  const auto left_out = [&](const Keys& keys) {
    return keys.arrivals && contains(keys.guests, guest);
  };
  if (std::ranges::any_of(etcd_.rounds, left_out)) return Part::kSource;
  return std::nullopt;
}

// As it is sent, over the link or to etcd.
void World::judge_word(Part host, const Word& word) {
  add_to(refused_, word.refused);
  for (const GuestIndex guest : word.alive) {
    const Copy& copy = copy_on(host, guest);
    if (!copy.whole() || copy.standing == Standing::kQuarantined)
      violation_ = "a host says that it has a guest alive, and has not";
    if (settled_owner(guest) != host)
      violation_ = "a host gives its word for a guest that is not settled as its own";
  }
}

// The one rule. Its only exception is an operator's order.
void World::judge_end_of_copy(Part host, GuestIndex guest) {
  const Copy& copy = copy_on(host, guest);
  if (!copy.whole() || contains(etcd_.deleted, guest)) return;
  if (host == Part::kSource) {
    if (!contains(source_.vouched_for, guest))
      violation_ = "the source ends a whole copy without the destination's word";
  } else if (copy.round && !etcd_.voids_leave_of(copy)) {
    if (!contains(destination_.vouched_for, guest))
      violation_ = "the destination ends a whole copy that has leave, without the source's word";
  }
}

// The source has just said that it has the guest. The stopped copy of a group is the first to end.
void World::judge_kill(GuestIndex guest) {
  const Copy& copy = copy_on(Part::kDestination, guest);
  const bool goes_with_group = !ended_for_silence_.empty() && !terms_->commit_each;
  if (copy.standing == Standing::kResident || !(copy.stopped || goes_with_group))
    violation_ = "the destination kills a guest that runs";
  if (!copy_on(Part::kSource, guest).whole())
    violation_ = "the destination kills a copy that the source did not have alive";
}

// Before the commit, an `abort` may win, and so end the copies that the destination has.
void World::judge_abort_by_source(uint32_t round) {
  if (round < etcd_.rounds.size() && etcd_.rounds[round].outcome) return;
  for (const GuestIndex guest : without(terms_->all_guests(), etcd_.deleted)) {
    const Copy& there = copy_on(Part::kDestination, guest);
    if (!copy_on(Part::kSource, guest).whole() && there.standing == Standing::kInDoubt &&
        there.round == round && !etcd_.voids_leave_of(there))
      violation_ = "the source proposes `abort`, though it has lost a guest that has leave";
  }
}

const char* World::unsafe() const {
  if (violation_ != nullptr) return violation_;
  if (const char* const wrong = write_is_wrong()) return wrong;
  const Ended* const end = end_of(source_);
  for (const GuestIndex guest : terms_->all_guests()) {
    const Copy& here = copy_on(Part::kSource, guest);
    const Copy& there = copy_on(Part::kDestination, guest);
    const bool moved = settled_owner(guest) == Part::kDestination;
    if (executes(here) && executes(there)) return "P3: a guest executes on both hosts";
    if (here.standing == Standing::kResident && moved)
      return "P3: the source runs a guest that has moved";
    if (there.standing == Standing::kResident && !moved)
      return "P3: the destination keeps a guest that is not its own";
    if (here.standing == Standing::kLent && executes(here) && there.whole() &&
        !(scope_->disks && there.standing == Standing::kQuarantined))
      return "P3: a guest runs ahead on the source, though the destination has a copy";
    if (here.whole() && !moved && here.memory.version < acknowledged_[raw(guest)])
      return "P4: the source's copy lacks a write that a client saw";
    if (end == nullptr || contains(etcd_.deleted, guest)) continue;
    const bool given_up = is<source_loan::Gone>(source_.parties.front().protocol.loan(guest));
    if (given_up ? !etcd_.lists(guest) : moved)
      return "P9: the source is wrong about which guests have moved";
    // A copy in quarantine says that the destination has lost the guest, which it must have said.
    if (end->verdict == Conclusion::kCommitted && !contains(source_.vouched_for, guest) &&
        (here.standing != Standing::kQuarantined || !etcd_.has_word_on(guest)) && !here.killed)
      return "P9: the source says `committed` of a guest for which it has no word";
  }
  return nullptr;
}

bool World::parted() const {
  return has(source_.copies, Standing::kResident) && has(destination_.copies, Standing::kResident);
}

bool World::needs_operator() const {
  return has(source_.copies, Standing::kQuarantined) ||
         has(destination_.copies, Standing::kQuarantined);
}

void World::judge_need_of_operator() {
  if (faults_ <= 1 && !died_between_list_and_word_) violation_ = "a single fault needs an operator";
}

// A host that has died may be gone for good.
const char* World::unsettled() const {
  if (!finished(destination_)) return "the destination never finishes";
  if (awaits_last_replies()) return "P4: a request breaks, though there was no fault";
  // A source that has lost all of a round leaves the outcome to the destination, which may have it.
  const bool defers = destination_.life == Life::kDead &&
                      std::ranges::any_of(source_.copies, &Copy::killed) &&
                      std::ranges::none_of(source_.copies, &Copy::awaits_outcome);
  if (!finished(source_) && !defers) return "the source never finishes";
  for (const Part host : {Part::kSource, Part::kDestination}) {
    for (const GuestIndex guest : terms_->all_guests()) {
      const Copy& copy = copy_on(host, guest);
      if (copy.standing == Standing::kQuarantined) {
        if (has_doubtful_disk(guest)) continue;
        if (copy_on(peer_of(host), guest).whole() || contains(etcd_.deleted, guest) ||
            (host == Part::kSource && etcd_.refuses(guest)))
          return "P5: a copy stays in quarantine for no reason";
      } else if (copy.whole() && (copy.standing != Standing::kResident || !executes(copy))) {
        return "a whole copy neither runs nor is in quarantine";
      }
    }
  }

  if (faults_ <= 1 && needs_operator() && !died_between_list_and_word_)
    return "a single fault needs an operator";
  if (!parted() || terms_->commit_each) return nullptr;
  if (faults_ == 1 && guest_died_before_takeover_)
    return "P8: the group is parted by a death that came before the takeover";
  // The destination keeps a deleted guest that the source no longer has, until it hears of that.
  const bool lost_there = std::ranges::count(destination_.copies, true, &Copy::killed) >
                              std::ssize(ended_for_silence_) ||
                          (!ended_for_silence_.empty() && !etcd_.deleted.empty());
  if (std::ranges::none_of(source_.copies, &Copy::killed) && !lost_there)
    return "P8: the group is parted, though no guest has lost a copy";
  return nullptr;
}

std::string World::ending() const {
  const auto any = [&](auto wanted) { return std::ranges::any_of(etcd_.rounds, wanted); };
  if (needs_operator()) return "quarantined";
  if (parted()) return "parted";
  if (!ended_for_silence_.empty() && faults_ == 1) return "a silent copy ended";
  if (write_ && write_->fate == Write::Fate::kSentOn) return "a write was sent on";
  const Guests all = terms_->all_guests();
  if (std::ranges::all_of(
          all, [&](GuestIndex guest) { return settled_owner(guest) == Part::kDestination; }))
    return leave_revoked_ ? "committed at the second try" : "committed";
  if (any([](const Keys& keys) {
        return keys.withdrawn && !keys.withdrawn->empty() && keys.retractions > 0;
      }))
    return "withdrawn at the second try";
  if (any([](const Keys& keys) { return keys.arrivals.has_value(); })) return "taken back";
  if (any([](const Keys& keys) { return keys.outcome.has_value(); })) return "aborted in etcd";
  return "aborted alone";
}

}  // namespace caravan::explore
