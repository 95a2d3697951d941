#include "agent/host/outbound.h"

#include <absl/strings/ascii.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "agent/host/fault_points.h"
#include "agent/host/quarantine.h"
#include "base/json/json.h"

namespace caravan {
namespace {

constexpr Duration kPublishInterval = 100ms;
constexpr Duration kPollInterval = 100ms;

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
      recovered_(order.recovered),
      driver_(host, id_),
      cordon_settled_(!drain_) {
  for (const auto& vm : group) *record_.add_vms() = host.record_of(*vm);
  driver_.attach(source_.emplace(host.hypervisor, order, group, driver_.wake()));
  status_ = source_->status();
  // So an account that is made from the record shows that it has no figures.
  status_.clear_seconds();
  *record_.mutable_status() = status_;
  if (drain_) host_.drain = id_;
}

void Outbound::run(const HostEntry& destination) {
  driver_.start([this]() REQUIRES(host_lock) { publish(); });
  if (const auto link = connect(destination); !link.ok()) {
    const Locked locked(host_.lock);
    source_->tell(protocol::GiveUp{message_of(link.status()), protocol::Verdict::kRefused});
    source_->link_failed(link.status());
  } else {
    driver_.plug_in(*link, [this]() REQUIRES(host_lock) { pass_fault_point(); });
    driver_.relink_with([this, destination] { return dial_again(destination); });
  }
  finish();
}

void Outbound::recover(bool has_copies) {
  if (!has_copies) defer_to_destination();
  driver_.start([this]() REQUIRES(host_lock) { publish(); });
  finish();
}

void Outbound::stand_by(const api::Migration& ending) {
  const MutexLock lock(mutex_);
  status_ = ending;
}

// The destination may have leave, and then its copies are the only ones, which an abort would end.
// If it has not, it aborts by itself, unless it never heard of the migration. That is taken to be
// so once it has been in touch with etcd for longer than a sign of life lasts.
void Outbound::defer_to_destination() {
  constexpr Duration kDestinationsTurn = 5 * Registry::kAliveInterval;
  const std::string& destination = record_.status().destination();
  {
    const MutexLock lock(mutex_);
    status_.set_reason(fmt::format("{} has lost the VMs, and waits to hear whether {} has them",
                                   host_.name(), destination));
  }
  for (Duration present{}; present < kDestinationsTurn; host_.platform.sleep(kPollInterval)) {
    const Result<MigrationEntry> entry = host_.registry.migration(id_);
    if (entry.ok() ? entry->account.state.has_value() : absl::IsNotFound(entry.status())) return;
    present =
        host_.registry.is_alive(destination).value_or(false) ? present + kPollInterval : Duration();
  }
}

Result<std::shared_ptr<Carrier>> Outbound::connect(const HostEntry& destination) {
  const std::string& name = destination.record.name();
  if (!destination.alive)
    return error(Code::kUnavailable, "host {} is unreachable; see `caravan host list`", name);
  if (!options_.dry_run()) RETURN_IF_ERROR(host_.registry.open_migration(host_.self, record_));
  return dial(destination);
}

std::shared_ptr<Carrier> Outbound::dial_again(const HostEntry& destination) {
  {
    const Locked locked(host_.lock);
    if (!source_->wants_link()) return nullptr;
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
  }
  auto link = host_.platform.dial({name, address}, hello, bulk_streams_for(record_));
  if (link.ok()) return link;
  return error(link.status().code(), "cannot reach host {}: {}", name, message_of(link.status()));
}

void Outbound::finish() {
  driver_.run_to_end(record_, [this] { attend(); });
  api::Migration own_ending;
  {
    const Locked locked(host_.lock);
    cordon_settled_ = true;
    publish();
    if (recovered_) own_ending = source_->status();
    host_.lock.on_release([tables = source_->take_tables()] {});
    source_.reset();
    if (host_.drain == id_) host_.drain.clear();
  }
  if (options_.dry_run()) return;
  driver_.insist([&] { return close_rounds(driver_.rounds_opened()); }).IgnoreError();
  if (recovered_) await_account(own_ending);
  await_end_of_quarantine();
  driver_.insist([&] { return host_.registry.close_migration(status(), /*overwrite=*/true); })
      .IgnoreError();
}

// A restarted agent knows only the guests that it found, and its rounds are taken up on their own.
// So it is etcd that says how the migration has ended.
void Outbound::await_account(const api::Migration& own_ending) {
  for (;; host_.platform.sleep(kPollInterval)) {
    Result<MigrationEntry> entry;
    driver_.insist([&] { return (entry = host_.registry.migration(id_)).status(); }).IgnoreError();
    api::Migration status = own_ending;
    if (entry.ok() && entry->account.undecided_round) status.set_state(api::Migration::COMMITTING);
    if (entry.ok()) entry->account.apply_to(status);
    // One of its rounds is waiting for the destination's answer.
    if (is_final(status) && entry.ok() && !entry->account.at_risk.empty() &&
        !copies_that(&Vm::observer).names.empty())
      status.set_state(api::Migration::UNCONFIRMED);
    const std::vector<std::string> quarantined = copies_that(is_quarantined).names;
    status.mutable_quarantined_vms()->Assign(quarantined.begin(), quarantined.end());
    const MutexLock lock(mutex_);
    if (status.state() != status_.state())
      spdlog::info("migration={} state={} {}", id_, enum_name(status.state()), status.reason());
    status_ = status;
    changed_.notify_all();
    if (is_final(status)) return;
  }
}

// An open record is how everybody knows that this host may hold the only copy of a guest. A copy
// goes by itself if the destination answers after all that it runs the guest.
void Outbound::await_end_of_quarantine() {
  for (Copies copies; !(copies = copies_that(is_quarantined)).names.empty();
       host_.platform.sleep(5 * kPollInterval)) {
    const Result<MigrationEntry> entry = host_.registry.migration(copies.round);
    if (!entry.ok() || !entry->arrivals || !entry->arrivals->answered()) continue;
    for (const std::string& name : copies.names) {
      if (std::ranges::count(entry->arrivals->lost(), name) > 0 || !discard_vm(host_, name).ok())
        continue;
      const MutexLock lock(mutex_);
      auto& listed = *status_.mutable_quarantined_vms();
      listed.erase(std::remove(listed.begin(), listed.end(), name), listed.end());
    }
  }
}

// Of those that this migration, or one of its rounds, has left on the host.
Outbound::Copies Outbound::copies_that(const std::function<bool(const Vm&)>& are) const {
  const Locked locked(host_.lock);
  Copies copies;
  for (const auto& vm : host_.hypervisor.select(are)) {
    const std::string round = vm->metadata().migration.str();
    if (round != id_ && !round.starts_with(id_ + ".")) continue;
    copies.round = round;
    copies.names.push_back(vm->name());
  }
  return copies;
}

void Outbound::attend() {
  Locked locked(host_.lock);
  if (!cordon_settled_ && source_->admitted()) {
    locked.unlock();
    const Status cordoned = host_.registry.cordon(host_.name(), record_.status().started_by());
    locked.lock();
    // The news of an abort waits for one attempt at most.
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

void Outbound::publish() {
  const api::Migration::State state = source_->phase();
  // An operator who sees a drain end must find its host cordoned.
  if (is_final(state) && !cordon_settled_) return;
  if (is_final(state) && recovered_) return;  // See await_account.
  // Heartbeats still cross until the link is closed, but the last word must not change.
  if (source_->finished() && std::exchange(published_end_, true)) return;
  const MutexLock lock(mutex_);
  if (recovered_ && is_final(status_)) return;
  if (state == status_.state() && !source_->finished() &&
      host_.lock.now() - published_at_ < kPublishInterval)
    return;
  published_at_ = host_.lock.now();
  const bool news = state != status_.state();
  status_ = source_->status();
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
  const Locked locked(host_.lock);
  if (source_ && source_->phase() == api::Migration::UNCONFIRMED && !source_->link_up())
    driver_.lose_patience();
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
