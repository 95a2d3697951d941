#include "agent/migrations/inbound.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>
#include <utility>

#include "agent/disks/arriving_disks.h"
#include "agent/vms/quarantine.h"
#include "base/json/json.h"
#include "migration/codec.h"

namespace caravan {
namespace {

constexpr Duration kLongestWait = 365 * 24h;
constexpr Duration kPollInterval = 500ms;

// The guests that were never taken over here, and have no copy here that ever could be. Empty
// while the migration is not settled. The copies are looked at first, since one that is revived
// changes its record before it can leave.
std::optional<protocol::Guests> find_dead(Host& host, const wire::Hello& hello) {
  Locked locked(host.lock);
  for (const auto& vm : copies_left_by(host, hello.migration())) {
    if (!is_quarantined(*vm)) return std::nullopt;
  }
  std::set<std::string> here;
  for (const auto& [name, vm] : host.hypervisor.vms()) here.insert(name);
  locked.unlock();

  const Result<MigrationEntry> entry = host.registry.migration(hello.migration());
  if (absl::IsUnavailable(entry.status())) return std::nullopt;
  if (!entry.ok() || entry->record.status().source() != hello.source() ||
      entry->record.status().destination() != host.name())
    return protocol::Guests{};
  const Account& account = entry->account;
  if (!account.state || !is_final(*account.state)) return std::nullopt;
  const std::vector<records::Vm> group(entry->record.vms().begin(), entry->record.vms().end());
  const Result<std::vector<records::Vm>> records = host.registry.locate(group);
  if (!records.ok()) return std::nullopt;

  protocol::Guests dead;
  for (uint32_t index = 0; const records::Vm& vm : entry->record.vms()) {
    const auto stands = [&](const std::string& on, uint64_t moves) {
      const auto found = std::ranges::find(*records, vm.uid(), &records::Vm::uid);
      return found != records->end() && found->host() == on && found->epoch() == vm.epoch() + moves;
    };
    const auto among = [&](const auto& names) { return std::ranges::count(names, vm.name()) > 0; };
    if (!among(here) && !among(account.confirmed) &&
        (stands(hello.source(), 0) || (among(account.left_out) && stands(host.name(), 1))))
      dead.push_back(GuestIndex{index});
    ++index;
  }
  return dead;
}

}  // namespace

Inbound::Inbound(Host& host, std::string id, std::string source)
    : host_(host),
      id_(std::move(id)),
      source_(std::move(source)),
      recovering_(true),
      driver_(host, id_) {}

Inbound::Inbound(Host& host, std::string id, std::string source, std::optional<uint32_t> attempt)
    : host_(host),
      id_(std::move(id)),
      source_(std::move(source)),
      driver_(host, id_),
      attempt_(attempt) {}

void Inbound::run(const wire::Hello& hello, std::shared_ptr<Carrier> link,
                  const std::optional<Ending>& ending) {
  std::optional<protocol::Guests> dead;
  if (ending && !ending->last_word) {
    dead = fetch_dead(hello);
    // A source that is answered dials no more, and there will soon be more to tell it.
    if (!dead && ending->unsettled) return link->close();
  }
  // An election outlasts the time for which a source bears silence, so the source must dial again.
  constexpr uint32_t kLastTry = 3;
  const bool is_last_try =
      hello.attempt() >= kLastTry || hello.resume_within_ms() * 1ms <= kSilenceLimit;
  std::optional<Destination::Ticket> fetched =
      ending ? Destination::Ticket{id_, source_, host_.name()} : fetch_ticket(is_last_try);
  if (!fetched) return hang_up(*link);
  Destination::Ticket& ticket = *fetched;
  ticket.source_incarnation = hello.source_incarnation();
  if (host_.disks != nullptr)
    ticket.disks = std::make_shared<ArrivingDisks>(host_, ticket, hello.bandwidth_bits_per_s());
  // Only a migration that the registry has is worth waiting for.
  if (record_)
    ticket.resume_within = std::min<uint64_t>(hello.resume_within_ms(), kLongestWait / 1ms) * 1ms;
  if (ending) {
    spdlog::info("migration={} source={} is dialled again, but is not under way", id_, source_);
  } else {
    spdlog::info("migration={} source={} is offered {} VMs", id_, source_, ticket.guests.size());
  }
  {
    const Locked locked(host_.lock);
    driver_.attach(destination_.emplace(host_.hypervisor, std::move(ticket), driver_.wake()));
    if (ending) destination_->repeat(ending->last_replies);
    if (ending && ending->last_word) encode(*ending->last_word, destination_->send());
    if (dead && !dead->empty())
      encode(protocol::Failing{ending->reason, *dead}, destination_->send());
    if (ending) destination_->tell(protocol::GiveUp{ending->reason});
    // A source that has never had a link waits to hear what has landed, which is nothing.
    if (!ending && hello.attempt() > 0) destination_->send().mutable_resumed();
  }
  driver_.start([this]() REQUIRES(host_lock) {
    destination_->note_registry(host_.registry_away);
    publish();
  });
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

void Inbound::recover(std::set<std::string> open) {
  open.erase(id_);
  conclude(fmt::format("the agent on {} restarted", host_.name()), std::move(open));
}

void Inbound::hang_up(Carrier& link) {
  MutexLock lock(mutex_);
  attempt_.reset();
  const std::shared_ptr<Carrier> next = std::exchange(next_link_, nullptr);
  lock.unlock();
  link.close();
  if (next) next->close();
}

std::optional<Destination::Ticket> Inbound::fetch_ticket(bool refuse) {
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
  const Status open = checking.result(deadline - host_.lock.now()).value_or(late);
  const Result<MigrationEntry> entry = reading.result(deadline - host_.lock.now()).value_or(late);
  if (!refuse && (absl::IsUnavailable(open) || absl::IsUnavailable(entry.status()))) {
    host_.platform.sleep(std::max(deadline - host_.lock.now(), Duration::zero()));
    return std::nullopt;
  }
  ticket.refusal = message_of(open);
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
    ticket.guests.push_back({vm.name(), VmId{vm.uid()}, Epoch{vm.epoch() + 1}, vm.template_name()});
  return ticket;
}

std::optional<protocol::Guests> Inbound::fetch_dead(const wire::Hello& hello) {
  const BackgroundCall<std::optional<protocol::Guests>> finding(
      host_.platform, [&host = host_, hello] { return find_dead(host, hello); });
  return finding.result(kSilenceLimit - 1s).value_or(std::nullopt);
}

void Inbound::finish() {
  driver_.run_to_end(record_.value_or(records::Migration()));
  bool was_under_way = false;
  {
    const Locked locked(host_.lock);
    const MutexLock lock(mutex_);
    if (record_) last_word_ = destination_->last_word();
    last_replies_ = destination_->last_replies();
    was_under_way = std::exchange(attempt_, std::nullopt).has_value();
    next_link_.reset();
  }
  Locked locked(host_.lock);
  publish();
  // One that was over already may have committed.
  if (was_under_way)
    spdlog::info("migration={} state={} {}", id_, enum_name(state()), destination_->reason());
  const std::string reason = destination_->reason();
  Settlement settlement(host_, record_.value_or(records::Migration()), destination_->rules());
  destination_->free_tables();
  destination_.reset();
  locked.unlock();
  if (!record_) return;
  while (settlement.advance()) record_kept();
  // If the source is still there, its own account is the fuller one.
  constexpr Duration kSourcesTurn = 2s;
  host_.platform.sleep(kSourcesTurn);
  conclude(reason);
}

api::Migration::State Inbound::state() const {
  if (destination_->finished())
    return destination_->committed() ? api::Migration::COMMITTED : api::Migration::ABORTED;
  if (destination_->suspended() && !destination_->in_doubt()) return api::Migration::SUSPENDED;
  return destination_->in_doubt() ? api::Migration::COMMITTING : api::Migration::COPYING;
}

void Inbound::publish() {
  if (!record_) return;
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

std::optional<protocol::Abort> Inbound::last_word() const {
  const MutexLock lock(mutex_);
  return last_word_;
}

std::vector<wire::Excerpts> Inbound::last_replies() const {
  const MutexLock lock(mutex_);
  return last_replies_;
}

std::optional<MigrationEntry> Inbound::read(const std::string& id) const {
  Result<MigrationEntry> entry;
  driver_.insist([&] { return (entry = host_.registry.migration(id)).status(); }).IgnoreError();
  if (entry.ok()) return *entry;
  const Locked locked(host_.lock);
  quarantine_unsettled(host_, id);
  return std::nullopt;
}

// The whole comes first, because no round can be opened once that has an outcome.
void Inbound::conclude(const std::string& reason, std::set<std::string> rounds) {
  {
    const Locked locked(host_.lock);
    for (const auto& vm : copies_left_by(host_, id_)) rounds.insert(vm->metadata().migration.str());
  }
  std::optional<MigrationEntry> whole = read(id_);
  const bool here = rounds.erase(id_) > 0;
  if (whole && (whole->open || here)) {
    settle(*whole);
    whole = read(id_);
  }
  if (whole && whole->account.last_round) rounds.insert(*whole->account.last_round);
  for (const std::string& round : rounds) {
    if (const std::optional<MigrationEntry> entry = read(round)) settle(*entry);
    close(round, reason);
  }
  close(id_, reason);
}

void Inbound::settle(const MigrationEntry& entry) {
  Locked locked(host_.lock);
  Settlement<protocol::DestinationProtocol> settlement(host_, entry);
  settlement_ = &settlement;
  locked.unlock();
  while (settlement.advance()) record_kept();
  locked.lock();
  settlement_ = nullptr;
  const auto* const over =
      std::get_if<protocol::destination_commit::Over>(&settlement.rules().state().commit);
  const bool unsettled = over != nullptr && over->end.verdict == protocol::Conclusion::kUnconfirmed;
  locked.unlock();
  if (unsettled) settle(entry);  // Without its copies, as the next agent would.
}

void Inbound::tell(const protocol::Event& event) {
  if (destination_) destination_->tell(event);
  if (settlement_ != nullptr) settlement_->tell(event);
}

// One copy in quarantine keeps the record open, and says nothing of the other VMs.
void Inbound::record_kept() {
  Locked locked(host_.lock);
  std::vector<std::string> kept;
  for (const auto& vm : copies_left_by(host_, id_)) {
    if (!is_quarantined(*vm)) return;  // It may yet run.
    kept.push_back(vm->name());
  }
  locked.unlock();
  if (kept != kept_on_record_ && host_.registry.record_kept(id_, kept).ok())
    kept_on_record_ = std::move(kept);
}

// An open record is how everybody knows that a host may hold the only copy of a guest.
void Inbound::close(const std::string& id, const std::string& reason) {
  std::optional<MigrationEntry> entry = read(id);
  const auto keeps = [&] { return entry->account.keeper == host_.name(); };
  const auto awaits_source = [&] {
    if (entry->source_deleted) return false;
    if (keeps()) return entry->account.awaits_source;
    return id == id_ && !entry->ending && entry->account.has_missing();
  };
  for (; entry && awaits_source(); entry = read(id)) host_.platform.sleep(kPollInterval);
  if (!entry) return;

  api::Migration last =
      id == id_ ? status().value_or(entry->record.status()) : entry->record.status();
  last.set_reason(reason);
  *last.mutable_quarantined_vms() = entry->record.status().quarantined_vms();
  *last.mutable_resolved_vms() = entry->record.status().resolved_vms();
  entry->account.apply_to(last);
  const bool refused = last.state() == api::Migration::REFUSED;
  if (refused && entry->ending) last.set_reason(entry->ending->reason());
  if (id == id_) {
    if (!status()) spdlog::info("migration={} state={} {}", id_, enum_name(last.state()), reason);
    const MutexLock lock(mutex_);
    status_ = last;
    if (refused) status_->set_state(api::Migration::ABORTED);  // As this end counts it.
  }
  if (entry->source_deleted) {
    if (entry->ending) last = entry->end_without_source();
  } else if (!entry->open || (!entry->account.at_risk.empty() && !keeps())) {
    return;
  }
  driver_.insist([&] { return host_.registry.close_migration(last, /*overwrite=*/false); })
      .IgnoreError();
}

}  // namespace caravan
