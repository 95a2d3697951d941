#include "agent/host/preparation.h"

#include <algorithm>

#include "base/units.h"
#include "migration/prepared/forecast.h"
#include "migration/protocol/timing.h"

namespace caravan {
namespace {

using api::Migration;

constexpr Duration kTick = 25ms;
constexpr Duration kBeatInterval = 100ms;
constexpr Duration kLongestBackoff = 2s;
constexpr Duration kRecordCheckInterval = 30s;

// The copy holds nothing that others need, and would take as long as a drain to send again.
Duration kept_without_link(const api::MigrationOptions& options) {
  return options.has_resume_within_ms() ? Duration(options.resume_within_ms() * 1ms) : 10min;
}

}  // namespace

Preparation::Preparation(Host& host, records::Migration record, std::function<bool()> link_wanted)
    : host_(host),
      record_(std::move(record)),
      link_wanted_(std::move(link_wanted)),
      began_at_(host.lock.now()),
      feeder_(std::make_shared<Feeder>(
          host.hypervisor, std::set(record_.excepted().begin(), record_.excepted().end()),
          host.platform.fresh_seed(), record_.options().bandwidth_bits_per_s())) {
  feeder_->tracker().tick();
  publish();
}

void Preparation::begin(const Provisos& provisos) {
  const Status opened = host_.registry.open_migration(record_, provisos);
  Locked locked(host_.lock);
  may_refuse_ = true;
  if (!opened.ok()) end(Migration::REFUSED, message_of(opened));
  locked.unlock();
  run();
}

void Preparation::run() {
  Locked locked(host_.lock, /*background=*/true);
  while (!ended_) {
    tend_link();
    tick();
    // A walk of the tables takes at most half of a processor, and of the lock.
    constexpr int kSlicesPerTick = 128;
    const Instant began = host_.lock.now();
    bool more = true;
    for (int slice = 0; more && slice < kSlicesPerTick; ++slice, host_.lock.yield())
      more = !ended_ && !feeder_->lent() && feeder_->tracker().work();
    const Duration rest = more ? std::min(host_.lock.now() - began, kTick) : kTick;
    host_.lock.unlocked([&] { host_.platform.sleep(rest); });
  }
  host_.lock.on_release([tables = feeder_->tracker().close()] {});
  // The destination hangs up when it has heard of the end.
  host_.lock.wait_until([&]() REQUIRES(host_lock) { return !link_ || !link_failure_.empty(); }, 1s);
  close_link();
  host_.lock.on_release([feeder = std::move(feeder_)] {});
  locked.unlock();
  while (absl::IsUnavailable(host_.registry.close_migration(board_.status(), /*overwrite=*/true)))
    host_.platform.sleep(kLongestBackoff);
}

void Preparation::tick() {
  if (ended_) return;
  yields_link_ = link_wanted_();
  feeder_->set_held(paused_by_ || yields_link_);
  if (!feeder_->lent()) feeder_->tracker().tick();
  may_refuse_ &= !feeder_->admitted();
  for (const std::string& why : {link_failure_, feeder_->refusal(), lack_of_room()}) {
    if (may_refuse_ && !why.empty()) return end(Migration::REFUSED, why);
  }
  if (link_) {
    host_.lock.on_release([link = link_] {
      for (const Lane lane : {Lane::kControl, Lane::kBulk}) link->wake(lane);
    });
  }
  if (host_.lock.now() - published_at_ >= StatusBoard::kInterval) publish();
}

void Preparation::end(Migration::State state, const std::string& reason) {
  if (std::exchange(ended_, true)) return;
  Migration status = board_.status();
  status.set_state(state);
  status.set_reason(reason);
  status.clear_waits_for();
  status.clear_vms();  // It has moved none.
  status.clear_seconds_left();
  status.clear_remaining_bytes();
  board_.post(std::move(status));
  feeder_->set_held(true);
  beat_at_ = {};
  if (link_) host_.lock.on_release([link = link_] { link->wake(Lane::kControl); });
}

void Preparation::pause(std::optional<std::string> by) {
  paused_by_ = std::move(by);
  feeder_->set_held(paused_by_ || yields_link_);
  publish();
}

void Preparation::set_bandwidth(uint64_t bits_per_s) {
  feeder_->meter().set_limit(bits_per_s);
  publish();
}

// The link.

void Preparation::tend_link() {
  if (link_ && host_.lock.now() - heard_at_ > kSilenceLimit)
    lose_link("nothing was heard for " + format_duration(kSilenceLimit));
  if (link_ && !link_failure_.empty()) {
    close_link();
    inquire_at_ = host_.lock.now() + backoff_;
  }
  if (!inquiry_) return host_.lock.now() >= inquire_at_ ? inquire() : void();
  std::optional<News> news;
  host_.lock.unlocked([&, &inquiry = *inquiry_] { news = inquiry.result(0s); });
  if (!news) return;
  inquiry_.reset();
  hear(*news);
}

// Without the registry, the destination's last address will do.
void Preparation::inquire() {
  std::optional<wire::Hello> hello;
  if (!link_) {
    const api::MigrationOptions& options = record_.options();
    hello.emplace().set_prepare(true);
    hello->set_attempt(attempts_++);
    hello->set_resume_within_ms(kept_without_link(options) / 1ms);
    hello->set_source_incarnation(host_.self.number);
    hello->set_migration(record_.status().id());
    hello->set_source(host_.name());
    hello->set_compress(!options.no_compression());
  }
  inquiry_.emplace(host_.platform, [&host = host_, id = record_.status().id(), name = destination_,
                                    hello, address = address_] {
    News news{.address = address};
    const Result<MigrationEntry> order = host.registry.migration(id);
    const Result<HostEntry> peer =
        absl::IsUnavailable(order.status()) ? order.status() : host.registry.host(name);
    if (order.ok() ? !order->open : absl::IsNotFound(order.status()))
      news.ending = "the registry no longer has the order; give it again";
    if (absl::IsNotFound(peer.status())) news.ending = message_of(peer.status());
    if (peer.ok()) news.address = peer->record.data_address();
    if (!hello || !news.ending.empty()) return news;
    const Result<Endpoint> endpoint =
        news.address.empty() && !peer.ok() ? peer.status() : Endpoint::parse(news.address);
    const Result<std::shared_ptr<Carrier>> link =
        endpoint.ok() ? host.platform.dial({name, *endpoint}, *hello, 1) : endpoint.status();
    news.link = link.value_or(nullptr);
    if (!link.ok())
      news.failure = fmt::format("cannot reach host {}: {}", name, message_of(link.status()));
    return news;
  });
}

void Preparation::hear(const News& news) {
  address_ = news.address;
  if (!news.ending.empty()) end(may_refuse_ ? Migration::REFUSED : Migration::ABORTED, news.ending);
  if (!news.failure.empty()) link_failure_ = tidy_text(news.failure);
  if (news.link) {
    link_ = news.link;
    link_failure_.clear();
    heard_at_ = host_.lock.now();
    round_trip_.reset();
    host_.lock.unlocked([&] { news.link->start(ports()); });
  }
  backoff_ = std::clamp(2 * backoff_, kBeatInterval, kLongestBackoff);
  const Duration wait = link_ ? kRecordCheckInterval : backoff_;
  inquire_at_ = host_.lock.now() + wait / 2 + Duration(host_.platform.fresh_seed() % wait.count());
}

Carrier::Ports Preparation::ports() {
  const auto produce_for = [this](Lane lane, Message& message) {
    const Locked locked(host_.lock, /*background=*/true);
    return produce(lane, message);
  };
  return {.produce = produce_for,
          .consume =
              [this](Lane, const Message& message) {
                const Locked locked(host_.lock, /*background=*/true);
                consume(message.header);
              },
          .failed =
              [this](const Status& why) {
                const Locked locked(host_.lock);
                lose_link(message_of(why));
              },
          .produce_brief = std::bind_front(produce_for, Lane::kControl)};
}

bool Preparation::produce(Lane lane, Message& message) {
  const Instant now = host_.lock.now();
  if (!link_ || !link_failure_.empty()) return false;
  if (lane == Lane::kBulk) {
    link_->set_bandwidth(feeder_->meter().limit_at(now));
    return feeder_->produce(message);
  }
  if (now < beat_at_) return false;
  beat_at_ = now + kBeatInterval;
  message.clear();
  wire::Feed& feed = *message.header.mutable_feed();
  feed.set_sent_ns(now.time_since_epoch().count());
  feed.set_ended(ended_);
  feeder_->fill(feed);
  return true;
}

void Preparation::consume(const wire::Header& header) {
  if (ended_ || !link_failure_.empty()) return;
  const Status heard =
      header.has_kept() ? feeder_->hear(header.kept()) : protocol_error("it keeps no copies");
  if (!heard.ok()) return lose_link(message_of(heard));
  heard_at_ = host_.lock.now();
  backoff_ = {};
  if (const Instant echoed{Duration(header.kept().echo_ns())};
      echoed > Instant{} && echoed <= heard_at_)
    round_trip_ = std::min(round_trip_.value_or(kSilenceLimit), heard_at_ - echoed);
}

void Preparation::lose_link(const std::string& why) {
  if (!link_failure_.empty()) return;
  link_failure_ = tidy_text(fmt::format("lost the link to {}: {}", destination_, why));
  feeder_->unlink();
}

void Preparation::close_link() {
  if (!link_) return;
  const Carrier::Traffic traffic = link_->traffic().value_or(Carrier::Traffic{});
  earlier_traffic_.sent += traffic.sent;
  earlier_traffic_.received += traffic.received;
  host_.lock.unlocked([link = std::move(link_)] { link->close(); });
}

// The status.

std::string Preparation::lack_of_room() const {
  if (!feeder_->lacks_room()) return "";
  const uint64_t needed = uint64_t{feeder_->tracker().slots().in_use()} * kPageBytes;
  const uint64_t free = feeder_->room() * kPageBytes;
  return fmt::format(
      "{} has no room for the copy: it needs {} ({} bytes){}, and {} ({} bytes) are free",
      destination_, format_bytes(needed), needed, needed <= free ? " and room to grow" : "",
      format_bytes(free), free);
}

void Preparation::describe_state(Migration& status) const {
  const auto suspend = [&](Migration::Obstacle obstacle, const std::string& reason) {
    status.set_state(Migration::SUSPENDED);
    status.set_waits_for(obstacle);
    status.set_reason(reason);
  };
  if (paused_by_) return suspend(Migration::OPERATOR, "paused by " + *paused_by_);
  if (may_refuse_) return;
  if (!link_failure_.empty()) return suspend(Migration::LINK, link_failure_);
  if (!feeder_->refusal().empty()) return suspend(Migration::ROOM, feeder_->refusal());
  if (feeder_->lacks_room()) return suspend(Migration::ROOM, lack_of_room());
  if (!feeder_->admitted()) return;
  status.set_state(feeder_->whole() ? Migration::PREPARED : Migration::COPYING);
  if (!feeder_->tracker().keeps_disks())
    status.set_reason(destination_ +
                      " has no memory to spare for the VMs' disks, so the drain will send those");
  if (yields_link_) status.set_reason("it leaves the link to another migration");
}

void Preparation::describe_figures(Migration& status) {
  const Tracker& tracker = feeder_->tracker();
  DrainWork work{.frames = tracker.slots().in_use(),
                 .frames_to_send = feeder_->frames_left(),
                 .round_trip = round_trip_.value_or(0s),
                 .processors = std::min(host_.platform.processors(), feeder_->peers_processors())};
  for (const Vm* vm : tracker.vms()) {
    status.add_vms(vm->name());
    ++(vm->memory().mapped_by_kernel() ? work.real_guests : work.guests);
    work.pages += vm->memory().memory_pages();
  }
  work.disk_blocks = tracker.disk_blocks();
  if (!tracker.keeps_disks()) {
    work.frames += work.disk_blocks;
    work.frames_to_send += work.disk_blocks;
  }

  const Carrier::Traffic traffic =
      (link_ ? link_->traffic() : std::nullopt).value_or(Carrier::Traffic{});
  dirty_rate_.sample(tracker.pages_dirtied(), host_.lock.now());
  status.set_seconds(to_seconds(host_.lock.now() - began_at_));
  status.set_footprint_bytes((work.frames - std::min(work.frames, work.disk_blocks)) * kPageBytes);
  status.set_disk_bytes(work.disk_blocks * kPageBytes);
  status.set_unshared_bytes(work.pages * kPageBytes);
  status.set_remaining_bytes(work.frames_to_send * kPageBytes);
  status.set_prepared_bytes((work.frames - std::min(work.frames, work.frames_to_send)) *
                            kPageBytes);
  status.set_destination_free_bytes(feeder_->room() * kPageBytes);
  status.set_wire_bytes(earlier_traffic_.sent + traffic.sent);
  status.set_reverse_wire_bytes(earlier_traffic_.received + traffic.received);
  status.set_shared_frames_sent(feeder_->shares_sent());
  status.set_private_pages_sent(feeder_->frames_sent() - feeder_->shares_sent());
  status.set_pages_dirtied(tracker.pages_dirtied());
  status.set_dirty_bytes_per_s(static_cast<uint64_t>(dirty_rate_.per_second() * kPageBytes));
  status.set_bandwidth_bits_per_s(feeder_->meter().limit());
  status.set_round_trip_ms(to_seconds(work.round_trip) * 1e3);
  const std::optional<double> rate = feeder_->meter().pages_per_s();
  // Without a link, there is no telling whether the destination still has the copy.
  if (!rate || !link_failure_.empty() || status.waits_for() == Migration::ROOM) return;
  work.link_pages_per_s = *rate;
  work.stale_pages_per_s = dirty_rate_.per_second();
  status.set_rate_bytes_per_s(static_cast<uint64_t>(*rate * kPageBytes));
  status.set_seconds_left(seconds_to_drain(work));
}

// While a drain has the copy, the figures are the drain's to give.
void Preparation::publish() {
  published_at_ = host_.lock.now();
  if (feeder_->lent()) return;
  Migration status = record_.status();
  describe_state(status);
  describe_figures(status);
  board_.post(std::move(status));
}

}  // namespace caravan
