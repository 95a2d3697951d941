#include "agent/host/outbound.h"

#include <absl/strings/ascii.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "agent/host/fault_points.h"
#include "agent/host/quarantine.h"
#include "agent/host/trails.h"
#include "base/json/json.h"
#include "migration/custody.h"
#include "registry/signatures.h"

namespace caravan {
namespace {

constexpr Duration kPublishInterval = 100ms;
constexpr Duration kPollInterval = 100ms;
// Enough for the next attempt at a cordon, if etcd has just come back.
constexpr Duration kCordonWait = 300ms;

// A small group is over before a second stream could help it.
size_t bulk_streams_for(const records::Migration& record) {
  constexpr uint64_t kPagesPerStream = 1 << 16;
  uint64_t pages = 0;
  for (const records::Vm& vm : record.vms()) pages += vm.pages();
  return std::clamp<size_t>(pages / kPagesPerStream, 1, Link::kMaxBulkStreams);
}

}  // namespace

Outbound::Outbound(Host& host, const Source::Order& order, const Group& group, bool drain)
    : host_(host),
      id_(order.status.id()),
      options_(order.options),
      drain_(drain && !options_.dry_run()),
      driver_(host, id_),
      cordon_settled_(!drain_) {
  for (const auto& vm : group) *record_.add_vms() = host.record_of(*vm);
  driver_.attach(source_.emplace(host.hypervisor, order, group, driver_.wake()));
  status_ = source_->status();
  // So an account that is made from the record shows that it has no figures.
  status_.clear_seconds();
  *record_.mutable_status() = status_;
  record_.set_records_leave(true);
  if (drain_) host_.drain = id_;
}

Outbound::Outbound(Host& host, const MigrationEntry& entry)
    : host_(host),
      id_(entry.record.status().id()),
      recovered_(true),
      record_(entry.record),
      driver_(host, id_) {
  settlement_.emplace(host, entry);
  report_recovery(entry, {});
}

void Outbound::run(const HostEntry& destination, const Provisos& provisos) {
  driver_.start([this]() REQUIRES(host_lock) { publish(); });
  const Status opened = open(destination, provisos);
  const Result<std::shared_ptr<Carrier>> link = opened.ok() ? dial(destination) : opened;
  if (!opened.ok() || options_.dry_run()) {
    const Locked locked(host_.lock);
    refusal_ = api::Migration::REFUSED;
  }
  if (!link.ok()) {
    const Locked locked(host_.lock);
    // A destination that has not answered at all may only be cut off.
    if (!opened.ok() || !absl::IsDeadlineExceeded(link.status()))
      source_->tell(protocol::GiveUp{message_of(link.status()), protocol::Verdict::kRefused});
    source_->first_link_failed(link.status());
  }
  driver_.plug_in(link.value_or(nullptr), [this]() REQUIRES(host_lock) { pass_fault_point(); });
  driver_.relink_with([this, destination] { return dial_again(destination); });
  driver_.run_to_end(record_, [this] { attend(); });
  {
    const Locked locked(host_.lock);
    cordon_settled_ = true;
    publish();
    settlement_.emplace(host_, record_, source_->rules());
    host_.lock.on_release([tables = source_->take_tables()] {});
    source_.reset();
    if (host_.drain == id_) host_.drain.clear();
  }
  if (!options_.dry_run()) settle();
}

Status Outbound::open(const HostEntry& destination, const Provisos& provisos) {
  const std::string& name = destination.record.name();
  if (!destination.alive)
    return error(Code::kUnavailable, "host {} is unreachable; see `caravan host list`", name);
  return options_.dry_run() ? ok() : host_.registry.open_migration(host_.self, record_, provisos);
}

// A link that is cut off is kept until there is a new one.
std::shared_ptr<Carrier> Outbound::dial_again(const HostEntry& destination) {
  const bool cut_off = driver_.link_cut_off();
  {
    const Locked locked(host_.lock);
    if (!source_->wants_link(cut_off)) return nullptr;
  }
  return dial(destination).value_or(nullptr);
}

Result<std::shared_ptr<Carrier>> Outbound::dial(const HostEntry& destination) {
  const std::string& name = destination.record.name();
  ASSIGN_OR_RETURN(const Endpoint address, Endpoint::parse(destination.record.data_address()));
  wire::Hello hello;
  hello.set_first_link(attempts_ > 0 && !had_link_);
  hello.set_attempt(attempts_++);
  hello.set_resume_within_ms(resume_within(options_) / 1ms);
  hello.set_source_incarnation(host_.self.number);
  hello.set_migration(id_);
  hello.set_source(host_.name());
  if (host_.security) hello.set_record_digest(Signatures::digest(record_));
  if (!options_.dry_run() && host_.trails != nullptr) host_.trails->hand_on(record_, hello);
  hello.set_compress(!options_.no_compression());
  {
    const Locked locked(host_.lock);
    hello.set_bandwidth_bits_per_s(source_->bandwidth_bits_per_s());
  }
  // A dial takes as long as the path needs, and the migration's end does not wait for it.
  const BackgroundCall<Result<std::shared_ptr<Carrier>>> dialling(
      host_.platform,
      [&platform = host_.platform, peer = Peer{name, address}, hello,
       streams = bulk_streams_for(record_)] { return platform.dial(peer, hello, streams); });
  std::optional<Result<std::shared_ptr<Carrier>>> link;
  while (!(link = dialling.result(kPollInterval))) {
    const Locked locked(host_.lock);
    if (at_end(source_->rules().state().commit))
      return error(Code::kCancelled, "the migration has ended");
  }
  if (link->ok() && !had_link_ && !options_.dry_run() && host_.trails != nullptr)
    host_.trails->note_departure(record_);
  had_link_ |= link->ok();
  if (link->ok()) return *link;
  const Locked locked(host_.lock);
  if (connected_in_vain(link->status()) && source_->rules().suspended())
    source_->tell(protocol::LinkLost{message_of(link->status())});
  return error(link->status().code(), "cannot reach host {}: {}", name, message_of(link->status()));
}

// An open record is how everybody knows that a host may hold the only copy of a guest.
void Outbound::settle() {
  for (bool busy = true; !follow_settlement() || busy;) {
    record_ending();
    busy = settlement_->advance();
    if (!busy && recovered_) host_.platform.sleep(kPollInterval);
  }
  const auto close = [&]() -> Status {
    RETURN_IF_ERROR(close_rounds(driver_.rounds_opened()));
    if (status().state() == api::Migration::ABORTED) {
      const Result<MigrationEntry> entry = host_.registry.migration(id_);
      if (absl::IsUnavailable(entry.status())) return entry.status();
      if (entry.ok() && !entry->account.at_risk.empty() && entry->account.keeper != host_.name())
        return ok();
    }
    return host_.registry.close_migration(status(), /*overwrite=*/true);
  };
  driver_.insist(close).IgnoreError();
}

// Returns whether the status is final, with no copy left here.
bool Outbound::follow_settlement() {
  Locked locked(host_.lock);
  if (recovered_ && !is_final(status())) {
    Result<MigrationEntry> entry = error(Code::kUnavailable, "copies here are waiting");
    Departures departures;
    if (!settlement_->holds_copies()) {
      host_.lock.unlocked([&] {
        entry = host_.registry.migration(id_);
        if (!entry.ok() || !entry->open) return;
        const Result<Departures> found = find_departures(*entry);
        if (found.ok()) departures = *found;
        if (!found.ok()) entry = found.status();
      });
    }
    report_recovery(entry, departures);
  }
  const bool no_copies = copies_left_by(host_, id_).empty();
  if (recovered_ && no_copies && is_final(status()) && !owes_word_) settlement_->stop_reading();
  const MutexLock lock(mutex_);
  for (const std::string& name : std::exchange(*status_.mutable_quarantined_vms(), {})) {
    const std::shared_ptr<Vm> vm = host_.hypervisor.find(name);
    if (vm && holding_of(*vm) == protocol::Holding::kQuarantined) {
      status_.add_quarantined_vms(name);
    } else if (std::ranges::count(settlement_->discarded(), name) == 0) {
      status_.add_resolved_vms(name);
    }
  }
  return is_final(status_) && (!recovered_ || no_copies);
}

// The record stays open, and whoever cannot ask this agent must hear of the same end.
void Outbound::record_ending() {
  const api::Migration now = status();
  if (!is_final(now) || now.quarantined_vms().empty() ||
      now.quarantined_vms_size() == quarantined_on_record_)
    return;
  if (host_.registry.record_ending(host_.self, now).ok())
    quarantined_on_record_ = now.quarantined_vms_size();
}

Result<Outbound::Departures> Outbound::find_departures(const MigrationEntry& entry) const {
  const Account& account = entry.account;
  Departures departures;
  if (account.state ? account.unconfirmed.empty() : !cancelled_) return departures;
  const api::Migration& status = entry.record.status();
  ASSIGN_OR_RETURN(const std::vector<records::Vm> owned,
                   host_.registry.vms_on(account.state ? status.destination() : status.source()));
  for (const records::Vm& before : entry.record.vms()) {
    const bool open = account.state ? std::ranges::count(account.unconfirmed, before.name()) > 0
                                    : std::ranges::count(account.confirmed, before.name()) == 0;
    if (!open || std::ranges::count(owned, before.uid(), &records::Vm::uid) > 0) continue;
    const Result<records::Vm> now = host_.registry.vm(before.name());
    if (!absl::IsNotFound(now.status())) RETURN_IF_ERROR(now.status());
    if (!now.ok() || now->uid() != before.uid()) {
      departures.deleted.push_back(before.name());
    } else if (account.state && now->epoch() > before.epoch() + 2) {
      departures.revived.push_back(before.name());
    }
  }
  return departures;
}

// No word is awaited for a VM that an operator has dealt with.
void Outbound::Departures::apply_to(Account& account, api::Migration& status) const {
  for (const std::string& vm : revived) {
    if (std::ranges::count(status.quarantined_vms(), vm) == 0) status.add_resolved_vms(vm);
  }
  if (deleted.empty()) return;
  for (const std::string& vm : deleted) std::erase(account.unconfirmed, vm);
  const bool all = account.state
                       ? account.unconfirmed.empty()
                       : std::ssize(deleted) + std::ssize(account.confirmed) == status.vms_size();
  if (!all) return;
  account.state = api::Migration::ABORTED;
  status.set_reason(fmt::format("VM {} was deleted before {} had said that it runs it",
                                deleted.front(), status.destination()));
}

// A new agent knows only the copies that it found, and its rounds are taken up on their own. So
// once those copies have their fate, it is etcd that says how the migration has ended.
void Outbound::report_recovery(const Result<MigrationEntry>& entry, const Departures& departures) {
  using namespace protocol::source_commit;
  const State& commit = settlement_->rules().state().commit;
  api::Migration status = record_.status();
  status.clear_committed_vms();
  status.clear_quarantined_vms();
  status.clear_resolved_vms();
  status.set_in_doubt(protocol::is<Deciding>(commit));
  status.set_reason(reason_of_commit(settlement_->rules()).value_or(""));
  status.set_state(protocol::is<Unconfirmed, Settling>(commit)     ? api::Migration::UNCONFIRMED
                   : settlement_->holds_copies() && at_end(commit) ? api::Migration::RELEASING
                                                                   : api::Migration::COMMITTING);
  const std::vector<std::shared_ptr<Vm>> copies = copies_left_by(host_, id_);
  for (const auto& vm : copies) {
    if (is_quarantined(*vm)) status.add_quarantined_vms(vm->name());
  }
  if (!settlement_->holds_copies() && !absl::IsUnavailable(entry.status())) {
    Account account = entry.ok() ? entry->account : Account{api::Migration::ABORTED};
    owes_word_ = account.awaits_source;
    if (account.state && !at_end(commit))
      status.set_reason(settlement_->rules().state().facts.trouble->reason);
    if (entry.ok() && entry->ending) {
      if (account.state == api::Migration::REFUSED) status.set_reason(entry->ending->reason());
      // It has ended before. Only the destination's word makes good a VM that was in quarantine.
      for (const std::string& vm : entry->ending->committed_vms()) {
        const auto among = [&](const auto& names) { return std::ranges::count(names, vm) > 0; };
        if (among(entry->ending->resolved_vms()) ||
            (among(entry->ending->quarantined_vms()) && !among(status.quarantined_vms()) &&
             (among(account.unconfirmed) || among(account.at_risk))))
          status.add_resolved_vms(vm);
      }
    } else {
      if (entry.ok() && !entry->open)
        *status.mutable_resolved_vms() = entry->record.status().resolved_vms();
      departures.apply_to(account, status);
    }
    account.apply_to(status);
    std::vector<std::string> lost = account.at_risk;
    std::erase_if(lost, [&](const std::string& vm)
                            REQUIRES(host_lock) { return host_.hypervisor.find(vm) != nullptr; });
    if (account.keeper == status.destination() && !lost.empty())
      status.mutable_reason()->append(account.warning(lost));
    // One of its rounds may yet put a copy in quarantine.
    if (is_final(status) && !account.at_risk.empty() &&
        std::ssize(copies) > status.quarantined_vms_size())
      status.set_state(api::Migration::UNCONFIRMED);
  }
  if (!is_final(status)) withhold_missing(status);
  if (host_.trails != nullptr) host_.trails->note_commit(record_, status);
  if (host_.trails != nullptr && is_final(status)) host_.trails->note_end(record_);
  const MutexLock lock(mutex_);
  if (status.state() != status_.state())
    spdlog::info("migration={} state={} {}", id_, enum_name(status.state()), status.reason());
  status_ = status;
  changed_.notify_all();
}

// A destination that has restarted has ended the migration, which may have been listed as aborted.
void Outbound::check_refusal() {
  Locked locked(host_.lock);
  if (refusal_ || source_->phase() != api::Migration::REFUSED) return;
  locked.unlock();
  const Result<MigrationEntry> entry = host_.registry.migration(id_);
  locked.lock();
  refusal_ = entry.ok() && entry->outcome ? api::Migration::ABORTED : api::Migration::REFUSED;
}

void Outbound::attend() {
  check_refusal();
  Locked locked(host_.lock);
  if (!cordon_settled_ && source_->admitted()) {
    locked.unlock();
    const Status cordoned = host_.registry.cordon(host_.name(), record_.status().started_by());
    locked.lock();
    cordon_failed_ = !cordoned.ok();
    cordon_settled_ = cordoned.ok() || source_->finished();
  }
  publish();
  const bool etcd_wanted = source_->registry_request().has_value();
  locked.unlock();
  // A round is opened only when the one before it is over.
  if (!etcd_wanted && driver_.rounds_opened() > 0)
    close_rounds(driver_.rounds_opened() - 1).IgnoreError();
}

Status Outbound::close_rounds(uint32_t last) {
  for (; rounds_closed_ < last; ++rounds_closed_) {
    api::Migration status = record_.status();
    status.set_id(round_id(id_, rounds_closed_ + 1));
    status.set_round_of(id_);
    // Its record may not have been written, or not yet. Closing it sees to it that it never is.
    const Result<MigrationEntry> entry = host_.registry.migration(status.id());
    if (!absl::IsNotFound(entry.status())) RETURN_IF_ERROR(entry.status());
    if (entry.ok()) status = entry->record.status();
    status.set_state(api::Migration::ABORTED);
    if (entry.ok()) entry->account.apply_to(status);
    RETURN_IF_ERROR(host_.registry.close_migration(status, /*overwrite=*/true));
  }
  return ok();
}

// An operator who sees a drain end must find its host cordoned. But the news of an abort does not
// wait for an etcd that has failed an attempt at that already.
bool Outbound::awaits_cordon(api::Migration::State end) {
  if (cordon_settled_) return false;
  if (!cordon_failed_ || end != api::Migration::ABORTED) return true;
  if (!aborted_at_) aborted_at_ = host_.lock.now();
  return host_.lock.now() - *aborted_at_ < kCordonWait;
}

void Outbound::publish() {
  api::Migration::State state = source_->phase();
  if (state == api::Migration::REFUSED) {
    if (!refusal_) return;
    state = *refusal_;
  }
  if (is_final(state) && awaits_cordon(state)) return;
  // Heartbeats still cross until the link is closed, but the last word must not change.
  if (source_->finished() && std::exchange(published_end_, true)) return;
  const MutexLock lock(mutex_);
  if (state == status_.state() && !source_->finished() &&
      host_.lock.now() - published_at_ < kPublishInterval)
    return;
  published_at_ = host_.lock.now();
  const bool news = state != status_.state();
  const int noted = status_.committed_vms_size();
  status_ = source_->status();
  status_.set_state(state);
  if (host_.trails != nullptr && status_.committed_vms_size() != noted)
    host_.trails->note_commit(record_, status_);
  if (host_.trails != nullptr && is_final(state)) host_.trails->note_end(record_);
  if (const std::optional<Carrier::Traffic> traffic = driver_.traffic()) {
    status_.set_wire_bytes(traffic->sent);
    status_.set_reverse_wire_bytes(traffic->received);
  }
  if (news) spdlog::info("migration={} state={} {}", id_, enum_name(state), status_.reason());
  changed_.notify_all();
}

// Each phase has one at its start.
void Outbound::pass_fault_point() {
  if (!fault_points_enabled()) return;
  const api::Migration::State state = source_->phase();
  if (std::exchange(last_fault_point_, state) != state)
    fault_point(absl::AsciiStrToLower(api::Migration::State_Name(state)));
}

api::Migration Outbound::status() const {
  const MutexLock lock(mutex_);
  return status_;
}

api::Migration Outbound::next_status(const api::Migration& seen) const {
  MutexLock lock(mutex_);
  changed_.wait_for(lock, 2 * kPublishInterval, [&]() REQUIRES(mutex_) {
    return status_.state() != seen.state() || status_.seconds() != seen.seconds();
  });
  return status_;
}

void Outbound::cancel(const std::string& reason) {
  const Locked locked(host_.lock);
  if (source_) source_->tell(protocol::GiveUp{tidy_text(reason)});
}

void Outbound::stop_waiting() {
  cancelled_ = true;
  const Locked locked(host_.lock);
  if (source_) source_->tell(protocol::Cancelled{});
  if (settlement_) settlement_->tell(protocol::Cancelled{});
}

Result<api::Migration> Outbound::steer(const std::function<void(Source&)>& change) {
  const Locked locked(host_.lock);
  if (dry_run()) return invalid("{} is a dry run, which can only be cancelled", id_);
  if (!source_ || source_->finished())
    return error(Code::kFailedPrecondition, "migration {} has ended", id_);
  change(*source_);
  published_at_ = {};
  publish();
  return status();
}

void Outbound::locate(const Vm& vm, api::Vm& description) const {
  if (source_ && vm.observer == &*source_) source_->locate(vm, description);
}

}  // namespace caravan
