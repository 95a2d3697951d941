#include "migration/destination.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/resources.h"
#include "migration/codec.h"
#include "migration/policy/admission.h"
#include "migration/turns.h"

namespace caravan {
namespace {

using namespace protocol;
using namespace protocol::destination_copy;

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
  if (header.has_heartbeat() && pulses_) RETURN_IF_ERROR(pulses_->hear(header.heartbeat()));
  if (is<Building, Receiving>(copy) && header.has_heartbeat()) {
    importer_->hear(header.heartbeat());
    deliveries_->hear(header.heartbeat(), now());
    borrower_->hear(header.heartbeat());
  }
  if (is<Building>(copy) && header.has_map()) return importer_->install(header.map());
  if (is<Building, Receiving>(copy) && header.has_frames())
    return importer_->land(header.frames(), message.payload);
  if (is<Closed>(copy)) return ok();
  if (!is<Receiving>(copy)) return reject_data(header);
  if (header.has_stale()) return importer_->forget(header.stale());
  if (header.has_handover()) return on_handover(header.handover());
  if (header.has_requests()) return borrower_->take_requests(header.requests());
  if (!header.has_applied()) return reject_data(header);
  for (const wire::Applied::Checkpoint& receipt : header.applied().checkpoints()) {
    ASSIGN_OR_RETURN(const GuestIndex guest, group().check(receipt.guest()));
    tell(Applied{guest, receipt.number()});
  }
  borrower_->share_credit();
  return ok();
}

Landed Destination::land_frames(const Message& message) {
  Lander* const lander = lander_;
  return lander != nullptr ? lander->land(message.header.frames(), message.payload) : Landed::kNo;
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
  deliveries_.emplace(host(), offer);
  lander_ = &importer_->lander();
  offered_at_ = now();
  wake(Duty::kWork);
  return ok();
}

bool Destination::work() {
  if (!importer_) return false;
  if (pulses_) pulses_->tell_answers();
  // While frames are still being freed, the figures would be those of a moment ago.
  constexpr Duration kDismantlingWait = 2s;
  if (is<Waiting>(protocol_.state().copy)) {
    if (host().dismantling() && now() - offered_at_ <= kDismantlingWait) return false;
    awaited_template_ = ticket_.refusal.empty() ? deliveries_->awaited() : "";
    if (!awaited_template_.empty()) {
      offered_at_ = now();
      return false;
    }
    deliveries_->begin(now());
    tell(Offered{});
    if (ticket_.disks) disks_fit_ = ticket_.disks->admit(importer_->offer());
    pending_ = importer_->link();
  }
  return pending_ ? consider_offer() : importer_->work();
}

// Returns false if it must be called again later.
bool Destination::consider_offer() {
  wire::Accept accept = *std::exchange(pending_, std::nullopt);
  if (!is<Admitting>(protocol_.state().copy)) return true;

  const Result<bool> reserved = [&]() -> Result<bool> {
    if (!ticket_.refusal.empty()) return error(Code::kFailedPrecondition, "{}", ticket_.refusal);
    RETURN_IF_ERROR(disks_fit_);
    return importer_->admit(*accept.mutable_capacity());
  }();
  if (reserved.ok() && !*reserved) {
    pending_ = std::move(accept);
    return false;
  }
  const Status admitted = [&]() -> Status {
    if (!reserved.ok() || importer_->offer().dry_run()) return reserved.status();
    RETURN_IF_ERROR(create_guests());
    return importer_->place_shares(accept);
  }();
  if (at_end(protocol_.state().copy)) return true;
  if (admitted.ok()) {
    tick();  // The source answers this heartbeat before its copy fills the path.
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
    Result<std::shared_ptr<Vm>> vm =
        host().create({known.name, known.id, known.epoch, memory_pages(offered), offered.boot(),
                       Standing::kArriving, &importer_->reservation()});
    if (vm.ok() && (*vm)->memory().pages() != offered.pages()) {
      host().destroy(**vm);
      vm = protocol_error("VM {} has another disk than was offered", known.name);
    }
    if (!vm.ok()) {
      for (const auto& made : group()) host().destroy(*made);
      return vm.status();
    }
    enlist(*vm);
    (*vm)->provenance().secret = offered.secret();
    (*vm)->provenance().template_name = known.template_name;
    (*vm)->set_paused(offered.paused());
  }
  if (ticket_.disks) ticket_.disks->provide(group());
  borrower_.emplace(*this, *importer_);
  pulses_.emplace(*this, protocol_, *importer_, *borrower_);
  tell(Admitted{});
  return ok();
}

Status Destination::on_handover(const wire::Handover& handover) {
  borrower_->set_limit(handover.checkpoint_pages());
  for (const wire::Handover::Guest& handed : handover.guests()) {
    ASSIGN_OR_RETURN(const GuestIndex guest, group().check(handed.guest()));
    if (is<destination_loan::Arriving>(protocol_.loan(guest))) {
      ASSIGN_OR_RETURN(const std::string state,
                       handed.state_packed() ? unpack_state(handed.state()) : handed.state());
      const Status loaded = group()[guest]->execution().load_state(state);
      if (!loaded.ok()) return protocol_error("{}", message_of(loaded));
      borrower_->expect(guest, from_wire(handed.replies()));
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
  watch_guests();
  if (pulses_) pulses_->tick();
  if (borrower_) report_overdue();
  if (beats()) tally(*heartbeat.mutable_tally());  // It tells each piece of news only once.
  may_renew_ |= beats();
  if (const auto* building = std::get_if<Building>(&protocol_.state().copy))
    heartbeat.set_guests_booted(group().size() - building->unbooted.size());
  heartbeat.set_registry_away(registry_away_);
  if (ticket_.disks && beats()) heartbeat.set_base_arriving(ticket_.disks->take_progress());
  if (!awaited_template_.empty()) heartbeat.set_awaited_template(awaited_template_);
  std::vector<Turns::Arrival> arrivals;
  for (const GuestIndex guest : mortals()) {
    if (at_end(protocol_.loan(guest))) continue;
    const auto* const here = std::get_if<destination_loan::Borrowed>(&protocol_.loan(guest));
    const bool had_turn = here != nullptr && (here->on_loan || importer_->offer().commit_each());
    arrivals.push_back({guest, group()[guest]->execution().ready(), had_turn});
  }
  for (const GuestIndex guest : Turns::unready_among(arrivals, usable_processors()))
    heartbeat.add_guests_unready(raw(guest));
  if (importer_) importer_->tick(heartbeat);
  if (borrower_) borrower_->tick(heartbeat);
  wake(Duty::kWork);
}

// The lease shows that the control lane works. This shows that the others do, and fast enough.
void Destination::report_overdue() {
  const Facts& facts = protocol_.state().facts;
  // A guest that is returned waits on, while the news crosses whatever queue the way back has. But
  // an agent that stands still looks like such a queue, and gets as long as the shortest lease.
  const Duration longest = std::max(longest_lease() - unanswered_for(), kShortestLease);
  const Instant limit =
      now() - std::min(lease(), longest) - std::min<Duration>(borrower_->max_stall(), kLeaseSlack);
  // With leave this costs the migration, so a sound commit is given time. A lease that runs out is
  // something that the source sees for itself.
  if (now() >= facts.lease_end) leased_since_ = now();
  const bool commit_is_late = now() - leased_since_ > lease() - kLeaseSlack;
  for (const GuestIndex guest : group().indexes()) {
    const destination_loan::State& loan = protocol_.loan(guest);
    if (is<destination_loan::Arriving>(loan)) continue;
    if (destination_loan::stays(loan) && !commit_is_late) continue;
    // One that the source has recalled gets no more pages or receipts, and nobody waits for it.
    const auto* const borrowed = std::get_if<destination_loan::Borrowed>(&loan);
    if (borrowed != nullptr && borrowed->recalled) continue;
    if (contains(facts.signs.silent, guest) ||
        importer_->waiting_since(guest).value_or(kNever) < limit ||
        borrower_->waiting_since(guest).value_or(kNever) < limit)
      tell(Overdue{guest});
  }
}

void Destination::on_new_link() {
  if (importer_) importer_->lander().set_open(false);  // Until this link is proven.
  for (const GuestIndex guest : group().indexes()) {
    if (borrower_) borrower_->retell_waits(guest);
  }
  repeat(last_replies());
  if (!suspended()) {
    if (const std::optional<Abort> last = last_word()) return encode(*last, send());
    encode(Failing{fmt::format("the migration is over on {}", terms().destination)}, send());
    return;
  }
  wire::Resumed& resumed = *send().mutable_resumed();
  if (importer_) importer_->describe(resumed);
  if (accept_) *resumed.mutable_accept() = *accept_;
  tell(Reconnected{});
}

void Destination::guest_signalled(Vm& vm) {
  const GuestIndex guest = index_of(vm);
  if (stopping_.contains(guest)) watch_guests();
  if (!borrower_) return;
  importer_->guest_signalled(guest);
  borrower_->review(guest);
  pulses_->listen(guest);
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
  for (const GuestIndex guest : protocol_.state().facts.signs.silent)
    tally.add_guests_silent(raw(guest));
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

std::optional<Delivery> Destination::delivery_of(const TemplateIdentity& identity) const {
  if (!deliveries_ || importer_->tidy()) return std::nullopt;
  return deliveries_->of(identity, /*admitted=*/borrower_.has_value(), now());
}

// What the protocol orders.

void Destination::step(const Event& event) {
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
  if (is<Word>(sent.message) && borrower_) borrower_->send_last_replies();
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
  held_still_.erase(borrow.guest);
  vm.start();
  pulses_->call(borrow.guest);
}

void Destination::carry_out(SetLease lease) {
  group()[lease.guest]->execution().set_lease(lease.until);
  borrower_->note_lease(lease.guest, lease.until);
}

void Destination::carry_out(TakeLastCheckpoint take) {
  hold_still(take.guest);
  borrower_->take_last(take.guest);
}

void Destination::carry_out(Pause pause) {
  // If it had leave, that is void. None of its round may be rolled back while another still seems
  // to have it, or the next agent would take both for whole.
  Vm& vm = *group()[pause.guest];
  if (vm.is<copy_state::InDoubt>()) vm.become(copy_state::Arriving{});
  hold_still(pause.guest);
  borrower_->abandon(pause.guest);
  stopping_.insert(pause.guest);
}

void Destination::carry_out(RollBack roll_back) {
  group()[roll_back.guest]->metadata().migration = id_;  // Its round may have been aborted.
  group()[roll_back.guest]->execution().set_lease(Instant{});
  borrower_->note_departure(roll_back.guest);
  borrower_->roll_back(roll_back.guest);
  importer_->unseal(roll_back.guest);
  withdraw_digests(roll_back.guest);
  wake(Duty::kWork);
}

void Destination::carry_out(Kill kill) {
  Vm& vm = *group()[kill.guest];
  spdlog::warn("migration={} VM {} is left to {}, since a VM of its commit shows no life", id_,
               vm.name(), terms().source);
  vm.execution().kill();
  if (!vm.runnable()) tell(Died{kill.guest});
}

void Destination::hold_still(GuestIndex guest) {
  held_still_.try_emplace(guest, *group()[guest]);
  borrower_->note_stop(guest);
}

void Destination::carry_out(SetExpiry expiry) {
  group()[expiry.guest]->execution().set_expiry(expiry.at);
}

// Out of line, so that a debugger can stop an agent between two guests of a round.
[[gnu::noinline]] void Destination::carry_out(NoteRound noted) {
  group()[noted.guest]->become(copy_state::InDoubt{});
  leased_since_ = now();
}

void Destination::carry_out(Resume resume) {
  borrower_->note_residence(resume.guest);
  let_go(resume.guest);
  obey(resume);
  dismiss(*group()[resume.guest]);
}

void Destination::carry_out(Destroy destroy) {
  borrower_->note_departure(destroy.guest);  // First, or this would pass for an earlier death.
  obey(destroy);
  note_given_up(destroy.guest);
}

void Destination::carry_out(Quarantine quarantine) {
  borrower_->note_departure(quarantine.guest);
  obey(quarantine);
  note_given_up(quarantine.guest);
}

void Destination::note_given_up(GuestIndex guest) {
  let_go(guest);
  stopping_.insert(guest);
}

void Destination::let_go(GuestIndex guest) {
  importer_->finish(guest);
  held_still_.erase(guest);
  pulses_->forget(guest);
  borrower_->end(guest);
}

// The end.

bool Destination::in_doubt() const {
  return !is<destination_commit::Open, destination_commit::Over>(protocol_.state().commit);
}

bool Destination::committed() const {
  const auto* over = std::get_if<destination_commit::Over>(&protocol_.state().commit);
  return over != nullptr && over->end.verdict == Conclusion::kCommitted;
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

std::vector<wire::Excerpts> Destination::last_replies() const {
  return borrower_ ? borrower_->recent_last_replies() : std::vector<wire::Excerpts>();
}

void Destination::repeat(const std::vector<wire::Excerpts>& last_replies) {
  for (const wire::Excerpts& each : last_replies) *send().mutable_last_replies() = each;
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
