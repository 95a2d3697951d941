#include "migration/loan/borrower.h"

#include <algorithm>

#include "migration/policy/checkpoints.h"
#include "migration/policy/tuning.h"
#include "migration/transfer/differences.h"

#include "base/trace.h"
namespace caravan {

namespace {

Duration max_stall_of(const auto& message) {
  return std::clamp<uint64_t>(message.max_stall_us(), 1'000, 3'600'000'000) * 1us;
}

void describe_reads(const std::optional<Checkpoint::Reads>& reads, auto& message) {
  if (!reads) return;
  for (const PageNumber page : reads->pages) message.add_read(raw(page));
  *message.mutable_found() = to_wire(reads->found);
}

}  // namespace

Borrower::Borrower(Participant& destination, const Importer& importer)
    : destination_(destination),
      importer_(importer),
      max_stall_(max_stall_of(importer.offer())),
      audit_seed_(importer.offer().audit_seed()),
      guests_(group_.size()) {}

void Borrower::hear(const wire::Heartbeat& heartbeat) {
  max_stall_ = max_stall_of(heartbeat);
  credit_.set_max_stall(max_stall_);
  credit_.set_path(heartbeat.return_pages_per_s(), destination_.round_trip());
  padding_left_ = padding_asked_ = heartbeat.padding_pages();
  if (padding_left_ > 0) destination_.wake(Duty::kSendBulk);
}

void Borrower::tick(wire::Heartbeat& heartbeat) {
  heartbeat.set_backlogged(!std::exchange(has_idled_, idle_));
  send_last_replies();
  const Instant now = destination_.now();
  rota_.advance(lent_.size());
  for (const GuestIndex guest : lent_) {
    if (!rota_.is_turn_of(guest)) continue;
    queue_if_due(guest, now);
    if (!lends_few()) to_credit_.push_back(guest);
  }
  if (!lends_few()) share_credit();
  if (!line_.empty()) destination_.wake(Duty::kSendBulk);
}

void Borrower::set_limit(uint32_t checkpoint_pages) {
  if (checkpoint_pages_ == 0)
    checkpoint_pages_ = std::min(checkpoint_pages, Lending::kMaxCheckpointPages);
}

bool Borrower::can_borrow() const {
  return policy::allows_loan(checkpoint_pages_) && group_.lendable();
}

void Borrower::borrow(GuestIndex guest, uint32_t loan) {
  const Vm& vm = *group_[guest];
  trace('B', group_[guest]->name());
  vm.lending()->begin(audit_seed_);
  Guest& state = guests_[guest];
  vm.lending()->queue().borrow(state.start);
  state.replied_at_checkpoint = state.replied_at_acknowledgement = state.start.offset;
  state.checkpointed_at = destination_.now();
  state.dirtied_at_checkpoint = state.dirtied_at_acknowledgement = vm.memory().pages_dirtied();
  state.steps_at_checkpoint = vm.execution().steps();
  state.loan = loan;
  state.last = state.repeat = false;
  state.states.start_again();
  lent_.push_back(guest);
  to_credit_.push_back(guest);
  share_credit();
}

// Those that come after the end of their loan are executed at home, or redirected.
Status Borrower::take_requests(const wire::Excerpts& requests) {
  for (const wire::Excerpts::Guest& each : requests.guests()) {
    ASSIGN_OR_RETURN(const GuestIndex guest, group_.check(each.guest()));
    if (each.loan() == 0 || each.loan() != guests_[guest].loan) continue;
    if (!each.excerpt().bytes().empty()) trace('R', group_[guest]->name());
    const Status taken = group_[guest]->lending()->queue().take_requests(from_wire(each.excerpt()));
    if (!taken.ok()) return protocol_error("{}", message_of(taken));
  }
  return ok();
}

void Borrower::send_last_replies() {
  const Instant now = destination_.now();
  while (!last_replies_.empty() && now - last_replies_.front().first > kLeaseWait + kDoubtWait)
    last_replies_.pop_front();
  // The shortest go first, and in messages of their own, so that no guest waits for a busier one.
  std::multimap<size_t, wire::Excerpts> by_size;
  std::erase_if(kept_, [&](const auto& entry) {
    const auto& [guest, loan] = entry;
    std::optional<Excerpt> replies =
        group_[guest]->lending()->queue().last_replies(guests_[guest].replied_at_acknowledgement);
    if (!replies) return false;
    const size_t bytes = replies->bytes.size();
    auto message = bytes <= kPageBytes ? by_size.find(0) : by_size.end();
    if (message == by_size.end())
      message = by_size.emplace(bytes <= kPageBytes ? 0 : bytes, wire::Excerpts());
    add_excerpt(message->second, guest, loan, *std::move(replies));
    return true;
  });
  for (auto& [bytes, last] : by_size) {
    *destination_.send().mutable_last_replies() = last;
    last_replies_.emplace_back(now, std::move(last));
  }
}

std::vector<wire::Excerpts> Borrower::recent_last_replies() const {
  std::vector<wire::Excerpts> recent;
  for (const auto& [sent_at, replies] : last_replies_) recent.push_back(replies);
  return recent;
}

void Borrower::review(GuestIndex guest) {
  queue_if_due(guest, destination_.now());
  if (!line_.empty()) destination_.wake(Duty::kSendBulk);
}

void Borrower::queue_if_due(GuestIndex guest, Instant now) {
  watch_stops(guest, now);
  Guest& state = guests_[guest];
  if (state.loan == 0 || (!state.due_at && !needs_checkpoint(guest, now))) return;
  // One that nobody waits for lets others pass, though not for so long that its loan would end.
  const bool awaited = state.last || state.repeat ||
                       group_[guest]->lending()->queue().has_replies(state.replied_at_checkpoint);
  const Instant turn_at = awaited ? now : now + std::min<Duration>(max_stall_, kLeaseSlack);
  if (state.due_at && state.turn_at <= turn_at) return;
  line_.erase({std::exchange(state.turn_at, turn_at), guest});
  if (awaited) trace('Q', group_[guest]->name());
  line_.emplace(turn_at, guest);
  state.due_at = state.due_at.value_or(now);
}

bool Borrower::needs_checkpoint(GuestIndex guest, Instant now) const {
  const Vm& vm = *group_[guest];
  const Guest& state = guests_[guest];
  if (state.last || state.repeat) return true;
  const uint64_t dirtied = vm.memory().pages_dirtied();
  return policy::checkpoint_due(
      {.time = now - state.checkpointed_at,
       .pages_dirtied = dirtied - state.dirtied_at_checkpoint,
       .steps = vm.execution().steps() - state.steps_at_checkpoint,
       .reply_held = vm.lending()->queue().has_replies(state.replied_at_checkpoint),
       .out_of_credit = dirtied >= vm.execution().dirty_limit(),
       .acknowledged = state.sent.empty(),
       .heavy = vm.heavy(),
       .guests_lent = lent_.size()},
      max_stall_);
}

void Borrower::take_last(GuestIndex guest) {
  guests_[guest].last = true;
  review(guest);
}

void Borrower::repeat(GuestIndex guest) {
  guests_[guest].repeat = !guests_[guest].sent.empty();
  review(guest);
}

bool Borrower::pack(Message& message) {
  const bool packed = pack_checkpoints(message) || pack_padding(message);
  if (padding_left_ > 0) message.can_gather = false;
  idle_ = !packed || message.can_gather;
  has_idled_ |= idle_;
  // A lone guest's clients send nothing more until they have these, so a pause would gather
  // nothing.
  const auto& checkpoints = message.header.checkpoints().checkpoints();
  if (checkpoints.size() == 1 && checkpoints[0].has_replies()) message.can_gather = false;
  return packed;
}

bool Borrower::pack_padding(Message& message) {
  if (padding_left_ == 0) return false;
  const auto pages = static_cast<uint32_t>(
      std::clamp<size_t>(padding_asked_ / policy::kPaddingMessages, 1, policy::kMostBatchPages));
  padding_left_ -= std::min(pages, padding_left_);
  message.fill_with_padding(pages);
  return true;
}

bool Borrower::pack_checkpoints(Message& message) {
  const double credit_pages = credit_.pages();
  poll();
  wire::Checkpoints& checkpoints = *message.header.mutable_checkpoints();
  PageReaders pages;
  std::vector<std::unique_ptr<Vm::Stop>> stops;
  std::vector<GuestIndex> stopped;
  policy::Gathered gathered;
  size_t reply_bytes = 0;
  for (auto next = line_.begin();
       next != line_.end() && !policy::message_is_full(gathered, credit_pages);) {
    const GuestIndex guest = next->second;
    std::unique_ptr<Vm::Stop>& stop = guests_[guest].stop;
    if (!stop) {
      guests_[guest].stop_asked_at = destination_.now();
      stop = std::make_unique<Vm::Stop>(*group_[guest]);
    }
    if (!group_[guest]->stopped()) {
      ++next;  // It signals when it has.
      continue;
    }
    next = line_.erase(next);
    stops.push_back(std::move(stop));
    stopped.push_back(guest);
    wire::Checkpoints::Checkpoint& checkpoint = *checkpoints.add_checkpoints();
    if (const Status taken = take(guest, checkpoint, pages); !taken.ok()) {
      // The others must still go: a guest with leave runs on, and its next would leave a gap.
      checkpoints.mutable_checkpoints()->RemoveLast();
      destination_.give_up_unless(taken);
      break;
    }
    reply_bytes += checkpoint.replies().bytes().size();
    gathered = {pages.size() + reply_bytes / kPageBytes, gathered.reads + checkpoint.read_size()};
    for (const wire::Checkpoints::Part& part : checkpoint.parts())
      gathered.reads += part.read_size();
  }
  if (checkpoints.checkpoints().empty()) return false;
  begin_polling(stopped);
  message.can_gather = policy::worth_a_pause(gathered, credit_pages);

  std::vector<uint64_t> hashes(pages.size());
  host_.environment().unlocked([&] {
    message.payload.resize(pages.size() * kPageBytes);
    pages.copy_to(message.payload.bytes());
    for (size_t i = 0; i < hashes.size(); ++i)
      hashes[i] = hash_bytes(message.payload.pages(i, 1), audit_seed_);
    drop_unchanged_lines(checkpoints, hashes, message.payload);
  });
  keep_hashes(checkpoints, hashes);
  void_noise(checkpoints, pages);
  for (const GuestIndex guest : stopped) end_pause(guest);
  return true;
}

void Borrower::end_pause(GuestIndex guest) {
  const Instant now = destination_.now();
  watch_stops(guest, now);
  const Instant asked_at = std::exchange(guests_[guest].stop_asked_at, kNever);
  watch_stops(guest, now);
  if (asked_at == kNever) return;  // Its loan has ended meanwhile.
  paused_for_ += now - asked_at;
  ++pauses_;
}

void Borrower::keep_hashes(const wire::Checkpoints& checkpoints, std::span<const uint64_t> hashes) {
  for (const wire::Checkpoints::Checkpoint& checkpoint : checkpoints.checkpoints()) {
    const auto& pages = checkpoint.written().pages();
    std::deque<Unacknowledged>& sent = guests_[GuestIndex{checkpoint.written().guest()}].sent;
    // It may have been rolled back meanwhile.
    if (!sent.empty() && sent.back().number == checkpoint.number()) {
      for (const PageNumber page : sent.back().written)
        sent.back().hashes.push_back(
            hashes[std::ranges::lower_bound(pages, raw(page)) - pages.begin()]);
    }
    hashes = hashes.subspan(pages.size());
  }
}

// Pages that died with their process must not reach the source's copy, and nor may a later
// checkpoint that builds on them. The source passes over those that name no loan.
void Borrower::void_noise(wire::Checkpoints& checkpoints, const PageReaders& pages) {
  size_t first = 0;
  for (wire::Checkpoints::Checkpoint& checkpoint : *checkpoints.mutable_checkpoints()) {
    const size_t count = checkpoint.written().pages_size();
    if (count > 0 && pages.failed_from(first)) {
      Guest& state = guests_[GuestIndex{checkpoint.written().guest()}];
      if (state.loan == checkpoint.loan()) state.loan = 0;
      checkpoint.set_loan(0);
    }
    first += count;
  }
}

// Every message looks at each of so few. Among more, it looks only at those that it concerns.
bool Borrower::lends_few() const {
  constexpr size_t kFew = 64;
  return lent_.size() <= kFew;
}

// After a message the lane asks again, so the guests that it will look at then need not ring.
void Borrower::begin_polling(const std::vector<GuestIndex>& just_sent) {
  polled_ = lends_few() ? lent_ : just_sent;
  std::erase_if(polled_, [&](GuestIndex guest) { return guests_[guest].loan == 0; });
  for (const GuestIndex guest : polled_) group_[guest]->lending()->queue().set_polled(true);
}

void Borrower::poll() {
  const Instant now = destination_.now();
  if (polled_.empty() && lends_few()) polled_ = lent_;
  for (const GuestIndex guest : std::exchange(polled_, {})) {
    group_[guest]->lending()->queue().set_polled(false);
    queue_if_due(guest, now);
  }
}

std::vector<PageNumber> Borrower::with_unacknowledged(GuestIndex guest,
                                                      std::vector<PageNumber> pages) const {
  for (const Unacknowledged& sent : guests_[guest].sent)
    pages.insert(pages.end(), sent.written.begin(), sent.written.end());
  std::ranges::sort(pages);
  pages.erase(std::ranges::unique(pages).begin(), pages.end());
  return pages;
}

// There is no telling which of them the source has applied, so it is given them one by one.
void Borrower::describe_parts(GuestIndex guest, wire::Checkpoints::Checkpoint& checkpoint) const {
  for (const Unacknowledged& sent : guests_[guest].sent) {
    wire::Checkpoints::Part& part = *checkpoint.add_parts();
    part.set_number(sent.number);
    describe_reads(sent.reads, part);
    for (const PageNumber page : sent.written) part.add_written(raw(page));
    part.mutable_hashes()->Add(sent.hashes.begin(), sent.hashes.end());
  }
}

Status Borrower::take(GuestIndex guest, wire::Checkpoints::Checkpoint& checkpoint,
                      PageReaders& pages) {
  const Vm& vm = *group_[guest];
  Guest& state = guests_[guest];
  Checkpoint taken = vm.lending()->take_checkpoint();
  const bool repeats = std::exchange(state.repeat, false);
  const std::vector<PageNumber> to_send =
      repeats ? with_unacknowledged(guest, taken.written) : taken.written;
  wire::Pages& written = *checkpoint.mutable_written();
  written.set_guest(raw(guest));
  for (const PageNumber page : to_send) written.add_pages(raw(page));
  if (std::cmp_greater(written.pages_size(), checkpoint_pages_)) {
    return error(Code::kInternal, "VM {} wrote past its limit", vm.name());
  }
  if (!repeats) describe_lines(taken.lines, checkpoint);
  if (!to_send.empty()) pages.add(vm.memory().read_written(to_send), to_send.size());
  Excerpt replies = vm.lending()->queue().replies(repeats ? state.replied_at_acknowledgement
                                                          : state.replied_at_checkpoint);
  if (!replies.bytes.empty()) trace('T', group_[guest]->name(), to_send.size());
  state.replied_at_checkpoint = replies.end();
  if (!replies.bytes.empty()) *checkpoint.mutable_replies() = to_wire(std::move(replies));
  checkpoint.set_loan(state.loan);
  checkpoint.set_number(++state.checkpoints_taken);
  checkpoint.set_state(std::move(taken.state));
  if (repeats) state.states.start_again();
  if (importer_.offer().wants_bases()) state.states.pack(checkpoint);
  destination_.tell(protocol::Checkpoint{guest, state.loan, checkpoint.number(), state.last});

  state.dirtied_at_checkpoint = vm.memory().pages_dirtied();
  state.steps_at_checkpoint = vm.execution().steps();
  state.checkpointed_at = destination_.now();
  credit_.adapt({.wait_in_line = state.checkpointed_at - *state.due_at,
                 .round_trip = destination_.round_trip(),
                 .guests_slowed = slowed_ > 0},
                state.checkpointed_at);
  state.sent.push_back({checkpoint.number(), std::move(taken.written), std::move(taken.reads),
                        state.dirtied_at_checkpoint, state.replied_at_checkpoint,
                        *std::exchange(state.due_at, std::nullopt)});
  repeats ? describe_parts(guest, checkpoint) : describe_reads(state.sent.back().reads, checkpoint);
  if (state.last) state.loan = 0;
  return ok();
}

void Borrower::note_receipt(GuestIndex guest, uint64_t number) {
  Guest& state = guests_[guest];
  for (; !state.sent.empty() && state.sent.front().number <= number; state.sent.pop_front()) {
    state.dirtied_at_acknowledgement = state.sent.front().pages_dirtied;
    state.replied_at_acknowledgement = state.sent.front().replied;
  }
  to_credit_.push_back(guest);
}

void Borrower::count_debt(Guest& state, uint64_t debt, bool slowed) {
  debt_ += debt - std::exchange(state.debt, debt);
  if (std::exchange(state.slowed, slowed) != slowed) slowed ? ++slowed_ : --slowed_;
}

// A guest that runs out of credit gets a receipt before long, so the others can wait their turn.
void Borrower::share_credit() {
  std::vector<GuestIndex> guests = lends_few() ? lent_ : std::vector<GuestIndex>();
  for (const GuestIndex guest : std::exchange(to_credit_, {})) guests.push_back(guest);
  if (lent_.empty()) return;
  for (const GuestIndex guest : guests) {
    const Vm& vm = *group_[guest];
    const uint64_t dirtied = vm.memory().pages_dirtied();
    count_debt(guests_[guest], dirtied - guests_[guest].dirtied_at_acknowledgement,
               dirtied >= vm.execution().dirty_limit());
  }
  const uint64_t allowed = credit_.allowance(lent_.size(), debt_, checkpoint_pages_);
  const Instant now = destination_.now();
  for (const GuestIndex guest : guests) {
    Guest& state = guests_[guest];
    const uint64_t own =
        group_[guest]->heavy() ? policy::allowance_if_heavy(allowed, checkpoint_pages_) : allowed;
    state.brake.set(*group_[guest], state.dirtied_at_acknowledgement + own, now);
  }
}

void Borrower::end(GuestIndex guest) {
  Guest& state = guests_[guest];
  state.loan = 0;
  state.due_at.reset();
  for (auto* const guests : {&lent_, &to_credit_}) std::erase(*guests, guest);
  if (std::erase(polled_, guest) > 0) group_[guest]->lending()->queue().set_polled(false);
  count_debt(state, 0, /*slowed=*/false);
  line_.erase({state.turn_at, guest});
  state.stop.reset();
  state.stop_asked_at = kNever;
}

void Borrower::abandon(GuestIndex guest) {
  if (std::ranges::count(lent_, guest) > 0) group_[guest]->lending()->abandon();
  end(guest);
}

void Borrower::roll_back(GuestIndex guest) {
  const Vm& vm = *group_[guest];
  Guest& state = guests_[guest];
  std::vector<PageNumber> written;
  if (vm.lending() != nullptr) written = vm.lending()->pages_lost();
  vm.memory().harvest([&](PageNumber page) { written.push_back(page); });
  state.rolled_back = with_unacknowledged(guest, std::move(written));
  abandon(guest);
  state.sent.clear();
}

std::optional<Instant> Borrower::waiting_since(GuestIndex guest) const {
  const Guest& state = guests_[guest];
  return state.sent.empty() ? state.due_at : state.sent.front().due_at;
}

// The guests' stops.

void Borrower::note_handover(GuestIndex guest, uint32_t loan) {
  Guest& state = guests_[guest];
  state.runs_until = destination_.now();
  state.waits = Waits(loan, destination_.now());
  state.pulse.start(group_[guest]->execution(), destination_.now());
}

void Borrower::note_lease(GuestIndex guest, Instant until) {
  Guest& state = guests_[guest];
  const Instant now = destination_.now();
  const bool runs_on = std::min(state.runs_until, until) > now;
  if (!runs_on) watch_stops(guest, now);
  state.runs_until = std::max(until, now);
  if (!runs_on) watch_stops(guest, now);
}

void Borrower::note_stop(GuestIndex guest) { note_lease(guest, Instant{}); }

void Borrower::check_life(GuestIndex guest, Instant now) {
  watch_stops(guest, now);
  guests_[guest].pulse.check(group_[guest]->execution(), now, Pulse::interval_for(group_.size()));
}

void Borrower::note_death(GuestIndex guest) {
  guests_[guest].alive = false;
  watch_stops(guest);
}

void Borrower::watch_stops(GuestIndex guest, Instant now) {
  Guest& state = guests_[guest];
  std::optional<Instant> hindered_since;
  if (now >= state.runs_until) hindered_since = state.runs_until;
  // A pause for a checkpoint is too short to count, unless the lane is full or the agent held up.
  if (state.stop_asked_at < now - kTickInterval) hindered_since = state.stop_asked_at;
  if (const auto since = state.alive ? state.pulse.silent_since(group_[guest]->execution(), now)
                                     : state.pulse.alive_at())
    hindered_since = std::min(hindered_since.value_or(now), *since);
  state.waits.look(now, hindered_since);
}

void Borrower::note_residence(GuestIndex guest) {
  watch_stops(guest);
  trace('M', group_[guest]->name());
  guests_[guest].waits.end_here(destination_.now());
  if (guests_[guest].loan != 0) kept_[guest] = guests_[guest].loan;
}

void Borrower::note_departure(GuestIndex guest) {
  note_stop(guest);
  guests_[guest].waits.end_unanswered();
}

void Borrower::tell_waits(GuestIndex guest, wire::Waits& waits) {
  const Instant now = destination_.now();
  waits.set_at_ns(now.time_since_epoch().count());
  if (wire::Waits::Guest news; guests_[guest].waits.tell(news, now)) {
    news.set_guest(raw(guest));
    *waits.add_guests() = std::move(news);
  }
}

}  // namespace caravan
