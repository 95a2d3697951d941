#include "agent/host/prepared_inbound.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "migration/protocol/timing.h"

namespace caravan {
namespace {

constexpr Duration kTick = 25ms;
// Whoever the copy has given way to has this long to take the frames.
constexpr Duration kRestAfterGivingWay = 3s;

auto age_of(const wire::Hello& hello) {
  return std::pair(hello.source_incarnation(), hello.attempt());
}

}  // namespace

PreparedInbound::PreparedInbound(Host& host, const wire::Hello& hello)
    : host_(host),
      id_(hello.migration()),
      source_(hello.source()),
      store_(std::make_shared<PreparedStore>(host.hypervisor)) {}

bool PreparedInbound::relink(const wire::Hello& hello, const std::shared_ptr<Carrier>& link) {
  if (hello.migration() != id_ || hello.source() != source_ || ended_) return false;
  if (age_of(hello) < age_of(hello_)) return true;  // It was overtaken.
  hello_ = hello;
  host_.lock.on_release([overtaken = std::exchange(next_link_, link)] {});
  return true;
}

void PreparedInbound::run() {
  const Locked locked(host_.lock, /*background=*/true);
  host_.hypervisor.add_reclaimable(*store_);
  const auto listed = host_.prepared.emplace(source_, store_);
  while (!ended_ || store_->frames() > 0 || store_->claimed()) {
    tend_link();
    if (!ended_) inquire();
    if (store_->gave_way() && !gave_way_at_) {
      gave_way_at_ = host_.lock.now();
      spdlog::info("migration={} the prepared copy of {} has given way", id_, source_);
    }
    if (store_->copy() != 0 && (ended_ || !refusal().empty())) store_->discard();
    while (store_->tidy_some()) host_.lock.yield();
    host_.lock.unlocked([&] { host_.platform.sleep(kTick); });
  }
  close_link();
  host_.hypervisor.remove_reclaimable(*store_);
  host_.prepared.erase(listed);
}

// Once the last link is closed nothing more comes by it, so what has landed by then is final.
void PreparedInbound::tend_link() {
  const auto silence = [&]() REQUIRES(host_lock) { return host_.lock.now() - heard_at_; };
  if (link_ && !link_->check_peer().ok()) ended_ = true;
  if (ended_ || next_link_ || !link_up_ || silence() > kSilenceLimit) close_link();
  if (ended_ || link_) return;
  if (!next_link_) {
    ended_ = std::cmp_greater_equal(silence() / 1ms, ordered_ ? hello_.resume_within_ms() : 0);
    return;
  }
  link_ = std::move(next_link_);
  link_up_ = true;
  link_reset_ = owes_answer_ = false;
  heard_at_ = host_.lock.now();
  for (auto& [identity, told] : templates_) told.reset();
  host_.lock.unlocked([this, link = link_] { link->start(ports()); });
}

void PreparedInbound::close_link() {
  link_up_ = false;
  if (link_) host_.lock.unlocked([link = std::move(link_)] { link->close(); });
}

void PreparedInbound::inquire() {
  if (inquiry_) {
    std::optional<News> news;
    host_.lock.unlocked([&, &inquiry = *inquiry_] { news = inquiry.result(0s); });
    if (!news) return;
    inquiry_.reset();
    inquired_at_ = host_.lock.now();
    return hear(*news);
  }
  const Duration interval = ordered_ && !link_reset_ ? 5s : 1s;
  if (inquired_at_ != Instant{} && host_.lock.now() - inquired_at_ < interval) return;
  inquiry_.emplace(host_.platform, [&host = host_, id = id_, source = source_, up = link_up_] {
    const Result<MigrationEntry> order = host.registry.migration(id);
    const Status open = absl::IsUnavailable(order.status()) ? order.status() : host.check_open();
    News news{.refusal = message_of(open)};
    if (absl::IsUnavailable(open)) return news;
    news.ordered = order.ok() && order->open && order->record.status().prepares() &&
                   order->record.status().source() == source &&
                   order->record.status().destination() == host.name();
    if (up) return news;
    const Result<HostEntry> peer = host.registry.host(source);
    news.source_absent = peer.ok() && !peer->alive;
    news.source_incarnation = peer.ok() ? peer->record.incarnation() : 0;
    return news;
  });
}

// Only the agent that sent the copy knows what is in it.
void PreparedInbound::hear(const News& news) {
  if (news.ordered || !ordered_) registrys_refusal_ = news.refusal;
  if (!news.ordered) return;
  ordered_ = *news.ordered;
  ended_ |= !ordered_ || (news.source_absent && link_reset_) ||
            news.source_incarnation > hello_.source_incarnation();
}

std::string PreparedInbound::refusal() const {
  if (gave_way_at_ ? host_.lock.now() - *gave_way_at_ < kRestAfterGivingWay : store_->gave_way())
    return fmt::format("{} needed the memory, so the copy has given way", host_.name());
  if (!host_.drain.empty() || host_.deadline > host_.lock.now())
    return fmt::format("host {} is being drained and takes no VMs", host_.name());
  return registrys_refusal_;
}

Carrier::Ports PreparedInbound::ports() {
  const auto produce = [this](Lane lane, Message& message) {
    const Locked locked(host_.lock, /*background=*/true);
    if (lane == Lane::kBulk || !link_up_ || !std::exchange(owes_answer_, false)) return false;
    message.clear();
    answer(*message.header.mutable_kept());
    return true;
  };
  return {.produce = produce,
          .consume =
              [this](Lane, const Message& message) {
                const Locked locked(host_.lock, /*background=*/true);
                const Status consumed = link_up_ ? consume(message) : ok();
                if (!consumed.ok()) spdlog::warn("migration={} {}", id_, message_of(consumed));
                link_up_ &= consumed.ok();
                owes_answer_ = true;
                if (link_) host_.lock.on_release([link = link_] { link->wake(Lane::kControl); });
              },
          .failed =
              [this](const Status& why) {
                const Locked locked(host_.lock);
                if (std::exchange(link_up_, false)) link_reset_ = !absl::IsDeadlineExceeded(why);
              },
          .produce_brief = std::bind_front(produce, Lane::kControl)};
}

Status PreparedInbound::consume(const Message& message) {
  const Instant now = heard_at_ = host_.lock.now();
  if (message.header.has_feed()) return on_feed(message.header.feed());
  if (!message.header.has_fill()) return protocol_error("a message that is for a drain");
  const wire::Fill& fill = message.header.fill();
  if (store_->copy() == 0 || fill.copy() != store_->copy()) return ok();
  if (fill.number() != landed_ + 1) return protocol_error("slots out of order");
  RETURN_IF_ERROR(store_->land(fill, message.payload));
  if (fill.copy() != store_->copy()) return ok();
  landed_ = fill.number();
  landed_at_ = now;
  return ok();
}

Status PreparedInbound::on_feed(const wire::Feed& feed) {
  echo_ns_ = feed.sent_ns();
  ended_ |= feed.ended();
  for (const wire::Offer::Template& asked : feed.templates()) {
    RETURN_IF_ERROR(check_name("template", asked.name()));
    if (asked.digest().size() > TemplateIdentity::kDigestBytes ||
        templates_.size() >= TemplateIndex::kMaxTemplates)
      return protocol_error("template '{}' is malformed, or one too many", asked.name());
    templates_[{asked.name(), asked.digest(), asked.pages()}];
  }
  if (feed.copy() == last_copy_ || ended_) return ok();
  if (store_->copy() != 0) store_->discard();
  if (!ordered_ || !refusal().empty() || !store_->begin(feed.copy())) return ok();
  last_copy_ = feed.copy();
  landed_ = 0;
  gave_way_at_.reset();
  return ok();
}

void PreparedInbound::answer(wire::Kept& kept) {
  // Frames that only VMs hold come and go all the time, and each word on them costs a walk.
  constexpr uint32_t kNegligiblePart = 32;
  constexpr size_t kEnoughBytes = 1 << 20;
  kept.set_echo_ns(std::exchange(echo_ns_, 0));
  for (auto& [identity, told] : templates_) {
    if (kept.echo_ns() == 0) break;
    const TemplateIndex::Entry* const here = host_.store().templates().find(identity);
    const uint32_t frames = here != nullptr ? host_.store().frames_of(*here) : 0;
    if (told && std::max(*told, frames) - std::min(*told, frames) <= *told / kNegligiblePart)
      continue;
    told = frames;
    describe_template(identity, *kept.add_templates());
    if (kept.ByteSizeLong() > kEnoughBytes) break;
  }
  kept.set_copy(store_->copy());
  kept.set_landed(landed_);
  kept.set_landed_ns(landed_at_.time_since_epoch().count());
  kept.set_refusal(refusal());
  kept.set_room(store_->frames() + host_.store().room());
  kept.set_processors(host_.platform.processors());
}

void PreparedInbound::describe_template(const TemplateIdentity& identity,
                                        wire::Offer::Template& there) {
  there.set_name(identity.name);
  there.set_digest(identity.digest);
  there.set_pages(identity.pages);
  for (uint32_t page = 0; page < identity.pages; host_.lock.yield()) {
    const FramesLocked locked(host_.store());
    const TemplateIndex::Entry* const here = host_.store().templates().find(identity);
    if (here == nullptr || here->present == 0) return there.clear_mapped();
    if (page == 0) there.set_mapped(make_bits(identity.pages));
    for (const uint32_t end = std::min(page + kSliceEntries, identity.pages); page < end; ++page) {
      if (here->frames[PageNumber{page}] != kZeroFrame) set_bit(*there.mutable_mapped(), page);
    }
  }
}

}  // namespace caravan
