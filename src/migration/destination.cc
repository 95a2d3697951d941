#include "migration/destination.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/units.h"
#include "migration/codec.h"
#include "migration/policy/admission.h"

namespace caravan {
namespace {

using namespace protocol;
using namespace protocol::destination_copy;

// P4's second, less the time for which the source waits after a lease, and as much again to spare.
constexpr Duration kLongestWaitNearby = 1s - 2 * kLeaseSlack;

Terms terms_of(const Destination::Ticket& ticket) {
  Terms terms{.source = ticket.source,
              .destination = ticket.destination,
              .peer_incarnation = ticket.source_incarnation,
              .resume_within = ticket.resume_within};
  for (const auto& guest : ticket.guests) terms.vms.push_back(guest.name);
  return terms;
}

}  // namespace

Destination::Destination(Hypervisor& host, Ticket ticket, Wake wake)
    : Participant(host, ticket.id, terms_of(ticket), std::move(wake)),
      ticket_(std::move(ticket)),
      protocol_(terms()) {
  host.add_reclaimable(*this);
}

// What happens.

Status Destination::handle(Lane, const Message& message) {
  const wire::Header& header = message.header;
  const State& copy = protocol_.state().copy;
  if (is<Waiting>(copy) && header.has_offer() && !importer_) return on_offer(header.offer());
  if (header.heartbeat().link_proven()) prove_link();
  if (header.heartbeat().has_bandwidth_bits_per_s())
    new_bandwidth_ = header.heartbeat().bandwidth_bits_per_s();
  if (header.has_heartbeat()) RETURN_IF_ERROR(end_silent_guests(header.heartbeat()));
  if (is<Building, Receiving>(copy) && header.has_heartbeat()) {
    importer_->hear(header.heartbeat());
    borrower_->hear(header.heartbeat());
  }
  if (is<Building>(copy) && header.has_map()) return importer_->install(header.map());
  if (is<Building, Receiving>(copy) && header.has_frames())
    return importer_->land(header.frames(), message.payload);
  if (is<Closed>(copy)) return ok();
  if (!is<Receiving>(copy)) return reject_data(header);
  if (header.has_stale()) return importer_->forget(header.stale());
  if (header.has_handover()) return on_handover(header.handover());
  if (!header.has_applied()) return reject_data(header);
  for (const wire::Applied::Checkpoint& receipt : header.applied().checkpoints()) {
    ASSIGN_OR_RETURN(const GuestIndex guest, group().check(receipt.guest()));
    tell(Applied{guest, receipt.number()});
    borrower_->hear_late_receipt(guest, receipt.number());
  }
  borrower_->share_credit();
  return header.applied().has_last() ? on_last_receipt(header.applied().last()) : ok();
}

Status Destination::on_last_receipt(const wire::Applied::Last& last) {
  ASSIGN_OR_RETURN(const GuestIndex guest, group().check(last.guest()));
  if (borrower_->hear_last_receipt(guest, last.loan(), last.number()) && unasked_.erase(guest) > 0)
    send_clients_home(guest);
  return ok();
}

Status Destination::on_offer(const wire::Offer& offer) {
  Status valid = Receiver::validate(offer, host());
  if (valid.ok() && !offer.dry_run() && ticket_.refusal.empty() &&
      !std::ranges::equal(offer.guests(), terms().vms, {}, &wire::Offer::Guest::name)) {
    valid = protocol_error("the offer is not the migration that the registry has");
  }
  if (!valid.ok()) {
    send().mutable_refuse()->set_reason(message_of(valid));
    tell(Offered{});
    return valid;
  }
  table_entries_ = Receiver::table_entries(offer);
  importer_.emplace(*this, protocol_, offer);
  offered_at_ = now();
  wake(Duty::kWork);
  return ok();
}

bool Destination::work() {
  if (!importer_) return false;
  release_list();
  // While frames are still being freed, the figures would be those of a moment ago.
  constexpr Duration kDismantlingWait = 2s;
  if (is<Waiting>(protocol_.state().copy)) {
    if (host().dismantling() && now() - offered_at_ <= kDismantlingWait) return false;
    tell(Offered{importer_->offer().allows_withdrawal()});
    pending_ = importer_->link();
  }
  return pending_ ? consider_offer() : importer_->work();
}

// Returns false if it must be called again later.
bool Destination::consider_offer() {
  wire::Accept accept = *std::exchange(pending_, std::nullopt);
  if (!is<Admitting>(protocol_.state().copy)) return true;

  const Result<bool> reserved = ticket_.refusal.empty()
                                    ? importer_->admit(*accept.mutable_capacity())
                                    : error(Code::kFailedPrecondition, "{}", ticket_.refusal);
  if (reserved.ok() && !*reserved) {
    pending_ = std::move(accept);
    return false;
  }
  const Status admitted = [&]() -> Status {
    if (!reserved.ok() || importer_->offer().dry_run()) return reserved.status();
    RETURN_IF_ERROR(create_guests());
    return importer_->place_shares();
  }();
  if (at_end(protocol_.state().copy)) return true;
  if (admitted.ok()) {
    tick();  // The source answers this heartbeat before its copy fills the path.
    accept.set_retries_rounds(true);
    accept.set_retries_groups(true);
    accept.set_sounds_path(true);
    *send().mutable_accept() = accept_.emplace(std::move(accept));
    return true;
  }
  wire::Refuse& refuse = *send().mutable_refuse();
  *refuse.mutable_capacity() = accept.capacity();
  refuse.set_reason(message_of(admitted));
  give_up_unless(admitted);
  return true;
}

Status Destination::create_guests() {
  const wire::Offer& offer = importer_->offer();
  for (size_t i = 0; const wire::Offer::Guest& offered : offer.guests()) {
    const Ticket::Guest& known = ticket_.guests[i++];
    const Result<std::shared_ptr<Vm>> vm = host().create(
        {known.name, known.id, known.epoch, offered.pages(), offered.boot(), Standing::kArriving});
    if (!vm.ok()) {
      for (const auto& made : group()) host().destroy(*made);
      return vm.status();
    }
    enlist(*vm);
    (*vm)->provenance().secret = offered.secret();
    (*vm)->set_paused(offered.paused());
    send_clients_home(index_of(**vm));
  }
  borrower_.emplace(*this, *importer_);
  tell(Admitted{});
  return ok();
}

Status Destination::on_handover(const wire::Handover& handover) {
  borrower_->set_limit(handover.checkpoint_pages());
  for (const wire::Handover::Guest& handed : handover.guests()) {
    ASSIGN_OR_RETURN(const GuestIndex guest, group().check(handed.guest()));
    if (is<destination_loan::Arriving>(protocol_.loan(guest))) {
      const Status loaded = group()[guest]->execution().load_state(handed.state());
      if (!loaded.ok()) return protocol_error("{}", message_of(loaded));
    }
    if (handed.loan() == 0 || (handed.on_loan() && !borrower_->can_borrow()))
      return protocol_error("VM {} cannot be lent like that", terms().name(guest));
    tell(HandedOver{guest, handed.loan(), handed.on_loan()});
  }
  wake(Duty::kWork);
  return ok();
}

bool Destination::produce_more(Lane lane, Message& message) {
  if (!is<Receiving>(protocol_.state().copy)) return false;
  return lane == Lane::kControl ? importer_->pack_fetch(message) : borrower_->pack(message);
}

void Destination::on_tick(wire::Heartbeat& heartbeat) {
  count_leases();
  watch_guests();
  watch_pulses();
  release_list();
  report_overdue();
  send_home_those_due();
  renew_redirections();
  keep_clients();
  abandon_replies_due();
  if (beats()) tally(*heartbeat.mutable_tally());  // It tells each piece of news only once.
  may_renew_ |= beats();
  if (const auto* building = std::get_if<Building>(&protocol_.state().copy))
    heartbeat.set_guests_booted(group().size() - building->unbooted.size());
  heartbeat.set_registry_away(registry_away_);
  if (importer_) importer_->tick(heartbeat);
  if (borrower_) borrower_->tick(heartbeat);
  wake(Duty::kWork);
}

void Destination::on_new_link() {
  for (const GuestIndex guest : group().indexes()) {
    if (borrower_) borrower_->retell_waits(guest);
  }
  if (!suspended()) {
    if (const std::optional<Abort> last = last_word()) return encode(*last, send());
    encode(Failing{fmt::format("the migration is over on {}", terms().destination)}, send());
    return;
  }
  for (auto& [guest, unasked] : unasked_) unasked.returned_at = kNever;
  wire::Resumed& resumed = *send().mutable_resumed();
  if (importer_) importer_->describe(resumed);
  if (accept_) *resumed.mutable_accept() = *accept_;
  tell(Reconnected{});
}

// The lease shows that the control lane works. This shows that the others do, and fast enough.
void Destination::report_overdue() {
  if (!borrower_) return;
  // A guest that is returned waits on, while the news crosses whatever queue the way back has. But
  // an agent that stands still looks like such a queue, and gets as long as the shortest lease.
  const Duration longest = std::max(longest_lease() - unanswered_for(), kShortestLease);
  const Instant limit =
      now() - std::min(lease(), longest) - std::min<Duration>(borrower_->max_stall(), kLeaseSlack);
  // A client's whole wait counts too. Nearby, it must end before it has used up the others' leases.
  const Instant clients_limit =
      now() - (may_be_nearby() ? kLongestWaitNearby - kLapseGrace : 2 * kLongestLease);
  // With leave this costs the migration, so a sound commit is given time. A lease that runs out is
  // something that the source sees for itself.
  if (now() >= protocol_.state().facts.lease_end) leased_since_ = now();
  const bool commit_is_late = now() - leased_since_ > lease() - kLeaseSlack;
  for (const GuestIndex guest : group().indexes()) {
    const destination_loan::State& loan = protocol_.loan(guest);
    if (destination_loan::stays(loan) && !commit_is_late) continue;
    // One that the source has recalled gets no more pages or receipts, and nobody waits for it.
    const auto* const borrowed = std::get_if<destination_loan::Borrowed>(&loan);
    if (borrowed != nullptr && borrowed->recalled) continue;
    if (silent_.contains(guest) || waiting_since(guest) < limit ||
        client_waiting_since(guest) < clients_limit)
      tell(Overdue{guest});
  }
}

// The news of a return may be held up in a queue, and the source then waits for the last lease that
// it granted. So on a short path no lease is asked for that would keep a client waiting too long.
Duration Destination::lease_wanted() const {
  if (!borrower_ || !may_be_nearby()) return lease();
  Instant since = now();
  for (const GuestIndex guest : group().indexes())
    since = std::min(since, client_waiting_since(guest));
  return std::min({lease(), longest_lease(), since + kLongestWaitNearby - now()});
}

// Only of a loan that can be ended. A request may wait for a page, a lease and a receipt in turn.
Instant Destination::client_waiting_since(GuestIndex guest) const {
  const destination_loan::State& loan = protocol_.loan(guest);
  const auto* const borrowed = std::get_if<destination_loan::Borrowed>(&loan);
  if (borrowed != nullptr ? borrowed->has_leave || !borrowed->on_loan
                          : !is<destination_loan::Returning>(loan))
    return kNever;
  return borrower_->client_waiting_since(guest);
}

Instant Destination::waiting_since(GuestIndex guest) const {
  return std::min(importer_->waiting_since(guest).value_or(kNever),
                  borrower_->waiting_since(guest).value_or(kNever));
}

// A guest that is silent is watched even after its loan, since it is not lent again meanwhile.
void Destination::watch_pulses() {
  if (!borrower_) return;
  for (const GuestIndex guest : group().indexes()) {
    if (!is<destination_loan::Borrowed, destination_loan::Returning, destination_loan::Revoking>(
            protocol_.loan(guest)) &&
        !silent_.contains(guest))
      continue;
    borrower_->check_life(guest);
    hear_answer(guest);
    const Duration silence = borrower_->pulse(guest).silent_for();
    if (silence == 0s) silent_.erase(guest);
    if (silence > lease()) silent_.insert(guest);
    // The clients that were sent to it are let go only when its process is ended.
    if (silence > kStuckLimit && !protocol_.state().facts.trouble) {
      tell(GiveUp{
          fmt::format("VM {} has shown no life on {} for {}; see whether its process is frozen",
                      terms().name(guest), terms().destination, format_duration(kStuckLimit))});
    }
  }
}

// A copy that is only stopped might yet be taken over, so the source cannot run its own until etcd
// has spoken. If that takes too long, the source's fresh word that it has the guest lets this one
// be ended. To the protocol it has then died, as any may at any moment.
Status Destination::end_silent_guests(const wire::Heartbeat& heartbeat) {
  for (const uint32_t index : heartbeat.silent_guests_held()) {
    ASSIGN_OR_RETURN(const GuestIndex guest, group().check(index));
    const auto* const loan = std::get_if<destination_loan::Borrowed>(&protocol_.loan(guest));
    Vm& vm = *group()[guest];
    if (loan == nullptr || !loan->has_leave || unanswered_for() > lease() ||
        borrower_->pulse(guest).silent_for() <= kRegistryWait || vm.execution().has_shown_life() ||
        !vm.runnable())
      continue;
    spdlog::warn("migration={} VM {} shows no life, and is left to {}", id_, vm.name(),
                 terms().source);
    vm.execution().kill();
    tell(Overdue{guest});
    if (!vm.runnable()) tell(Died{guest});
  }
  return ok();
}

void Destination::call(GuestIndex guest) {
  borrower_->pulse(guest).demand(group()[guest]->execution(), now());
  called_.insert(guest);
}

void Destination::hear_answer(GuestIndex guest) {
  if (!called_.contains(guest) || !has_answered(guest)) return;
  called_.erase(guest);
  importer_->note_life(guest);
  if (!called_.empty()) return;
  if (list_) wake(Duty::kWork);
  wake(Duty::kAttend);
}

bool Destination::has_answered(GuestIndex guest) const {
  return borrower_->pulse(guest).answered(group()[guest]->execution());
}

// A guest may have been stopped while the list was on its way, so each is woken once more.
bool Destination::hold_list(const Listed& listed) {
  if (std::exchange(list_, std::nullopt)) return false;  // It has been held.
  const auto* const listing = std::get_if<destination_commit::Listing>(&protocol_.state().commit);
  if (listing == nullptr || !may_withdraw(*listing, listed, protocol_.state().facts)) return false;
  list_ = listed;
  for (const GuestIndex guest : listing->progress.kept) call(guest);
  wake(Duty::kWork);
  return true;
}

// Once all have answered or one has failed, or the source could no longer take them back. The
// guests may be taken over in this call, so nothing that has them in hand may make it.
void Destination::release_list() {
  if (!list_) return;
  const auto* const listing = std::get_if<destination_commit::Listing>(&protocol_.state().commit);
  if (listing != nullptr && protocol_.state().facts.peer_present()) {
    Guests unheard = listing->progress.kept;
    std::erase_if(unheard, [&](GuestIndex guest) { return has_answered(guest); });
    for (const GuestIndex guest : unheard) {
      if (silent_.contains(guest)) list_->silent.push_back(guest);
    }
    const auto alive = [&](GuestIndex guest) { return group()[guest]->alive(); };
    if (!unheard.empty() && list_->silent.empty() && std::ranges::all_of(unheard, alive)) return;
  }
  tell(*list_);
  wake(Duty::kAttend);
}

// The list of arrivals is held back for a guest that has shown no life since its commit won, or for
// a whole group that has lost one, so that the source takes them back. That outlasts a redial, but
// not a source that has gone silent, since the copies here may then be the only ones.
std::optional<Request> Destination::registry_request() const {
  if (list_) return std::nullopt;
  std::optional<Request> request = protocol_.registry_request(look());
  const auto* const list = request ? std::get_if<List>(&*request) : nullptr;
  const Facts& facts = protocol_.state().facts;
  const bool in_touch = facts.peer_present() || (suspended() && now() - heard_at() < kSilenceLimit);
  if (list == nullptr || list->arrivals.empty() || !in_touch) return request;
  if (list->round.number == 0 && list->arrivals != list->round.guests) return Read{list->round};
  if (std::ranges::all_of(list->arrivals, [&](GuestIndex guest) { return has_answered(guest); }))
    return request;
  if (facts.trouble) return Read{list->round};
  return std::nullopt;
}

// The source counts each lease from no later than the last that this host has heard from it. One
// may outlast the next, which can be shorter.
Instant Destination::count_leases() {
  return leases_over_at_ = std::max(leases_over_at_, heard_at() + lease());
}

// A source that has answered a later heartbeat has had the Returned, which was on the same lane.
// One that is silent stops sending clients here with its lease, unless it has given leave.
void Destination::send_home_those_due() {
  std::erase_if(unasked_, [&](const auto& entry) {
    const auto& [guest, unasked] = entry;
    const bool due = now() - unanswered_for() > unasked.returned_at ||
                     (now() >= unasked.lease_over_at && !importer_->may_have_leave(guest));
    if (due) send_clients_home(guest);
    return due;
  });
}

// A source that has had the Returned has sent its last receipt, if it is of a release that does so,
// unless it has a leave to take back first.
void Destination::abandon_replies_due() {
  std::erase_if(unsettled_, [&](const auto& entry) {
    const auto& [guest, unsettled] = entry;
    const bool due =
        !link_up() || now() >= unsettled.turn_away_at ||
        (now() - unanswered_for() > unsettled.returned_at && !importer_->may_have_leave(guest));
    if (due) borrower_->abandon_replies(guest);
    return due;
  });
}

// Late answers shorten a lease twice over. But a source that does answer will say what has become
// of each request, so clients are turned away only once it has not for as long as a whole lease.
Instant Destination::patient_until(Instant lapse) const {
  return link_up() ? std::max(lapse, now() - unanswered_for() + lease() + kLapseGrace) : lapse;
}

// So will one whose answers still come, however late. A broken request is worse than a late one, so
// that is waited for as long as P4 lets a client wait on any path. One that is only heard may be
// deaf, and gets no longer than P4 allows on this path.
Instant Destination::hopeful_until(GuestIndex guest) const {
  if (!link_up() || destination_loan::stays(protocol_.loan(guest))) return {};
  constexpr Duration kLongestWait = 3 * kLongestLease;
  const Duration longest = may_be_nearby() ? kLongestWaitNearby + kLeaseSlack : kLongestWait;
  const Instant since = std::min(now(), borrower_->client_waiting_since(guest));
  const Instant answers_until = answer_came_at() + lease() + kLapseGrace - kLeaseSlack / 2;
  return std::max(std::min(answers_until, since + kLongestWait),
                  std::min(heard_at() + kShortestLease, since + longest));
}

// Of guests whose leases are over, and which are about to turn their clients away.
void Destination::keep_clients() {
  if (!borrower_) return;
  for (const GuestIndex guest : group().indexes()) {
    const Instant due_at = borrower_->turn_away_at(guest);
    if (due_at <= now() || due_at > now() + kLeaseSlack) continue;
    const auto unsettled = unsettled_.find(guest);
    if (unsettled == unsettled_.end() && is<destination_loan::Arriving>(protocol_.loan(guest)))
      continue;
    const Instant turn_away_at = hopeful_until(guest);
    if (turn_away_at <= due_at) continue;
    group()[guest]->execution().set_lease(Instant{}, turn_away_at);
    borrower_->note_lease(guest, Instant{}, turn_away_at);
    if (unsettled != unsettled_.end()) unsettled->second.turn_away_at = turn_away_at;
  }
}

void Destination::guest_signalled(Vm& vm) {
  const GuestIndex guest = index_of(vm);
  if (stopping_.contains(guest)) watch_guests();
  if (!borrower_) return;
  importer_->guest_signalled(guest);
  borrower_->review(guest);
  hear_answer(guest);
}

void Destination::guest_exited(Vm& vm) {
  if (borrower_) borrower_->note_death(index_of(vm));
  tell(protocol::Died{index_of(vm)});
}

// Tells the protocol of the guests that have stopped.
void Destination::watch_guests() {
  std::vector<Event> news;
  std::erase_if(stopping_, [&](GuestIndex guest) {
    if (group()[guest]->inert()) news.emplace_back(Paused{guest});
    return group()[guest]->inert();
  });
  for (Event& event : news) tell(std::move(event));
}

void Destination::tally(wire::Tally& tally) {
  if (importer_) importer_->tally(tally);
  if (!borrower_) return;
  tally.set_guests_slowed(borrower_->guests_slowed());
  tally.set_checkpoint_pause_us(borrower_->checkpoint_pause() / 1us);
  for (const GuestIndex guest : silent_) tally.add_guests_silent(raw(guest));
  for (const GuestIndex guest : group().indexes())
    borrower_->tell_waits(guest, *tally.mutable_waits());
}

bool Destination::give_way() {
  if (!is<Building, Receiving>(protocol_.state().copy) || protocol_.state().facts.trouble)
    return false;
  if (std::ranges::all_of(protocol_.state().loans, destination_loan::stays)) return false;
  frames_given_up_ = idle_frames();
  tell(GiveUp{frames_given_up_ > 0
                  ? fmt::format("{} needed the memory while the drain had no link to it",
                                ticket_.destination)
                  : policy::reason_for_giving_way(ticket_.destination)});
  return host().dismantling();
}

// They still count while they are being freed, so that nobody else is made to give way meanwhile.
uint64_t Destination::idle_frames() const {
  if (frames_given_up_ > 0)
    return host().dismantling() || importer_->pins_shares() ? frames_given_up_ : 0;
  const bool idle = suspended() && is<Building, Receiving>(protocol_.state().copy) &&
                    is<destination_commit::Open>(protocol_.state().commit);
  return idle ? importer_->frames_held() : 0;
}

// What the protocol orders.

void Destination::step(const Event& event) {
  const auto* const listed = std::get_if<Listed>(&event);
  if (listed != nullptr && hold_list(*listed)) return;
  const size_t awaited = stopping_.size();
  const std::vector<Effect> effects = advance(protocol_, event);
  // Should this agent die between two guests of a round, the next must find all of them.
  for (const Effect& effect : effects) {
    if (const auto* noted = std::get_if<NoteRound>(&effect)) {
      group()[noted->guest]->metadata().migration = round_id(id_, noted->round);
      group()[noted->guest]->metadata().attempt = noted->attempt;
      group()[noted->guest]->execution().set_expiry(kNever);
    }
  }
  for (const Effect& effect : effects)
    std::visit([this](const auto& each) { carry_out(each); }, effect);
  if (importer_ && at_end(protocol_.state().copy)) importer_->close();
  if (stopping_.size() > awaited) watch_guests();
}

void Destination::carry_out(const Send& sent) {
  if (is<Renew>(sent.message) && !std::exchange(may_renew_, false)) return;
  wire::Header& header = send();
  encode(sent.message, header);
  if (!borrower_) return;
  if (const auto* returned = std::get_if<Returned>(&sent.message)) {
    for (const PageNumber page : borrower_->rolled_back(returned->guest))
      header.mutable_returned()->mutable_written()->add_pages(raw(page));
    borrower_->tell_waits(returned->guest, *header.mutable_returned()->mutable_waits());
  }
  if (!header.has_word()) return;
  // A word is heard even by a source that has given the link up, and missed the news before it.
  for (const uint32_t guest : header.word().alive()) borrower_->retell_waits(GuestIndex{guest});
  tally(*header.mutable_word()->mutable_tally());
}

void Destination::carry_out(Borrow borrow) {
  Vm& vm = *group()[borrow.guest];
  importer_->seal(borrow.guest, borrow.loan);
  borrower_->note_handover(borrow.guest, borrow.loan);
  if (borrow.on_loan) borrower_->borrow(borrow.guest, borrow.loan);
  vm.execution().set_lease(Instant{}, kNever);  // The last loan's would turn its clients away.
  vm.output().stop_redirecting();
  unasked_.erase(borrow.guest);
  unsettled_.erase(borrow.guest);
  held_still_.erase(borrow.guest);
  vm.start();
  call(borrow.guest);
}

void Destination::carry_out(SetLease lease) {
  const Instant turn_away_at =
      std::max(patient_until(lease.turn_away_at), hopeful_until(lease.guest));
  group()[lease.guest]->execution().set_lease(lease.until, turn_away_at);
  borrower_->note_lease(lease.guest, lease.until, turn_away_at);
}

void Destination::carry_out(ReleaseOutput output) {
  borrower_->release(output.guest, output.checkpoint);
}

void Destination::carry_out(TakeLastCheckpoint take) {
  hold_still(take.guest);
  borrower_->take_last(take.guest);
}

void Destination::carry_out(Pause pause) {
  // If it had leave, that is void. None of its round may be rolled back while another still seems
  // to have it, or the next agent would take both for whole.
  std::atomic<Standing>& standing = group()[pause.guest]->metadata().standing;
  if (standing == Standing::kInDoubt) standing = Standing::kArriving;
  hold_still(pause.guest);
  borrower_->end(pause.guest);
  stopping_.insert(pause.guest);
}

void Destination::carry_out(SendHome home) {
  unasked_.erase(home.guest);
  send_clients_home(home.guest);
}

void Destination::carry_out(RollBack roll_back) {
  Vm& vm = *group()[roll_back.guest];
  vm.metadata().migration = id_;  // Its round may have been aborted.
  // By then a source that is cut off is running the guest, and to hold its clients only stalls
  // them.
  const Instant turn_away_at =
      std::max(patient_until(protocol_.state().facts.lease_end + kLapseGrace) - kLeaseSlack / 2,
               hopeful_until(roll_back.guest));
  vm.execution().set_lease(Instant{}, turn_away_at);
  borrower_->note_departure(roll_back.guest, turn_away_at);
  if (vm.output().redirected()) borrower_->note_sent_home(roll_back.guest);
  borrower_->roll_back(roll_back.guest);
  unsettled_[roll_back.guest] = {now(), turn_away_at};
  importer_->unseal(roll_back.guest);
  withdraw_digests(roll_back.guest);
  if (!vm.output().redirected()) unasked_[roll_back.guest] = {now(), count_leases() + kLeaseSlack};
  wake(Duty::kWork);
}

void Destination::hold_still(GuestIndex guest) {
  held_still_.try_emplace(guest, *group()[guest]);
  borrower_->note_stop(guest);
}

void Destination::send_clients_home(GuestIndex guest) {
  name_home(guest);
  if (borrower_) borrower_->note_sent_home(guest);
}

// Once the source no longer answers, the guest may leave it, and its address go to another VM.
void Destination::name_home(GuestIndex guest) {
  const Instant answered_at = now() - unanswered_for();
  group()[guest]->output().redirect(importer_->home_of(guest), answered_at + kLongestRedirect);
}

void Destination::renew_redirections() {
  if (!borrower_ || now() - redirections_renewed_at_ < 1s) return;
  redirections_renewed_at_ = now();
  for (const GuestIndex guest : group().indexes()) {
    if (!destination_loan::at_end(protocol_.loan(guest)) && group()[guest]->output().redirected())
      name_home(guest);
  }
}

void Destination::carry_out(SetExpiry expiry) {
  group()[expiry.guest]->execution().set_expiry(expiry.at);
}

// Out of line, so that a debugger can stop an agent between two guests of a round.
[[gnu::noinline]] void Destination::carry_out(NoteRound noted) {
  group()[noted.guest]->metadata().standing = Standing::kInDoubt;
  leased_since_ = now();
}

void Destination::carry_out(NoteCommit noted) {
  obey(noted);
  call(noted.guest);
}

void Destination::carry_out(Resume resume) {
  borrower_->note_residence(resume.guest);
  let_go(resume.guest);
  obey(resume);
  dismiss(*group()[resume.guest]);
}

void Destination::let_go(GuestIndex guest) {
  if (importer_) importer_->finish(guest);
  held_still_.erase(guest);
  unasked_.erase(guest);
  unsettled_.erase(guest);
  silent_.erase(guest);
  called_.erase(guest);
  if (borrower_) borrower_->end(guest);
}

// The end.

bool Destination::in_doubt() const {
  return !is<destination_commit::Open, destination_commit::Over>(protocol_.state().commit);
}

bool Destination::committed() const {
  const auto* over = std::get_if<destination_commit::Over>(&protocol_.state().commit);
  return over != nullptr && over->end.verdict == Verdict::kCommitted;
}

std::vector<std::string> Destination::moved() const {
  std::vector<std::string> names;
  for (const GuestIndex guest : terms().all_guests()) {
    if (committed() || is<destination_loan::Resident>(protocol_.loan(guest)))
      names.push_back(terms().name(guest));
  }
  return names;
}

std::string Destination::reason() const {
  if (const auto* over = std::get_if<destination_commit::Over>(&protocol_.state().commit))
    return over->end.reason;
  const Facts& facts = protocol_.state().facts;
  if (facts.trouble) return facts.trouble->reason;
  const auto* const suspended = std::get_if<link::Suspended>(&facts.link);
  return suspended != nullptr ? suspended->cause.reason : "";
}

std::optional<Abort> Destination::last_word() const {
  return importer_ ? last_word_of(protocol_) : std::nullopt;
}

bool Destination::finished() const {
  // The source hangs up first, so that the last word is sure to reach it.
  return protocol_.finished() && !link_up() && (!importer_ || importer_->tidy());
}

void Destination::free_tables() {
  frames_given_up_ = 0;
  if (importer_) importer_->free_tables();
}

}  // namespace caravan
