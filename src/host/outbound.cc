#include "host/outbound.h"

#include <absl/strings/ascii.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "host/fault_points.h"
#include "json/json.h"

namespace caravan {
namespace {

constexpr Duration kPublishInterval = 100ms;

// A small group is over before a second stream could help it.
size_t bulk_streams_for(const records::Migration& record) {
  constexpr uint64_t kPagesPerStream = 1 << 16;
  uint64_t pages = 0;
  for (const records::Vm& vm : record.vms()) pages += vm.pages();
  return std::clamp<size_t>(pages / kPagesPerStream, 1, Link::kMaxBulkStreams);
}

std::vector<std::string> names_of(const std::vector<std::shared_ptr<Vm>>& vms) {
  std::vector<std::string> names;
  for (const auto& vm : vms) names.push_back(vm->name());
  return names;
}

}  // namespace

Outbound::Outbound(Host& host, Source::Order order, Group group, bool drain)
    : host_(host),
      id_(order.status.id()),
      options_(order.options),
      drain_(drain && !options_.dry_run()),
      driver_(host, id_),
      cordon_settled_(!drain_) {
  for (const auto& vm : group) *record_.add_vms() = host.record_of(*vm);
  source_.emplace(host.hypervisor, std::move(order), std::move(group), driver_.wake());
  status_ = source_->status();
  // So an account that is made from the record shows that it has no figures.
  status_.clear_seconds();
  *record_.mutable_status() = status_;
  if (drain_) host_.drain = id_;
}

void Outbound::run(const HostEntry& destination) {
  driver_.start(*source_, [this] { publish(); });
  if (const auto link = connect(destination); !link.ok()) {
    const Locked locked(host_.lock);
    source_->refuse(message_of(link.status()));
    source_->link_failed(message_of(link.status()));
  } else {
    driver_.plug_in(*link, [this] { pass_fault_point(); });
  }
  finish();
}

void Outbound::recover() {
  driver_.start(*source_, [this] { publish(); });
  finish();
}

Result<std::shared_ptr<Carrier>> Outbound::connect(const HostEntry& destination) {
  const std::string& name = destination.record.name();
  if (!destination.alive)
    return error(Code::kUnavailable, "host {} is unreachable; see `caravan host list`", name);
  ASSIGN_OR_RETURN(const Endpoint address, Endpoint::parse(destination.record.data_address()));
  if (!options_.dry_run()) RETURN_IF_ERROR(host_.registry.open_migration(host_.self, record_));

  wire::Hello hello;
  hello.set_migration(id_);
  hello.set_source(host_.name());
  hello.set_compress(!options_.no_compression());
  hello.set_bandwidth_bits_per_s(options_.bandwidth_bits_per_s());
  auto link = host_.platform.dial({name, address}, hello, bulk_streams_for(record_));
  if (link.ok()) return link;
  return error(link.status().code(), "cannot reach host {}: {}", name, message_of(link.status()));
}

void Outbound::finish() {
  driver_.run_to_end([this] { attend(); });
  {
    const Locked locked(host_.lock);
    cordon_settled_ = true;
    publish();
    host_.lock.on_release([books = source_->take_books()] {});
    source_.reset();
    if (host_.drain == id_) host_.drain.clear();
  }
  if (options_.dry_run()) return;
  driver_.insist([&] { return close_rounds(); }).IgnoreError();
  driver_.insist([&] { return host_.registry.close_migration(status(), /*overwrite=*/true); })
      .IgnoreError();
}

void Outbound::attend() {
  std::unique_lock locked(host_.lock);
  if (!cordon_settled_ && source_->admitted()) {
    locked.unlock();
    const Status cordoned = host_.registry.cordon(host_.name(), record_.status().started_by());
    locked.lock();
    cordon_settled_ = cordoned.ok();
  }
  publish();
  attend_round();
  if (!source_->keeping()) return;
  if (source_->handed_back()) return take_back();
  const std::string round = source_->round().id;

  // The destination's word may have been lost with the link, but it leaves it in the registry too.
  locked.unlock();
  const Result<MigrationEntry> entry = host_.registry.migration(round);
  if (!closed_ && is_final(status()))
    closed_ = host_.registry.close_migration(status(), /*overwrite=*/true).ok();
  locked.lock();
  if (entry.ok() && entry->arrivals) source_->release(*entry->arrivals);
}

// With `commit_each`: opens each round's record, and closes it when the round is over.
void Outbound::attend_round() {
  if (round_ && (round_->id() != source_->round().id || source_->round_over())) {
    // Only a round that has committed is followed by another.
    const bool committed = round_->id() != source_->round().id || source_->round_committed();
    round_->set_state(committed ? api::Migration::COMMITTED : api::Migration::ABORTED);
    if (committed) *round_->mutable_committed_vms() = round_->vms();
    rounds_to_close_.push_back(*std::exchange(round_, std::nullopt));
  }
  if (source_->round_needs_record()) {
    const records::Migration record = record_of_round(record_, source_->round());
    round_ = record.status();
    Status opened;
    host_.lock.unlocked([&] { opened = host_.registry.open_migration(host_.self, record); });
    if (opened.ok()) source_->round_recorded();
    // While etcd is away the guests run on loan, and this is tried again.
    if (!opened.ok() && opened.code() != Code::kUnavailable) source_->cancel(message_of(opened));
  }
  host_.lock.unlocked([&] { close_rounds().IgnoreError(); });
}

Status Outbound::close_rounds() {
  for (; !rounds_to_close_.empty(); rounds_to_close_.pop_back()) {
    RETURN_IF_ERROR(host_.registry.close_migration(rounds_to_close_.back(), /*overwrite=*/true));
  }
  return ok();
}

void Outbound::publish() {
  const api::Migration::State state = source_->phase_for_operator();
  // An operator who sees a drain end must find its host cordoned.
  if (state >= api::Migration::COMMITTED && !cordon_settled_) return;
  // Pulses still cross until the link is closed, but the last word must not change.
  if (source_->finished() && std::exchange(published_end_, true)) return;
  const std::lock_guard lock(mutex_);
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
  const api::Migration::State state = source_->phase_for_operator();
  if (std::exchange(last_fault_point_, state) != state)
    fault_point(absl::AsciiStrToLower(api::Migration::State_Name(state)));
}

api::Migration Outbound::status() const {
  const std::lock_guard lock(mutex_);
  return status_;
}

api::Migration Outbound::next_status(const api::Migration& seen) const {
  std::unique_lock lock(mutex_);
  changed_.wait_for(lock, 2 * kPublishInterval, [&] {
    return status_.state() != seen.state() || status_.seconds() != seen.seconds();
  });
  return status_;
}

void Outbound::cancel(const std::string& reason) {
  const Locked locked(host_.lock);
  if (source_) source_->cancel(reason);
}

void Outbound::locate(const Vm& vm, api::Vm& description) const {
  if (source_ && vm.supervisor == &*source_) source_->locate(vm, description);
}

Status Outbound::check_keeping() const {
  if (source_ && source_->keeping() && source_->lease_over() && !source_->handed_back())
    return ok();
  return error(Code::kFailedPrecondition, "host {} keeps no copies from migration {}", host_.name(),
               id_);
}

Result<api::Names> Outbound::reclaim() {
  const Locked locked(host_.lock);
  RETURN_IF_ERROR(check_keeping());
  return reclaim_kept();
}

// Any that the registry does not give back have been deleted.
void Outbound::take_back() {
  if (reclaim_kept().ok()) source_->release(names_of(source_->kept()));
}

Result<api::Names> Outbound::reclaim_kept() {
  const std::vector<std::shared_ptr<Vm>> kept = source_->kept();
  Result<std::vector<records::Vm>> reclaimed;
  host_.lock.unlocked([&, names = names_of(kept), round = source_->round().id] {
    reclaimed = host_.registry.reclaim(host_.self, round, names);
  });
  RETURN_IF_ERROR(reclaimed.status());

  api::Names names;
  for (const records::Vm& record : *reclaimed) {
    const auto vm =
        std::ranges::find(kept, record.name(), [](const auto& each) { return each->name(); });
    if (source_ && vm != kept.end()) source_->reclaim(**vm, Epoch{record.epoch()});
    names.add_names(record.name());
  }
  return names;
}

Result<api::Names> Outbound::discard() {
  const Locked locked(host_.lock);
  RETURN_IF_ERROR(check_keeping());
  const std::vector<std::string> kept = names_of(source_->kept());
  source_->release(kept);
  api::Names names;
  names.mutable_names()->Add(kept.begin(), kept.end());
  return names;
}

}  // namespace caravan
