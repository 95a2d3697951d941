// A client's write, which is made on the source while its guest is lent.

#include "explore/explorer.h"

namespace caravan::explore {

void World::Explorer::client(GuestIndex guest) {
  if (!world_.scope_->writes || !world_.source_.linked) return;
  if (world_.is_queued(guest)) {
    may_fail("a request is overdue",
             [=](World& next) { next.step(next.source_, 0, Overdue{guest}); });
  }
  const source_loan::State& loan = world_.source_.parties.front().protocol.loan(guest);
  if (world_.write_ || !is<source_loan::Lent>(loan) || !checkpointing(loan)) return;
  if (world_.copy_on(Part::kSource, guest).memory.queue_closed) return;
  may_happen("a client writes", [=](World& next) {
    next.write_ = {guest, Write::Fate::kQueued};
    next.forward_write();
  });
}

bool World::is_queued(GuestIndex guest) const {
  return write_ && write_->guest == guest && write_->fate == Write::Fate::kQueued;
}

void World::forward_write() {
  if (!write_ || !is_queued(write_->guest) || !source_.linked) return;
  const source_loan::State& loan = source_.parties.front().protocol.loan(write_->guest);
  if (!is<source_loan::Lent>(loan) || !checkpointing(loan)) return;
  send(&Link::forward,
       {.event = Excused{}, .loan = *checkpointing(loan), .cargo = Message::Cargo::kRequest});
}

// One that is executed only later is no different from one that has come later.
void World::receive_request(const Message& message) {
  Copy& copy = destination_.copies[raw(write_->guest)];
  Copy::Memory& memory = copy.memory;
  if (copy.standing == Standing::kResident || !copy.whole() || !executes(copy) ||
      memory.loan != message.loan || std::exchange(memory.has_request, true))
    return;
  memory.version += Write::kVersions;
  memory.differs = true;
  memory.written_in = memory.checkpoints + 1;
  take_checkpoint(write_->guest, /*last=*/false);
}

void World::receive_reply(GuestIndex guest, uint64_t version) {
  if (!is_queued(guest) || version < Write::kVersions) return;
  write_->fate = Write::Fate::kAnswered;
  acknowledged_[raw(guest)] = std::max(acknowledged_[raw(guest)], version);
}

void World::send_last_replies(GuestIndex guest) {
  const Copy::Memory& memory = copy_on(Part::kDestination, guest).memory;
  if (scope_->writes && (!write_ || is_queued(guest)))
    send(&Link::back, {Moved{guest}, memory.version, memory.loan, Message::Cargo::kLastReplies});
}

void World::receive_last_replies(const Message& message) {
  const GuestIndex guest = *guest_in(message.event);
  const source_loan::State& loan = source_.parties.front().protocol.loan(guest);
  const auto* const lent = std::get_if<source_loan::Lent>(&loan);
  if (lent != nullptr ? !lent->has_leave || lent->loan != message.loan
                      : !is<source_loan::Gone>(loan))
    violation_ = "last replies come for a loan that has no leave";
  if (Copy& copy = source_.copies[raw(guest)]; copy.whole()) copy.memory.queue_closed = true;
  receive_reply(guest, *message.version);
  if (is_queued(guest)) write_->fate = Write::Fate::kSentOn;
}

void World::execute_at_home(GuestIndex guest) {
  if (!is_queued(guest)) return;
  Copy::Memory& memory = source_.copies[raw(guest)].memory;
  memory.differs = true;
  receive_reply(guest, memory.version += Write::kVersions);
}

// After a fault its wait may have run out.
bool World::awaits_last_replies() const {
  return faults_ == 0 && write_ && is_queued(write_->guest);
}

const char* World::write_is_wrong() const {
  if (!write_) return nullptr;
  for (const Part host : {Part::kSource, Part::kDestination}) {
    const Copy& copy = copy_on(host, write_->guest);
    const uint64_t executions = copy.memory.version / Write::kVersions;
    if (executions > 1) return "a write is executed twice";
    if (copy.standing != Standing::kResident) continue;
    if (write_->fate == Write::Fate::kSentOn && executions > 0)
      return "a write is answered MOVED, and executed";
    if (write_->fate == Write::Fate::kAnswered && executions == 0)
      return "P4: a resident lacks a write that a client saw";
    if (write_->fate == Write::Fate::kQueued && host == Part::kSource)
      return "P4: a guest has come home, and left a request unanswered";
  }
  return nullptr;
}

}  // namespace caravan::explore
