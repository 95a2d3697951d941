#include "host/inbound.h"

#include <spdlog/spdlog.h>

#include "host/fault_points.h"
#include "json/json.h"

namespace caravan {
namespace {

// Every round may have committed under an agent that ended before it could close the record.
void complete(api::Migration& status, bool committed) {
  if (!committed && status.committed_vms_size() < status.vms_size()) return;
  *status.mutable_committed_vms() = status.vms();
  status.set_state(api::Migration::COMMITTED);
  status.clear_reason();
}

}  // namespace

Inbound::Inbound(Host& host, std::string id, std::string source)
    : host_(host), id_(std::move(id)), source_(std::move(source)), driver_(host, id_) {}

void Inbound::run(std::shared_ptr<Carrier> link) {
  Destination::Ticket ticket = fetch_ticket();
  spdlog::info("migration={} source={} is offered {} guests", id_, source_, ticket.guests.size());
  {
    const Locked locked(host_.lock);
    destination_.emplace(host_.hypervisor, std::move(ticket), driver_.wake());
  }
  driver_.start(*destination_, [this] { publish(); });
  driver_.plug_in(std::move(link));
  finish();
}

void Inbound::recover(Group adopted) {
  if (adopted.empty()) return recover_record();
  read_record();
  {
    const Locked locked(host_.lock);
    destination_.emplace(host_.hypervisor, Destination::Ticket{id_, source_, host_.name()},
                         driver_.wake(), std::move(adopted));
  }
  driver_.start(*destination_, [this] { publish(); });
  finish();
}

void Inbound::read_record() {
  driver_
      .insist([&]() -> Status {
        ASSIGN_OR_RETURN(const MigrationEntry entry, host_.registry.settle_rounds(host_.self, id_));
        record_ = entry.record;
        return ok();
      })
      .IgnoreError();
}

void Inbound::recover_record() {
  const std::optional<api::Migration> last =
      settle_record(fmt::format("the agent on {} restarted", host_.name()));
  if (!last) return;
  spdlog::info("migration={} state={} {}", id_, enum_name(last->state()), last->reason());
  {
    const std::lock_guard lock(mutex_);
    status_ = last;
  }
  close_record(*last);
}

std::optional<api::Migration> Inbound::settle_record(const std::string& reason) {
  read_record();
  Result<Outcome> outcome;
  const auto abort = [&] {
    return (outcome = host_.registry.decide(host_.self, id_, Outcome::kAbort)).status();
  };
  if (!record_ || !driver_.insist(abort).ok()) return std::nullopt;
  api::Migration last = record_->status();
  if (!is_final(last)) {
    last.set_state(api::Migration::ABORTED);
    last.set_reason(reason);
    complete(last, *outcome == Outcome::kCommit);
  }
  return last;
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
  driver_.run_to_end([this] { attend(); });
  std::unique_lock locked(host_.lock);
  publish();
  spdlog::info("migration={} state={} {}", id_, enum_name(state()), destination_->reason());
  destination_->free_books();
  destination_.reset();
  locked.unlock();
  if (const std::optional<api::Migration> last = status()) close_record(*last);
}

api::Migration::State Inbound::state() const {
  if (destination_->finished())
    return destination_->committed() ? api::Migration::COMMITTED : api::Migration::ABORTED;
  return destination_->proposal() ? api::Migration::COMMITTING : api::Migration::COPYING;
}

void Inbound::publish() {
  if (!record_) return;
  const std::lock_guard lock(mutex_);
  if (!status_) status_ = record_->status();
  status_->set_state(state());
  status_->set_reason(destination_->reason());
  status_->set_in_doubt(destination_->proposal().has_value());
  if (const std::optional<Carrier::Traffic> traffic = driver_.traffic()) {
    status_->set_wire_bytes(traffic->received);
    status_->set_reverse_wire_bytes(traffic->sent);
  }
  if (!destination_->finished()) return;
  *status_->mutable_committed_vms() = record_->status().committed_vms();
  for (const std::string& vm : destination_->committed_vms()) status_->add_committed_vms(vm);
  complete(*status_, destination_->committed());
}

std::optional<api::Migration> Inbound::status() const {
  const std::lock_guard lock(mutex_);
  return status_;
}

void Inbound::attend() {
  std::unique_lock locked(host_.lock);
  if (!destination_->confirming()) return;
  const std::vector<std::string> survivors = destination_->survivors();
  const records::Migration round = record_of_round(*record_, destination_->round());
  locked.unlock();
  fault_point("won");
  const Result<Arrivals> arrivals = host_.registry.confirm_arrivals(host_.self, round, survivors);
  if (!arrivals.ok()) return spdlog::warn("migration={} {}", id_, message_of(arrivals.status()));
  fault_point("confirmed");
  locked.lock();
  destination_->confirmed(arrivals->listed, arrivals->deleted);
}

// In case the source is gone. If it is not, its own account takes the place of this one.
void Inbound::close_record(const api::Migration& status) {
  constexpr Duration kSourcesTurn = 2s;
  host_.platform.sleep(kSourcesTurn);
  driver_.insist([&] { return host_.registry.close_migration(status, /*overwrite=*/false); })
      .IgnoreError();
}

}  // namespace caravan
