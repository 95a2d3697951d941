#include "migration/exporter.h"

#include <algorithm>

#include "base/units.h"
#include "migration/policy/checkpoints.h"
#include "migration/policy/wave_planner.h"

#include "base/trace.h"
namespace caravan {
namespace {

using namespace protocol::source_copy;

policy::Place place_of(const protocol::source_loan::State& loan) {
  using namespace protocol::source_loan;
  if (protocol::is<Home>(loan)) return policy::Place::kHome;
  if (protocol::is<Pausing>(loan)) return policy::Place::kLeaving;
  if (protocol::is<Lent>(loan)) return policy::Place::kAway;
  return protocol::is<Gone>(loan) ? policy::Place::kSettled : policy::Place::kReturning;
}

// Clients may be waiting on the destination until that has heard of their guest's return. So the
// rest lasts until it has answered a heartbeat from after its end, or they could miss every stay at
// home.
bool rests(const Participant& source, const protocol::source_loan::State& loan) {
  const auto* const home = std::get_if<protocol::source_loan::Home>(&loan);
  return home != nullptr && home->rests_until != Instant{} &&
         source.now() - source.unanswered_for() < home->rests_until;
}

}  // namespace

Exporter::Exporter(Participant& source, const protocol::SourceProtocol& protocol,
                   const api::MigrationOptions& options, uint64_t audit_seed,
                   policy::PlannerMaker make_planner)
    : source_(source),
      protocol_(protocol),
      audit_seed_(audit_seed),
      copies_ahead_(options.mode() != api::MigrationOptions::POSTCOPY),
      compresses_(!options.no_compression()),
      sender_(source.host(), group_, !options.no_sharing()),
      guests_(group_.size()),
      gauge_(options.bandwidth_bits_per_s()),
      situation_{.guests = PerGuest<policy::GuestFigures>(group_.size())},
      planner_(make_planner(options.mode(), options.commit_each())) {}

bool Exporter::survey_some() {
  if (sender_.may_survey()) source_.wake(Duty::kWork);
  if (!sender_.surveyed()) return sender_.survey_some();
  send_offer();
  return true;
}

void Exporter::send_offer() {
  trace('-', "surveyed");
  sender_.describe(offer_);
  copies_ahead_ &= std::ranges::none_of(offer_.guests(), &wire::Offer::Guest::mappings);
  offer_.set_wants_bases(compresses_);
  if (compresses_) sender_.packer().differ().offer_bases(group_, offer_);
  for (const GuestIndex guest : group_.indexes()) {
    Vm& vm = *group_[guest];
    vm.sample(source_.now());  // It may have begun to run since the host last looked.
    const uint32_t blocks = offer_.guests(static_cast<int>(guest)).disk().written_pages();
    guests_[guest].private_pages = pages_left(guest) - blocks;
    guests_[guest].once_shared =
        vm.memory().memory_pages() + blocks - pages_left(guest) + vm.splits();
    situation_.guests[guest].pages = vm.memory().memory_pages() + blocks;
    situation_.heavy |= vm.heavy();
    *offer_.add_growth() = growth(guest);
    offer_.set_splits_per_s(offer_.splits_per_s() + vm.splits_per_s());
  }
  situation_.footprint = sender_.footprint() + written_blocks(offer_);
  situation_.max_stall = max_stall();
  if (!group_.lendable() ||
      policy::staging_pages(source_.host().store().room(), Lending::kMaxCheckpointPages) == 0) {
    const char* const why = group_.lendable() ? "the source has no frames to spare for a loan"
                                              : "these VMs cannot be lent";
    if (const Status fits = planner_->check_stop(situation_, why); !fits.ok())
      return source_.tell(protocol::GiveUp{message_of(fits), protocol::Conclusion::kRefused});
  }
  offer_.set_bandwidth_bits_per_s(bandwidth_bits_per_s());
  offer_.set_max_stall_us(max_stall() / 1us);
  offer_.set_audit_seed(audit_seed_);
  offer_.set_dry_run(source_.terms().dry_run);
  offer_.set_commit_each(source_.terms().commit_each);
  if (linked()) *source_.send().mutable_offer() = offer_;  // Or else `resume` sends it.
  source_.tell(protocol::Offered{});
}

wire::Growth Exporter::growth(GuestIndex guest) const {
  const Vm& vm = *group_[guest];
  return policy::growth_of(vm.splits_per_s(), vm.splits(), guests_[guest].once_shared);
}

Status Exporter::accept(const wire::Accept& accept) {
  growth_.emplace(offer_, accept.capacity());
  admitted_at_ = source_.now();
  RETURN_IF_ERROR(sender_.accept(accept));
  return compresses_ ? sender_.packer().differ().accept(group_, accept) : ok();
}

Status Exporter::hear(const wire::Heartbeat& heartbeat, uint64_t checkpoint_bytes) {
  const Instant now = source_.now();
  sender_.settle_up_to(heartbeat.stamps_settled());
  sent_pages().settle_up_to(sender_.stamps_settled());
  if (in<SendingMaps>()) source_.wake(Duty::kSendBulk);  // More guests may have their tables.
  if (heartbeat.link_proven()) source_.prove_link();
  guests_slowed_ = heartbeat.tally().guests_slowed();
  return_gauge_.hear({.bytes = source_.bytes_received(),
                      .checkpoint_bytes = checkpoint_bytes,
                      .lent_writes_per_s = writes_per_s(situation_.at(policy::Place::kAway)),
                      .backlogged = heartbeat.backlogged(),
                      .round_trip = source_.round_trip()},
                     now);
  const bool sending = in<SendingMaps, Copying>() && !paused_ && sender_.frames_left() > 0;
  const uint64_t delivered =
      std::min(heartbeat.bytes_received(), source_.bytes_sent()) +
      std::min(heartbeat.bytes_spared(), sender_.packer().differ().bytes_spared());
  const bool had_work = !std::exchange(has_run_dry_, ran_dry_);
  if ((sending && had_work) || in<Probing>()) {
    gauge_.delivered(delivered, source_.round_trip(), now);
  } else {
    gauge_.pass_over(delivered, now);
  }
  if (!sending || !heartbeat.has_room() || !gauge_.bytes_per_s()) return ok();
  policy::GrowthWatch::Progress progress{sender_.frames_left(), gauge_.pages_per_s()};
  // A lent guest splits nothing here, so its rate fades and it drops out of the forecast.
  for (const GuestIndex guest : group_.indexes()) progress.group.push_back(growth(guest));
  return growth_->check_copy(heartbeat.room(), std::move(progress), source_.terms().destination);
}

void Exporter::fill(wire::Heartbeat& heartbeat) {
  heartbeat.set_stamps_settled(sender_.stamps_settled());
  heartbeat.set_max_stall_us(max_stall() / 1us);
  if (in<SendingMaps, Copying>()) {
    heartbeat.set_frames_left(sender_.frames_left());
    heartbeat.set_pages_per_s(static_cast<uint32_t>(gauge_.pages_per_s()));
  }
  heartbeat.set_return_pages_per_s(static_cast<uint32_t>(situation_.back.pages_per_s));
  const bool more_to_lend = in<Copying>() && linked() &&
                            policy::loans(situation_) != policy::Loans::kNone &&
                            !situation_.at(policy::Place::kHome).empty();
  if (!more_to_lend) return;
  // However slow the way there has seemed, a way back that seems starved is tried again.
  if (policy::loans(situation_) == policy::Loans::kStarved && situation_.departed().empty())
    return_gauge_.hasten_probe();
  const double worth_having =
      std::max(gauge_.pages_per_s(), 2 * policy::least_way_back(situation_));
  heartbeat.set_padding_pages(
      return_gauge_.probe(writes_per_s(situation_.guests.all()), worth_having, source_.now()));
}

void Exporter::resume(const wire::Resumed& resumed) {
  if (in<Offering>() && !resumed.offered()) *source_.send().mutable_offer() = offer_;
  sender_.resume(resumed);
  sent_pages().distrust_up_to(sender_.stamps_settled());
  situation_.shares_left = sender_.shares_left();
  fetched_.clear();
  gauge_.start_again();
}

void Exporter::set_paused(bool paused) {
  if (std::exchange(paused_, paused) == paused) return;
  for (const GuestIndex guest : group_.indexes()) follow(guest);
  gauge_.start_again();
  source_.wake(Duty::kSendControl);
  source_.wake(Duty::kSendBulk);
}

void Exporter::harvest(policy::Staging staging) {
  if (!in<Probing, Copying>()) return;
  if (!linked() || paused_) return throttle(std::nullopt);
  // The first harvest finds all that was written since the survey, and may take several ticks.
  const Instant deadline = source_.now() + policy::kHarvestTime;
  rota_.advance(group_.size());
  for (size_t left = group_.size(); left > 0; --left) {
    const GuestIndex guest{static_cast<uint32_t>(harvests_++ % group_.size())};
    if (place_of(protocol_.loan(guest)) != policy::Place::kHome || !looks_at(guest)) continue;
    const uint32_t fresh = sender_.harvest(guest, stale_);
    if (throttle_) throttle_->charge(guest, fresh);
    if (source_.now() >= deadline) break;
  }
  measure(staging);
  recalls_ = planner_->review(situation_);
  if (in<Probing>()) return end_dry_run_if_due();
  throttle(protocol_.state().facts.trouble || waiting_ ? std::nullopt
                                                       : planner_->ration(situation_));
  send_stale();
}

// An idle link is the host's doing only if there is something to send.
void Exporter::note_use_of_link(bool busy) {
  if (in<SendingMaps, Copying>() && linked() && !ran_dry_) gauge_.note_use(busy);
}

// In a crowd, those that write less than a page in a tick take turns. Under a ration that is only
// for those whose savings last until their next turn.
bool Exporter::looks_at(GuestIndex guest) const {
  const double ticks_in_round = static_cast<double>(group_.size()) / Rota::kAtOnce;
  const double ticks =
      throttle_ ? std::max(1.0, 2 * ticks_in_round / policy::kLeastRationSaved) : 1;
  return situation_.guests[guest].writes_per_s * ticks * to_seconds(kTickInterval) >= 1 ||
         rota_.is_turn_of(guest);
}

void Exporter::measure(policy::Staging staging) {
  const Instant now = source_.now();
  if (!watching_since_) watching_since_ = now;
  sent_.sample(source_.bytes_sent(), now);
  received_.sample(source_.bytes_received(), now);
  dirty_rate_.sample(sender_.counts().pages_dirtied, now);
  const Duration last_watched = std::exchange(situation_.watched, now - *watching_since_);
  situation_.link = {gauge_.pages_per_s(), gauge_.busy_share()};
  situation_.back = return_gauge_.figures(gauge_.pages_per_s());
  situation_.staging = staging;
  situation_.round_trip = source_.round_trip();
  situation_.max_stall = max_stall();
  situation_.stuck_for = waiting_ ? 0s : stuck_for(protocol_.state().copy, now);
  situation_.shares_left = sender_.shares_left();
  situation_.pages_sent = sender_.counts().pages_sent;
  for (const GuestIndex guest : group_.indexes()) {
    Guest& meters = guests_[guest];
    follow(guest);
    if (lent(guest)) meters.time_away += situation_.watched - last_watched;
    if (!looks_at(guest) && last_watched > 0s) continue;
    const Vm& vm = *group_[guest];
    policy::GuestFigures& figures = situation_.guests[guest];
    figures.splits_per_s = vm.splits_per_s();
    note_backlog(guest);
    if (figures.backlog == 0 && figures.place != policy::Place::kHome) sent_pages().forget(guest);
    if (lent(guest)) {
      meters.requests.sample(meters.request_bytes, *watching_since_ + meters.time_away);
      figures.requests_per_s = capped() ? 0 : meters.requests.per_second() / kPageBytes;
      continue;
    }
    meters.writes.sample(vm.memory().pages_dirtied(), now - meters.time_away);
    meters.resends.sample(sender_.backlog(guest).rejoined(), now - meters.time_away);
    figures.writes_per_s = meters.writes.per_second();
    figures.resends_per_s = meters.resends.per_second();
  }
}

void Exporter::note_backlog(GuestIndex guest) {
  policy::GuestFigures& figures = situation_.guests[guest];
  figures.backlog = pages_left(guest);
  for (int heat = 0; heat < kHeats; ++heat)
    figures.by_heat[heat] = sender_.backlog(guest).count(heat);
}

void Exporter::throttle(std::optional<double> ration) {
  guests_throttled_ = 0;
  if (!ration) {
    if (!std::exchange(throttle_, std::nullopt)) return;
    for (const auto& vm : group_) vm->execution().set_dirty_limit(Execution::kUnlimited);
    return;
  }
  const bool begins = !throttle_;
  if (begins) throttle_.emplace(group_.size(), source_.now());
  throttle_->refill(*ration, source_.now());
  for (const GuestIndex guest : group_.indexes()) {
    if (place_of(protocol_.loan(guest)) == policy::Place::kReturning) continue;
    Guest& state = guests_[guest];
    if (begins || looks_at(guest)) {
      Vm& vm = *group_[guest];
      const uint64_t dirtied = vm.memory().pages_dirtied();
      state.at_limit = dirtied >= vm.execution().dirty_limit();
      state.brake.set(vm, dirtied + throttle_->allowance(guest), source_.now());
    }
    // The destination counts those that are lent.
    if (state.at_limit && !lent(guest)) ++guests_throttled_;
  }
}

void Exporter::end_dry_run_if_due() {
  if (source_.now() - *admitted_at_ <= policy::probe_time(source_.round_trip())) return;
  const Status fits = growth_->check_offer(gauge_.pages_per_s(), source_.terms().destination);
  source_.tell(protocol::GiveUp{
      message_of(fits), fits.ok() ? protocol::Conclusion::kFits : protocol::Conclusion::kRefused});
}

policy::Guests Exporter::due(bool may_hand_over) {
  if (!in<Copying>() || !linked()) return {};
  situation_.may_hand_over = may_hand_over;
  policy::Guests due = planner_->due(situation_);
  std::erase_if(due, [&](GuestIndex guest) {
    return rests(source_, protocol_.loan(guest)) ||
           !guests_[guest].brake.lets_go(*group_[guest], source_.now());
  });
  return due;
}

void Exporter::follow(GuestIndex guest) {
  situation_.guests[guest].place =
      paused_ ? policy::Place::kReturning : place_of(protocol_.loan(guest));
  situation_.guests[guest].rests = rests(source_, protocol_.loan(guest));
}

void Exporter::hand_over(GuestIndex guest) {
  sender_.harvest(guest, stale_);
  sender_.seek(guest, PageNumber{0});
  note_backlog(guest);
  situation_.guests[guest].left_at = source_.now();
  head_start_due_ = policy::gives_head_start(source_.round_trip());
  source_.wake(Duty::kSendBulk);  // It had nothing to send while this guest was stopping.
}

void Exporter::send_stale() {
  if (stale_.pages().empty()) return;
  sender_.stamp(stale_);
  *source_.send().mutable_stale() = std::exchange(stale_, {});
  source_.wake(Duty::kSendBulk);
}

bool Exporter::produce(Lane lane, Message& message) {
  if (!linked()) return false;
  if (lane == Lane::kControl) return in<Copying>() && pack_fetched(message);
  if (paused_) return pack_queued(message);
  if (in<SendingMaps>()) {
    if (sender_.pack_map(message)) return true;
    enqueue([&](size_t room) { return early_pages(room); });
  }
  if (in<Probing>()) {
    message.fill_with_padding(bulk_pages());
    return true;
  }
  // With trouble only a round is left to settle, and that has all of its pages.
  if (in<Copying>() && !protocol_.state().facts.trouble && !head_start_due_)
    enqueue([&](size_t room) { return planner_->next_pages(situation_, room); });
  return pack_queued(message);
}

void Exporter::enqueue(absl::FunctionRef<policy::PageSources(size_t)> choose) {
  static const long kAhead = knob("AHEAD", 1);
  const size_t wanted = 1 + kAhead * planner_->messages_ahead(gauge_.proven_pages_per_s());
  const size_t messages = wanted - std::min(wanted, sender_.packer().queued());
  if (messages == 0) return;
  Sender::Batch batch(sender_, bulk_pages(), messages);
  fill(batch, choose(bulk_pages() * messages));
  batch.enqueue();
  situation_.shares_left = sender_.shares_left();
}

bool Exporter::pack_queued(Message& message) {
  const std::shared_ptr<Selection> selection = sender_.packer().take();
  ran_dry_ = !selection;
  has_run_dry_ |= ran_dry_;
  if (!selection) return false;
  bool clean = false;
  source_.host().environment().concurrently(
      [&] { clean = sender_.packer().pack(*selection, message); });
  return clean || may_send_noise(message);
}

void Exporter::fill(Sender::Batch& batch, const policy::PageSources& sources) {
  for (const policy::PageSource& source : sources) {
    if (const auto* pages = std::get_if<policy::PrivatePages>(&source)) {
      if (pages->heat > 0) expect_resends(pages->guest);
      batch.add_pages(pages->guest, pages->heat);
      note_backlog(pages->guest);
    } else if (const auto* fault = std::get_if<policy::Fault>(&source)) {
      sender_.seek(fault->guest, fault->page);
      if (lent(fault->guest) && !sender_.is_shared(fault->guest, fault->page))
        batch.add_pages(fault->guest, 0);
      note_backlog(fault->guest);
      situation_.last_fault.reset();
    } else {
      batch.add_shares();
    }
  }
}

void Exporter::expect_resends(GuestIndex guest) {
  constexpr double kMostPagesPerS = 250'000;  // On a faster link, copies cost more than bytes.
  if (compresses_ && !lent(guest) && situation_.link.pages_per_s < kMostPagesPerS)
    sent_pages().watch(guest);
}

bool Exporter::may_send_noise(const Message& message) {
  source_.check_disks();
  if (protocol_.state().facts.trouble) return false;
  // A lent guest would run on it. A live process gives noise only for a page that is out of date.
  for (const wire::Pages& list : message.header.frames().private_pages()) {
    const Vm& vm = *group_[GuestIndex{list.guest()}];
    if (vm.runnable() || vm.is<copy_state::Gone>()) continue;
    source_.tell(protocol::GiveUp{
        fmt::format("the process of VM {} died on {}", vm.name(), source_.terms().source)});
    return false;
  }
  return true;
}

// What can land while the destination builds its tables and starts the guests.
policy::PageSources Exporter::early_pages(size_t room) {
  policy::PageSources sources;
  const bool slow_to_start =
      source_.terms().commit_each && group_.size() > policy::kBootBoundGuests;
  if (!slow_to_start &&
      policy::assumed_pages_per_s(bandwidth_bits_per_s()) < policy::kMapBoundPagesPerS)
    return {};
  sources.emplace_back(policy::Shares{});
  const uint32_t mapped = copies_ahead_ ? sender_.guests_mapped() : 0;
  while (sent_early_ < mapped && pages_left(GuestIndex{sent_early_}) == 0) ++sent_early_;
  for (uint32_t guest = sent_early_; guest < mapped && room > 0; ++guest) {
    const size_t pages = pages_left(GuestIndex{guest});
    if (pages > 0) sources.emplace_back(policy::PrivatePages{GuestIndex{guest}, 0});
    room -= std::min(room, pages);
  }
  return sources;
}

Status Exporter::fetch(const wire::Fetch& fetch) {
  for (const wire::Pages& list : fetch.pages()) {
    ASSIGN_OR_RETURN(const GuestIndex guest, group_.check(list));
    // Each guest has two lines to fault on, but the answer may come by the other lane first.
    if (fetched_.size() + list.pages_size() > 1'000'000)
      return protocol_error("a fetch that no VM can be waiting for");
    if (protocol::is<protocol::source_loan::Gone>(protocol_.loan(guest))) continue;
    for (const uint32_t number : list.pages()) {
      const PageNumber page{number};
      if (sender_.is_shared(guest, page)) ++shared_fetches_;
      sender_.hurry(guest, page);
      fetched_.emplace_back(guest, page);
      situation_.last_fault = {guest, page};
    }
  }
  source_.wake(Duty::kSendControl);
  return ok();
}

bool Exporter::pack_fetched(Message& message) {
  // Once a pause has brought every guest home, what they had asked for waits for its end.
  const auto away = [](const protocol::source_loan::State& loan) {
    using namespace protocol::source_loan;
    return protocol::is<Pausing, Lent, Recalling>(loan);
  };
  if (paused_ && std::ranges::none_of(protocol_.state().loans, away)) return false;
  const size_t room = policy::control_pages(gauge_.proven_pages_per_s());
  Sender::Batch batch(sender_, room);
  if (std::exchange(head_start_due_, false)) {
    fill(batch, policy::head_start(situation_, room));
    source_.wake(Duty::kSendBulk);
  }
  for (; !fetched_.empty() && !batch.full(); fetched_.pop_front()) {
    const auto [guest, page] = fetched_.front();
    // Other guests may be counting on the request for a share.
    if (lent(guest)) batch.add_private_at(guest, page);
    if (place_of(protocol_.loan(guest)) != policy::Place::kSettled) batch.add_share_at(guest, page);
    note_backlog(guest);
  }
  situation_.shares_left = sender_.shares_left();
  return batch.pack(message) && (!batch.has_noise() || may_send_noise(message));
}

// It quotes what was seen. The planner's own figures are partly assumed, or are the best so far.
std::string Exporter::obstacle() const {
  if (situation_.stuck_for < policy::Ladder::kStuckUntilStopped) return "";
  const auto rate = [](const RateMeter& meter) {
    return format_bytes(static_cast<uint64_t>(meter.per_second()));
  };
  return fmt::format(
      "the link has lately carried {} a second there and {} back, with a round trip of {}, and {}",
      rate(sent_), rate(received_), format_duration(source_.latest_round_trip()),
      planner_->obstacle(situation_));
}

void Exporter::describe(api::Migration& status) const {
  status.set_mode(planner_->mode());
  if (admitted()) status.set_strategy(planner_->strategy(situation_));
  if (!in<Surveying>())
    status.set_footprint_bytes(sender_.footprint() * kPageBytes - status.linked_bytes());
  status.set_disk_bytes(written_blocks(offer_) * kPageBytes);
  status.set_growth_bytes_per_s(static_cast<uint64_t>(offer_.splits_per_s() * kPageBytes));
  status.set_shared_frames_sent(sender_.counts().shares_sent);
  status.set_private_pages_sent(sender_.counts().pages_sent);
  status.set_pages_dirtied(sender_.counts().pages_dirtied + sender_.counts().pages_distrusted);
  status.set_shared_fault_requests(shared_fetches_);
  status.set_bandwidth_bits_per_s(bandwidth_bits_per_s());
  status.set_rate_bytes_per_s(static_cast<uint64_t>(gauge_.bytes_per_s().value_or(0)));
  status.set_dirty_bytes_per_s(static_cast<uint64_t>(dirty_rate_.per_second() * kPageBytes));
  const bool copying = in<SendingMaps, Copying>();
  if (copying || (admitted() && source_.terms().dry_run))
    status.set_seconds_left(to_seconds(planner_->time_left(situation_)));
  if (!copying) return;
  status.set_remaining_bytes(sender_.frames_left() * kPageBytes);
  status.set_vms_throttled(guests_throttled_ + guests_slowed_);
}

}  // namespace caravan
