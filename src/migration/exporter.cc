#include "migration/exporter.h"

#include <algorithm>

#include "migration/policy/admission.h"

namespace caravan {
namespace {

using namespace protocol::source_copy;

constexpr Duration kDefaultMaxStall = 50ms;

}  // namespace

Exporter::Exporter(Participant& source, const protocol::SourceProtocol& protocol,
                   const api::MigrationOptions& options, uint64_t audit_seed)
    : source_(source),
      protocol_(protocol),
      bandwidth_bits_per_s_(options.bandwidth_bits_per_s()),
      max_stall_(options.max_stall_us() > 0 ? options.max_stall_us() * 1us : kDefaultMaxStall),
      audit_seed_(audit_seed),
      sender_(source.host(), group_, !options.no_sharing()),
      planner_(options, max_stall_, group_, sender_),
      private_pages_(group_.size()) {}

void Exporter::survey_some() {
  if (!sender_.survey_some()) send_offer();
}

void Exporter::send_offer() {
  wire::Offer& offer = *source_.send().mutable_offer();
  sender_.describe(offer);
  for (const GuestIndex guest : group_.indexes()) {
    private_pages_[guest] = pages_left(guest);
    group_[guest]->sample(source_.now());  // It may have begun to run since the host last looked.
  }
  growth_.describe(offer);
  offer.set_bandwidth_bits_per_s(bandwidth_bits_per_s_);
  offer.set_max_stall_us(max_stall_ / 1us);
  offer.set_audit_seed(audit_seed_);
  offer.set_dry_run(source_.terms().dry_run);
  splits_per_s_ = offer.splits_per_s();
  source_.tell(protocol::Offered{});
}

Status Exporter::accept(const wire::Accept& accept) {
  growth_.accepted(accept.capacity());
  admitted_at_ = source_.now();
  return sender_.accept(accept);
}

Status Exporter::hear(const wire::Heartbeat& heartbeat, uint64_t checkpoint_bytes) {
  const Instant now = source_.now();
  gauge_.hear_of_way_back(checkpoint_bytes, heartbeat.tally().guests_slowed(), now);
  const bool sending = in<SendingMaps, Copying>() && sender_.frames_left() > 0;
  if (sending || in<Probing>()) {
    gauge_.delivered(std::min(heartbeat.bytes_received(), source_.bytes_sent()),
                     source_.round_trip(), now);
  }
  if (!sending || !heartbeat.has_room() || !gauge_.bytes_per_s()) return ok();
  return growth_.check_copy(heartbeat.room(), gauge_.pages_per_s(), source_.terms().destination);
}

void Exporter::harvest(bool can_lend) {
  if (!in<Probing, Copying>() || !source_.link_up()) return;
  // The first harvest finds all that was written since the survey, and may take several ticks.
  const Instant deadline = source_.now() + 2ms;
  for (size_t left = group_.size(); left > 0 && source_.now() < deadline; --left) {
    const GuestIndex guest{static_cast<uint32_t>(harvests_++ % group_.size())};
    if (protocol::is<protocol::source_loan::Home>(protocol_.loan(guest)))
      throttle_.charge(guest, sender_.harvest(guest, stale_));
  }
  const Instant now = source_.now();
  dirty_rate_.sample(sender_.counts().pages_dirtied, now);
  planner_.update(
      {.link_pages_per_s = gauge_.pages_per_s(),
       .return_pages_per_s = return_pages_per_s(gauge_.pages_per_s(), source_.round_trip()),
       .checkpoint_pages_per_s = gauge_.checkpoint_pages_per_s(),
       .round_trip = source_.round_trip(),
       .can_lend = can_lend,
       .loan_strained = gauge_.strained()},
      now);
  if (in<Probing>()) return end_dry_run_if_due();
  throttle_.apply(protocol_.state().facts.trouble ? std::nullopt : planner_.ration(), now);
  send_stale();
}

void Exporter::end_dry_run_if_due() {
  constexpr Duration kProbeTime = 600ms;
  if (source_.now() - *admitted_at_ <= kProbeTime + 4 * source_.round_trip()) return;
  const Status fits = growth_.check_offer(gauge_.pages_per_s(), source_.terms().destination);
  source_.tell(protocol::GiveUp{
      message_of(fits), fits.ok() ? protocol::Verdict::kFits : protocol::Verdict::kRefused});
}

void Exporter::hand_over(GuestIndex guest) {
  sender_.harvest(guest, stale_);
  planner_.handed_over(guest);
}

void Exporter::send_stale() {
  if (stale_.pages().empty()) return;
  sender_.stamp(stale_);
  *source_.send().mutable_stale() = std::exchange(stale_, {});
  source_.wake(Duty::kSendBulk);
}

bool Exporter::produce(Lane lane, Message& message) {
  if (lane == Lane::kControl) return in<Copying>() && pack_fetched(message);
  if (in<SendingMaps>()) return pack_map_or_shares(message);
  if (in<Probing>()) {
    message.fill_with_padding(batch_pages());
    return true;
  }
  // With trouble only a round is left to settle, and that has all of its pages.
  if (!in<Copying>() || protocol_.state().facts.trouble) return false;
  Sender::Batch batch(sender_, batch_pages());
  planner_.fill(batch);
  return batch.pack(message);
}

// About a millisecond's worth, so that a choice is never far from the wire.
size_t Exporter::batch_pages() const {
  return std::clamp<size_t>(static_cast<size_t>(gauge_.proven_pages_per_s() / 1000), 4, 512);
}

// The destination takes longer to install a Map than a fast link to carry it. Shares fill the gaps.
bool Exporter::pack_map_or_shares(Message& message) {
  constexpr uint32_t kMapsBetweenShares = 3;
  constexpr double kFastPagesPerS = 10'000;
  if (gauge_.pages_per_s() < kFastPagesPerS) return sender_.pack_map(message);
  const bool maps_turn = ++messages_while_mapping_ % (kMapsBetweenShares + 1) != 0;
  if ((maps_turn || sender_.shares_left() == 0) && sender_.pack_map(message)) return true;
  Sender::Batch batch(sender_, batch_pages());
  batch.add_shares();
  return batch.pack(message) || sender_.pack_map(message);
}

Status Exporter::fetch(const wire::Fetch& fetch) {
  using namespace protocol::source_loan;
  for (const wire::Pages& list : fetch.pages()) {
    ASSIGN_OR_RETURN(const GuestIndex guest, group_.check(list));
    // Each guest has two lines to fault on, but the answer may come by the other lane first.
    if (protocol::is<Home, Pausing>(protocol_.loan(guest)) ||
        fetched_.size() + list.pages_size() > 1'000'000) {
      return protocol_error("a fetch that no VM can be waiting for");
    }
    if (at_end(protocol_.loan(guest))) continue;
    for (const uint32_t number : list.pages()) {
      const PageNumber page{number};
      if (sender_.is_shared(guest, page)) ++shared_fetches_;
      fetched_.emplace_back(guest, page);
      planner_.follow(guest, page);
    }
  }
  source_.wake(Duty::kSendControl);
  return ok();
}

bool Exporter::pack_fetched(Message& message) {
  // Heartbeats share this lane, so on a slow link it must take no more at a time than bulk would.
  constexpr size_t kMostPages = 24;
  Sender::Batch batch(sender_, std::min(kMostPages, batch_pages()));
  if (planner_.fill_head_start(batch)) source_.wake(Duty::kSendBulk);
  for (; !fetched_.empty() && !batch.full(); fetched_.pop_front())
    batch.add_page(fetched_.front().first, fetched_.front().second);
  return batch.pack(message);
}

void Exporter::describe(api::Migration& status) const {
  status.set_mode(planner_.mode());
  if (admitted()) status.set_strategy(planner_.strategy());
  if (!in<Surveying>())
    status.set_footprint_bytes(sender_.footprint() * kPageBytes - status.linked_bytes());
  status.set_growth_bytes_per_s(static_cast<uint64_t>(splits_per_s_ * kPageBytes));
  status.set_shared_frames_sent(sender_.counts().shares_sent);
  status.set_private_pages_sent(sender_.counts().pages_sent);
  status.set_pages_dirtied(sender_.counts().pages_dirtied);
  status.set_shared_fault_requests(shared_fetches_);
  status.set_rate_bytes_per_s(static_cast<uint64_t>(gauge_.bytes_per_s().value_or(0)));
  status.set_dirty_bytes_per_s(static_cast<uint64_t>(dirty_rate_.per_second() * kPageBytes));
  const bool copying = in<SendingMaps, Copying>();
  if (copying || (admitted() && source_.terms().dry_run))
    status.set_seconds_left(to_seconds(planner_.time_left()));
  if (!copying) return;
  status.set_remaining_bytes(sender_.frames_left() * kPageBytes);
  status.set_vms_throttled(throttle_.guests_slowed() + gauge_.guests_slowed());
}

}  // namespace caravan
