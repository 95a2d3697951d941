// Guests that have disks, by the rules of agent/disks/disk_custody.h. A file that names a round is
// never tidied up here, since the power may fail before the agent gets to that.

#include "explore/explorer.h"

namespace caravan::explore {

void World::secure_disks(const EtcdCall& call) {
  if (!scope_->disks) return;
  if (const auto* record = std::get_if<Record>(&call.request); record != nullptr && call.answer) {
    for (const GuestIndex guest : record->round.guests) {
      source_.files[raw(guest)] = {
          .standing = Standing::kLent, .round = call.round, .attempt = record->round.attempt};
    }
  }
  if (call.by != Part::kDestination) return;
  for (const GuestIndex guest : terms_->all_guests()) {
    const Copy& copy = copy_on(Part::kDestination, guest);
    Copy& file = destination_.files[raw(guest)];
    if (copy.standing == Standing::kResident) file = {};
    if (copy.standing == Standing::kInDoubt && !is<Decide>(call.request))
      file = {.standing = Standing::kQuarantined, .round = copy.round, .attempt = copy.attempt};
  }
}

// A disk that names no round is a resident, which an operator may start at once.
void World::Explorer::power_cuts() {
  if (!world_.scope_->disks) return;
  const auto cut = [](World& next, auto& host) {
    next.crash_agent(host);
    next.now_ += kLeaseWait;  // It takes that long to boot.
    for (size_t i = 0; Copy & copy : host.copies) {
      const Copy& file = host.files[i++];
      const uint64_t version = copy.memory.version;
      const bool own = host.kPart == Part::kSource;
      if (file.whole() && !(own && copy.killed)) {
        copy = file;
      } else if (own ? copy.whole() : copy.standing == Standing::kResident) {
        copy = {Standing::kResident, /*running=*/true};
      } else if (copy.whole()) {
        copy = {.killed = true};
      }
      copy.memory.version = version;
    }
  };
  if (world_.source_.life != Life::kDead)
    may_fail("the source loses power", [&](World& next) { cut(next, next.source_); });
  const auto records = [](const auto& party) {
    return party.call && is<Record>(party.call->request);
  };
  if (std::ranges::any_of(world_.source_.parties, records)) {
    may_fail("the source loses power before its files name the round", [&](World& next) {
      for (const GuestIndex guest :
           std::get<Record>(next.source_.parties.front().call->request).round.guests)
        next.source_.files[raw(guest)] = {};
      cut(next, next.source_);
    });
  }
  if (world_.destination_.life == Life::kDead) return;
  may_fail("the destination loses power", [&](World& next) {
    next.died_between_list_and_word_ = between_list_and_word();
    cut(next, next.destination_);
  });
}

// It is on the list, and so may have run there, but the destination cannot tell any more.
bool World::has_doubtful_disk(GuestIndex guest) const {
  return scope_->disks && destination_.files[raw(guest)].whole() && etcd_.lists(guest) &&
         copy_on(Part::kDestination, guest).standing == Standing::kQuarantined;
}

}  // namespace caravan::explore
