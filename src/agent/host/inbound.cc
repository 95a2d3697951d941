#include "agent/host/inbound.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/json/json.h"

namespace caravan {
namespace {

constexpr Duration kLongestWait = 365 * 24h;

}  // namespace

Inbound::Inbound(Host& host, std::string id, std::string source)
    : host_(host), id_(std::move(id)), source_(std::move(source)), driver_(host, id_) {}

void Inbound::run(const wire::Hello& hello, std::shared_ptr<Carrier> link,
                  const std::optional<std::string>& ending) {
  const bool known = !ending;
  if (known) {
    const MutexLock lock(mutex_);
    attempt_ = 0;
  }
  Destination::Ticket ticket =
      known ? fetch_ticket() : Destination::Ticket{id_, source_, host_.name()};
  ticket.source_incarnation = hello.source_incarnation();
  // Only a migration that the registry has is worth waiting for.
  if (record_)
    ticket.resume_within = std::min<uint64_t>(hello.resume_within_ms(), kLongestWait / 1ms) * 1ms;
  spdlog::info("migration={} source={} is offered {} VMs", id_, source_, ticket.guests.size());
  {
    const Locked locked(host_.lock);
    driver_.attach(destination_.emplace(host_.hypervisor, std::move(ticket), driver_.wake()));
    if (ending) destination_->tell(protocol::GiveUp{*ending});
  }
  driver_.start([this]() REQUIRES(host_lock) { publish(); });
  driver_.plug_in(std::move(link));
  driver_.relink_with([this] {
    const MutexLock lock(mutex_);
    return std::exchange(next_link_, nullptr);
  });
  finish();
}

bool Inbound::relink(const wire::Hello& hello, const std::shared_ptr<Carrier>& link) {
  const MutexLock lock(mutex_);
  if (hello.migration() != id_ || hello.source() != source_ || !attempt_) return false;
  if (hello.attempt() <= *attempt_) return true;  // It was overtaken.
  attempt_ = hello.attempt();
  next_link_ = link;
  driver_.hasten_relink();
  return true;
}

void Inbound::recover(const Group& adopted) {
  recovered_ = true;
  read_record();
  if (adopted.empty()) return close_record(fmt::format("the agent on {} restarted", host_.name()));
  {
    const Locked locked(host_.lock);
    driver_.attach(destination_.emplace(host_.hypervisor,
                                        Destination::Ticket{id_, source_, host_.name()},
                                        driver_.wake(), adopted));
  }
  driver_.start([this]() REQUIRES(host_lock) { publish(); });
  finish();
}

void Inbound::read_record() {
  driver_
      .insist([&]() -> Status {
        ASSIGN_OR_RETURN(const MigrationEntry entry, host_.registry.migration(id_));
        record_ = entry.record;
        return ok();
      })
      .IgnoreError();
}

Destination::Ticket Inbound::fetch_ticket() {
  Destination::Ticket ticket{id_, source_, host_.name()};
  // A refusal must reach the source before it takes this host's silence for a broken link.
  const Instant deadline = host_.lock.now() + kSilenceLimit - 1s;
  const BackgroundCall<Status> checking(host_.platform,
                                        [&host = host_] { return host.check_open(); });
  const BackgroundCall<Result<MigrationEntry>> reading(
      host_.platform, [&host = host_, id = id_] { return host.registry.migration(id); });
  const Status late =
      error(Code::kUnavailable, "host {} cannot reach etcd; check the network between them",
            host_.name());
  ticket.refusal = message_of(checking.result(deadline - host_.lock.now()).value_or(late));
  const Result<MigrationEntry> entry = reading.result(deadline - host_.lock.now()).value_or(late);
  if (entry.status().code() == Code::kUnavailable) ticket.refusal = message_of(entry.status());
  if (entry.ok() && entry->outcome) {
    ticket.refusal = fmt::format(
        "the migration has been ended, as a restart of {} does; start it again", host_.name());
  }

  // Anybody else gets no further than a dry run would.
  if (!entry.ok() || entry->outcome || entry->record.status().source() != source_ ||
      entry->record.status().destination() != host_.name()) {
    return ticket;
  }
  record_ = entry->record;
  for (const records::Vm& vm : record_->vms())
    ticket.guests.push_back({vm.name(), VmId{vm.uid()}, Epoch{vm.epoch() + 1}});
  return ticket;
}

void Inbound::finish() {
  driver_.run_to_end(record_.value_or(records::Migration()), [this] { answer_if_unheard(); });
  {
    const MutexLock lock(mutex_);
    attempt_.reset();
    next_link_.reset();
  }
  Locked locked(host_.lock);
  publish();
  spdlog::info("migration={} state={} {}", id_, enum_name(state()), destination_->reason());
  const std::string reason = destination_->reason();
  destination_->free_tables();
  destination_.reset();
  locked.unlock();
  if (record_) driver_.insist([&] { return answer_for_arrivals(); }).IgnoreError();
  // If the source is still there, its own account is the fuller one.
  constexpr Duration kSourcesTurn = 2s;
  if (record_) host_.platform.sleep(kSourcesTurn);
  close_record(reason);
}

api::Migration::State Inbound::state() const {
  if (destination_->finished())
    return destination_->committed() ? api::Migration::COMMITTED : api::Migration::ABORTED;
  if (destination_->suspended() && !destination_->in_doubt()) return api::Migration::SUSPENDED;
  return destination_->in_doubt() ? api::Migration::COMMITTING : api::Migration::COPYING;
}

void Inbound::publish() {
  // A new agent knows only the guests that it found, so it is etcd that says how this has ended.
  if (!record_ || (recovered_ && destination_->finished())) return;
  const MutexLock lock(mutex_);
  if (!status_) status_ = record_->status();
  status_->set_state(state());
  status_->set_waits_for(state() == api::Migration::SUSPENDED ? api::Migration::LINK
                                                              : api::Migration::NOTHING);
  status_->set_reason(destination_->reason());
  status_->set_in_doubt(destination_->in_doubt());
  if (const std::optional<Carrier::Traffic> traffic = driver_.traffic()) {
    status_->set_wire_bytes(traffic->received);
    status_->set_reverse_wire_bytes(traffic->sent);
  }
  const std::vector<std::string> moved = destination_->moved();
  status_->mutable_committed_vms()->Assign(moved.begin(), moved.end());
}

std::optional<api::Migration> Inbound::status() const {
  const MutexLock lock(mutex_);
  return status_;
}

Result<MigrationEntry> Inbound::settle_record() {
  ASSIGN_OR_RETURN(MigrationEntry entry, host_.registry.migration(id_));
  if (!entry.open) return entry;
  RETURN_IF_ERROR(host_.registry.decide(host_.self, id_, Outcome::kAbort).status());
  ASSIGN_OR_RETURN(entry, host_.registry.migration(id_));
  if (const std::optional<std::string> round = entry.account.undecided_round) {
    RETURN_IF_ERROR(check_no_guests(*round));
    RETURN_IF_ERROR(host_.registry.decide(host_.self, *round, Outcome::kAbort).status());
    ASSIGN_OR_RETURN(entry, host_.registry.migration(id_));
  }
  for (const records::Migration& commit : entry.account.unconfirmed_commits) {
    RETURN_IF_ERROR(check_no_guests(commit.status().id()));
    RETURN_IF_ERROR(host_.registry.confirm_arrivals(host_.self, commit, {}).status());
  }
  RETURN_IF_ERROR(answer_for_arrivals());
  return host_.registry.migration(id_);
}

// A source whose link falls silent looks for the answer in etcd as soon as its lease is over.
void Inbound::answer_if_unheard() {
  Locked locked(host_.lock);
  if (destination_->unanswered_for() < kShortestLease / 2) return;
  const size_t moved = destination_->moved().size();
  locked.unlock();
  if (record_ && moved > answered_for_ && answer_for_arrivals().ok()) answered_for_ = moved;
}

// A source that has closed the record has heard all that it needs to.
Status Inbound::answer_for_arrivals() {
  ASSIGN_OR_RETURN(const MigrationEntry entry, host_.registry.migration(id_));
  const std::optional<records::Migration>& commit = entry.account.unanswered_commit;
  if (!commit) return ok();
  RETURN_IF_ERROR(check_no_guests(commit->status().id()));
  std::vector<std::string> present;
  {
    const Locked locked(host_.lock);
    for (const records::Vm& record : commit->vms()) {
      const std::shared_ptr<Vm> vm = host_.hypervisor.find(record.name());
      if (vm && vm->alive()) present.push_back(record.name());
    }
  }
  return host_.registry.answer_for_arrivals(host_.self, *commit, present);
}

// After a restart, each round that has guests here is taken up on its own.
Status Inbound::check_no_guests(const std::string& id) const {
  const Locked locked(host_.lock);
  const auto is_member = [&](const Vm& vm) {
    return !vm.idle() && vm.metadata().migration.str() == id;
  };
  if (host_.hypervisor.select(is_member).empty()) return ok();
  return error(Code::kUnavailable, "{} is still to be settled", id);
}

void Inbound::close_record(const std::string& reason) {
  Result<MigrationEntry> entry;
  if (!record_ || !driver_.insist([&] { return (entry = settle_record()).status(); }).ok()) return;
  api::Migration last = status().value_or(record_->status());
  last.set_reason(reason);
  entry->account.apply_to(last);
  if (last.state() == api::Migration::REFUSED) last.set_state(api::Migration::ABORTED);
  if (!status()) spdlog::info("migration={} state={} {}", id_, enum_name(last.state()), reason);
  {
    const MutexLock lock(mutex_);
    status_ = last;
  }
  // An open record is how everybody knows that the source may hold the only copy of a guest.
  if (!entry->open || !entry->account.left_out.empty() || !entry->account.at_risk.empty()) return;
  driver_.insist([&] { return host_.registry.close_migration(last, /*overwrite=*/false); })
      .IgnoreError();
}

}  // namespace caravan
