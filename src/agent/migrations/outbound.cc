#include "agent/migrations/outbound.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "agent/host/fault_points.h"
#include "agent/host/part.h"
#include "agent/vms/quarantine.h"
#include "migration/custody.h"
#include "migration/evidence/evidence.h"

namespace caravan {
namespace {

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

// Whether nothing at all has come from the destination, and only the network has spoken, if that.
bool may_be_cut_off(const Status& failure) {
  const int number = errno_of(failure);
  return absl::IsDeadlineExceeded(failure) || number == ETIMEDOUT || number == EHOSTUNREACH ||
         number == ENETUNREACH;
}

}  // namespace

Outbound::Outbound(Host& host, const Source::Order& order, const Group& group,
                   const api::StartMigrationRequest& request, const LegTerms& terms)
    : host_(host),
      id_(order.status.id()),
      options_(order.options),
      drain_((request.drain() || request.part_of_drain()) && !options_.dry_run()),
      driver_(host, id_),
      cordon_settled_(!drain_ || request.cordoned()),
      least_room_bytes_(terms.least_room_bytes) {
  for (const auto& vm : group) *record_.add_vms() = host.record_of(*vm);
  driver_.attach(source_.emplace(host.hypervisor, order, group, driver_.wake()));
  *record_.mutable_status() = source_->status();
  // So an account that is made from the record shows that it has no figures.
  record_.mutable_status()->clear_seconds();
  board_.post(record_.status());
  if (drain_) host_.drains.insert(id_);
}

Outbound::Outbound(Host& host, const MigrationEntry& entry)
    : host_(host),
      id_(entry.record.status().id()),
      recovered_(true),
      record_(entry.record),
      driver_(host, id_) {
  for (const auto& vm : copies_left_by(host, id_)) late_redirects_.watch(vm);
  settlement_.emplace(host, entry);
  report_recovery(entry, {});
}

void Outbound::run(const HostEntry& destination, const Provisos& provisos, bool skip_if_silent) {
  driver_.start([this]() REQUIRES(host_lock) {
    source_->note_use_of_link(driver_.bottleneck() != Carrier::Bottleneck::kSender);
    publish();
  });
  const Status opened = open(destination, provisos);
  on_record_ = opened.ok();
  forbidden_ = !opened.ok() && !absl::IsUnavailable(opened);
  if (opened.ok() && drain_) {
    for (Part* const part : host_.all_parts()) part->expect_emptying();
  }
  const Result<std::shared_ptr<Carrier>> link = opened.ok() ? dial(destination) : opened;
  if (!opened.ok() || options_.dry_run()) {
    const Locked locked(host_.lock);
    refusal_ = api::Migration::REFUSED;
  }
  if (!link.ok()) {
    const Locked locked(host_.lock);
    const bool silent = opened.ok() && may_be_cut_off(link.status());
    const Status why = opened.ok() ? error(link.status().code(), "cannot reach host {}: {}",
                                           destination.record.name(), message_of(link.status()))
                                   : opened;
    skipped_ = silent && skip_if_silent;
    if (!silent || skipped_)
      source_->tell(protocol::GiveUp{message_of(why), protocol::Conclusion::kRefused});
    source_->first_link_failed(why);
  }
  driver_.plug_in(link.value_or(nullptr), [this]() REQUIRES(host_lock) {
    check_room();
    pass_fault_point();
  });
  driver_.relink_with([this, destination] { return dial_again(destination); });
  driver_.run_to_end(record_, [this] { attend(); });
  {
    const Locked locked(host_.lock);
    for (const auto& vm : source_->group()) late_redirects_.watch(vm);
  }
  late_redirects_.renew();
  {
    const Locked locked(host_.lock);
    cordon_settled_ = true;
    publish();
    settlement_.emplace(host_, record_, source_->rules());
    host_.lock.on_release([tables = source_->take_tables()] {});
    source_.reset();
    if (drain_) host_.drains.erase(host_.drains.find(id_));
  }
  options_.dry_run() ? late_redirects_.finish() : settle();
}

Status Outbound::open(const HostEntry& destination, const Provisos& provisos) {
  const std::string& name = destination.record.name();
  if (!destination.alive)
    return error(Code::kUnavailable, "host {} is unreachable; see `caravan host list`", name);
  if (options_.dry_run()) return ok();
  constexpr Duration kLongestElection = 6s;
  const Instant deadline = host_.lock.now() + std::min(kLongestElection, resume_within(options_));
  for (;; host_.platform.sleep(kPollInterval)) {
    Status opened = host_.registry.open_migration(record_, provisos);
    if (!absl::IsUnavailable(opened) || host_.lock.now() >= deadline || cancelled_) return opened;
  }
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
  hello.set_attempt(attempts_++);
  hello.set_resume_within_ms(resume_within(options_) / 1ms);
  hello.set_source_incarnation(host_.self.number);
  hello.set_migration(id_);
  hello.set_source(host_.name());
  hello.set_compress(!options_.no_compression());
  {
    const Locked locked(host_.lock);
    hello.set_bandwidth_bits_per_s(source_->bandwidth_bits_per_s());
    // A link that is only silent may yet carry the whole migration while this dial lasts.
    hello.set_first_link(hello.attempt() > 0 && !source_->link_up() &&
                         source_->bytes_received() == 0);
  }
  // A dial takes as long as the path needs, and the migration's end does not wait for it.
  const BackgroundCall<Result<std::shared_ptr<Carrier>>> dialling(
      host_.platform,
      [&platform = host_.platform, peer = Peer{name, address}, hello,
       streams = bulk_streams_for(record_)] { return platform.dial(peer, hello, streams); });
  std::optional<Result<std::shared_ptr<Carrier>>> link;
  while (!(link = dialling.result(kPollInterval))) {
    const Locked locked(host_.lock);
    if (at_end(source_->rules().state().commit) && !source_->seeks_last_replies())
      return error(Code::kCancelled, "the migration has ended");
  }
  if (link->ok()) return *link;
  const Locked locked(host_.lock);
  if (connected_in_vain(link->status()) && source_->rules().suspended()) {
    source_->tell(protocol::LinkLost{message_of(link->status())});
  } else if (!absl::IsDeadlineExceeded(link->status())) {
    source_->tell(protocol::DialFailed{tidy_text(message_of(link->status()))});
  }
  return *link;
}

// An open record is how everybody knows that a host may hold the only copy of a guest.
void Outbound::settle() {
  for (bool busy = true; !follow_settlement() || busy;) {
    record_ending();
    busy = settlement_->advance();
    late_redirects_.renew();
    if (!busy && goes_by_registry()) host_.platform.sleep(kPollInterval);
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
  late_redirects_.finish();
  // Copies in quarantine outlast the record only if etcd has forgotten it.
  while (const int left = status().quarantined_vms_size()) {
    host_.platform.sleep(kPollInterval);
    follow_settlement();
    if (status().quarantined_vms_size() < left) driver_.insist(close).IgnoreError();
  }
}

// Returns whether the status is final, with no copy left here.
bool Outbound::follow_settlement() {
  Locked locked(host_.lock);
  if (goes_by_registry() && !is_final(status())) {
    Result<MigrationEntry> entry = error(Code::kUnavailable, "copies here are waiting");
    Departures departures;
    forgotten_.note_homecomings(host_, record_);
    if (!settlement_->holds_copies()) {
      host_.lock.unlocked([&] {
        entry = host_.registry.migration(id_);
        if (!entry.ok() || !entry->open) return;
        const Result<Departures> found = find_departures(host_, *entry, cancelled_);
        if (found.ok()) departures = *found;
        if (!found.ok()) entry = found.status();
      });
    }
    const bool stands = unheard_end_ || awaits_operator(status());
    if (!entry.ok() && !absl::IsUnavailable(entry.status())) {
      report_forgotten();
    } else if (entry.ok() || !stands) {
      report_recovery(entry, departures);
    }
  }
  const bool no_copies = copies_left_by(host_, id_).empty();
  if (recovered_ && no_copies && is_final(status()) && !owes_word_) settlement_->stop_reading();
  api::Migration now = status();
  GroupEvidence all(now);
  for (const std::string& name : now.quarantined_vms()) {
    const std::shared_ptr<Vm> vm = host_.hypervisor.find(name);
    if (vm && holding_of(*vm) == protocol::Holding::kQuarantined) continue;
    all[name].quarantined = false;
    all[name].resolved = std::ranges::count(settlement_->discarded(), name) == 0;
  }
  all.write_to(now);
  board_.post(std::move(now));
  return is_final(board_.state()) && (!recovered_ || no_copies);
}

// The record stays open, and whoever cannot ask this agent must hear of the same end.
void Outbound::record_ending() {
  const api::Migration now = status();
  if (!is_final(now) || now.quarantined_vms().empty() ||
      now.quarantined_vms_size() == quarantined_on_record_)
    return;
  if (host_.registry.record_ending(now).ok()) quarantined_on_record_ = now.quarantined_vms_size();
}

void Outbound::report_recovery(const Result<MigrationEntry>& entry, const Departures& departures) {
  Recovered found = recover_status(host_, record_, *settlement_, unheard_end_, entry, departures);
  owes_word_ = found.owes_word.value_or(owes_word_);
  board_.post(std::move(found.status));
}

void Outbound::report_forgotten() {
  owes_word_ = false;
  std::vector<records::Vm> group(record_.vms().begin(), record_.vms().end());
  for (records::Vm& vm : group) vm.set_host(record_.status().destination());
  Result<HostRegistry::Located> located;
  host_.lock.unlocked([&] { located = host_.registry.locate_after_loss(group); });
  board_.post(
      forgotten_.report(host_, record_, located.value_or(HostRegistry::Located()), status()));
}

// A destination that has restarted has ended the migration, which may have been listed as aborted.
// So it is a refusal only if the registry says that nobody has.
void Outbound::check_refusal() {
  Locked locked(host_.lock);
  if (refusal_ || source_->phase() != api::Migration::REFUSED) return;
  locked.unlock();
  const Result<MigrationEntry> entry = host_.registry.migration(id_);
  locked.lock();
  const bool may_have_ended =
      entry.ok() ? entry->outcome.has_value() : absl::IsUnavailable(entry.status());
  refusal_ = may_have_ended ? api::Migration::ABORTED : api::Migration::REFUSED;
}

// Drains that choose at the same moment see each other only here, before any frame is sent.
void Outbound::check_room() {
  if (least_room_bytes_ == 0 || !source_->admitted()) return;
  if (source_->status().destination_free_bytes() >= std::exchange(least_room_bytes_, 0)) return;
  crowded_ = true;
  source_->tell(protocol::GiveUp{
      fmt::format("{} has just taken other VMs, and another neighbour has more room",
                  record_.status().destination()),
      protocol::Conclusion::kRefused});
}

void Outbound::attend() {
  check_refusal();
  Locked locked(host_.lock);
  if (!cordon_settled_ && source_->admitted()) {
    locked.unlock();
    const Status cordoned = host_.registry.cordon(record_.status().started_by());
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
  if (state == board_.state() && !source_->finished() &&
      host_.lock.now() - published_at_ < StatusBoard::kInterval)
    return;
  published_at_ = host_.lock.now();
  api::Migration status = source_->status();
  status.set_state(state);
  if (state == api::Migration::REFUSED && skipped_) status.set_waits_for(api::Migration::LINK);
  if (const std::optional<Carrier::Traffic> traffic = driver_.traffic()) {
    status.set_wire_bytes(traffic->sent);
    status.set_reverse_wire_bytes(traffic->received);
  }
  board_.note(driver_.bottleneck());
  if (source_->finished() && !is_final(state)) {
    leave_unconfirmed(status);
    unheard_end_ = status;
  }
  board_.post(std::move(status));
}

// Each phase has one at its start.
void Outbound::pass_fault_point() {
  if (!fault_points_enabled()) return;
  const api::Migration::State state = source_->phase();
  if (std::exchange(last_fault_point_, state) != state)
    fault_point(absl::AsciiStrToLower(api::Migration::State_Name(state)));
}

void Outbound::cancel(const std::string& reason) {
  const Locked locked(host_.lock);
  if (source_) source_->tell(protocol::GiveUp{tidy_text(reason)});
}

void Outbound::stop_waiting() {
  cancelled_ = true;
  const Locked locked(host_.lock);
  tell(protocol::Cancelled{});
}

void Outbound::tell(const protocol::Event& event) {
  if (source_) source_->tell(event);
  if (settlement_) settlement_->tell(event);
}

Result<api::Migration> Outbound::steer(const std::function<void(Source&)>& change) {
  const Locked locked(host_.lock);
  if (dry_run()) return invalid("{} is a dry run, which can only be cancelled", id_);
  if (!source_ || source_->finished()) {
    return error(Code::kFailedPrecondition,
                 "migration {0} copies nothing any more; see `caravan migration show {0}`", id_);
  }
  change(*source_);
  published_at_ = {};
  publish();
  return status();
}

void Outbound::locate(const Vm& vm, api::Vm& description) const {
  if (source_ && vm.observer == &*source_) source_->locate(vm, description);
}

}  // namespace caravan
