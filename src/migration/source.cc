#include "migration/source.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "migration/codec.h"
#include "migration/transfer/addresses.h"

namespace caravan {
namespace {

using namespace protocol;

Terms terms_of(const Source::Order& order, const Group& group, Instant now) {
  Terms terms{.source = order.status.source(),
              .destination = order.status.destination(),
              .peer_incarnation = order.destination_incarnation,
              .commit_each = order.options.commit_each(),
              .dry_run = order.options.dry_run(),
              .timeout = order.options.timeout_ms() * 1ms,
              .resume_within = resume_within(order.options),
              .started_at = now};
  for (const auto& vm : group) terms.vms.push_back(vm->name());
  return terms;
}

}  // namespace

Duration resume_within(const api::MigrationOptions& options) {
  if (options.dry_run()) return 0s;
  return options.has_resume_within_ms() ? options.resume_within_ms() * 1ms : kDefaultResumeWithin;
}

Source::Source(Hypervisor& host, const Order& order, const Group& group, Wake wake)
    : Participant(host, order.status.id(), terms_of(order, group, host.environment().now()),
                  std::move(wake)),
      protocol_(begin(group)),
      exporter_(*this, protocol_, order.options, order.seed, order.make_planner),
      lender_(*this, protocol_, order.seed),
      forwarder_(*this, protocol_, exporter_),
      report_(*this, protocol_, exporter_, lender_, order.status) {
  set_max_stall(order.options.max_stall_us() > 0 ? order.options.max_stall_us() * 1us
                                                 : policy::kDefaultMaxStall);
}

SourceProtocol Source::begin(const Group& group) {
  for (const auto& vm : group) enlist(vm);
  return SourceProtocol(terms());
}

// What the operator asks for.

void Source::pause(std::string by) {
  report_.note_operator(std::move(by));
  exporter_.set_paused(true);
  for (const GuestIndex guest : group().indexes()) tell(Wanted{guest});
}

void Source::resume() {
  report_.note_operator(std::nullopt);
  exporter_.set_paused(false);
}

void Source::set_bandwidth(uint64_t bits_per_s) {
  new_bandwidth_ = bits_per_s;
  exporter_.set_bandwidth(bits_per_s);
  tell(Excused{});
}

void Source::set_max_stall(Duration max_stall) {
  tell(StallLimit{max_stall});
  tell(Excused{});
}

// What happens.

bool Source::work() {
  if (is<source_copy::Surveying>(protocol_.state().copy)) return exporter_.survey_some();
  if (is<source_copy::Freeing>(protocol_.state().copy)) {
    if (host().dismantling()) return host().tidy_some();
    tell(Freed{});
  }
  if (!is<source_copy::Copying>(protocol_.state().copy) || !lender_.audit_some()) return false;
  advanced_at_ = now();
  return true;
}

Status Source::handle(Lane, const Message& message) {
  using namespace source_copy;
  const wire::Header& header = message.header;
  const State& copy = protocol_.state().copy;
  if (header.has_returned()) {
    RETURN_IF_ERROR(group().check(header.returned().written()).status());
    returned_ = header.returned().written();
  }
  report_.hear_waits(header);
  if (header.has_last_replies()) {
    for (const wire::Excerpts::Guest& each : header.last_replies().guests()) {
      ASSIGN_OR_RETURN(const GuestIndex guest, group().check(each.guest()));
      note_wait(guest);
      report_.note_last_replies(guest);
    }
    return forwarder_.take_last_replies(header.last_replies());
  }
  if (is<Freeing, Closing, Closed>(copy)) return ok();
  if (protocol_.suspended() && header.has_resumed()) return on_resumed(header.resumed());
  if (protocol_.suspended() && header.has_heartbeat()) return ok();
  report_.hear(header);
  if (header.has_heartbeat()) {
    hear_of_silent(header.heartbeat().tally());
    hear_of_progress(header.heartbeat());
    if (header.heartbeat().registry_away() != protocol_.state().facts.peer_lacks_registry)
      tell(PeerRegistry{header.heartbeat().registry_away()});
    if (header.heartbeat().base_arriving()) tell(Excused{});
    guests_booted_ = std::min<uint32_t>(header.heartbeat().guests_booted(), group().size());
    return exporter_.hear(header.heartbeat(), lender_.checkpoint_bytes());
  }

  if (is<Offering>(copy) && header.has_accept()) return on_accept(header.accept());
  if (is<Offering>(copy) && header.has_refuse())
    tell(GiveUp{tidy_text(header.refuse().reason()), Conclusion::kRefused});
  if (is<SendingMaps>(copy) && header.has_ready()) return on_ready(header.ready());
  if (!is<Copying>(copy)) return reject_data(header);
  if (header.has_fetch()) return exporter_.fetch(header.fetch());
  if (header.has_checkpoints()) return lender_.receive(header.checkpoints(), message.payload);
  if (header.has_digests()) {
    ASSIGN_OR_RETURN(const GuestIndex guest, group().check(header.digests().guest()));
    if (lender_.audits(guest, header.digests().loan()) && exporter_.pages_left(guest) > 0)
      return protocol_error("digests that were not expected");
    advanced_at_ = now();
    return lender_.receive(guest, header.digests());
  }
  return reject_data(header);
}

void Source::hear_of_silent(const wire::Tally& tally) {
  Guests silent;
  for (const uint32_t guest : tally.guests_silent()) {
    if (guest >= group().size() || (!silent.empty() && guest <= raw(silent.back()))) break;
    silent.push_back(GuestIndex{guest});
  }
  if (silent != protocol_.state().facts.signs.silent) tell(Silent{std::move(silent)});
}

Status Source::on_accept(const wire::Accept& accept) {
  RETURN_IF_ERROR(exporter_.accept(accept));
  lender_.prepare();
  tell(Admitted{});
  if (sounding_ == Sounding::kDue) tick();  // The copy waits for a heartbeat.
  return ok();
}

Status Source::on_ready(const wire::Ready& ready) {
  if (ready.guests_size() != std::ssize(group())) return protocol_error("the wrong VMs are ready");
  there_ = ready;
  tell(Built{});
  exporter_.harvest(lender_.staging());
  hand_over_due();
  return ok();
}

Status Source::on_resumed(const wire::Resumed& resumed) {
  using namespace source_copy;
  exporter_.resume(resumed);
  tell(Reconnected{});
  forwarder_.on_new_link();
  if (resumed.has_accept() && is<Offering>(protocol_.state().copy)) {
    report_.note(resumed.accept().capacity());
    return on_accept(resumed.accept());
  }
  if (resumed.has_ready() && is<SendingMaps>(protocol_.state().copy))
    return on_ready(resumed.ready());
  return ok();
}

bool Source::produce_more(Lane lane, Message& message) {
  if (lane == Lane::kControl && sounding_ == Sounding::kQueued) {
    sounding_ = Sounding::kSent;
    wake(Duty::kSendBulk);
  }
  if (sounding_ != Sounding::kSent) return false;
  if (lane == Lane::kBulk) {
    hand_over_due();
    return exporter_.produce(lane, message);
  }
  // They take turns, since a request may be waiting for the page that is fetched.
  if (std::exchange(requests_turn_, !requests_turn_) && forwarder_.pack(message)) return true;
  return exporter_.produce(lane, message) || forwarder_.pack(message);
}

void Source::on_tick(wire::Heartbeat& heartbeat) {
  if (sounding_ == Sounding::kDue && admitted() && beats()) sounding_ = Sounding::kQueued;
  const bool waiting = report_.waits_for_etcd() || !report_.delay_of_destination().empty();
  exporter_.set_waiting(waiting);
  lender_.tick();
  exporter_.note_audit_rate(lender_.audit_pages_per_s());
  exporter_.harvest(lender_.staging());
  exporter_.fill(heartbeat);
  for (const GuestIndex guest : exporter_.take_recalls()) tell(Wanted{guest});
  if (stalled()) tell(Stalled{});
  note_waits();
  if (silent_for() > lease()) report_.note_silence();
  keep_clients_for_last_replies();
  forwarder_.tick();
  for (const GuestIndex guest : guests_held(protocol_, look()))
    heartbeat.add_guests_held(raw(guest));
  mourn_those_at_home();
  if (new_bandwidth_) heartbeat.set_bandwidth_bits_per_s(*new_bandwidth_);
  report_.tick();
  tell(report_.excused() ? Event(Excused{}) : remaining());
  if ((waiting || exporter_.paused()) && protocol_.state().facts.peer_present()) prove_link();
  hand_over_due();
  if (is<source_copy::Freeing>(protocol_.state().copy)) wake(Duty::kWork);
}

Remaining Source::remaining() const {
  using namespace source_copy;
  const State& copy = protocol_.state().copy;
  const Sender& sender = exporter_.sender();
  if (is<Surveying>(copy)) return {sender.guests_to_survey(), "the survey of the VMs stands still"};
  if (is<Offering>(copy)) return {1, terms().destination + " has not answered the offer"};
  auto left = static_cast<int64_t>(sender.frames_left());
  if (is<SendingMaps>(copy))
    return {left + sender.maps_left() + std::ssize(group()) - guests_booted_,
            terms().destination + " has not got the VMs ready"};
  // Besides its pages, each guest has to pass its audit, and to move.
  for (const GuestIndex guest : group().indexes()) {
    if (!is<source_loan::Gone>(protocol_.loan(guest))) left += lender_.audited(guest) ? 1 : 2;
  }
  std::string delay = report_.delay_of_destination();
  return {left, delay.empty() ? exporter_.obstacle() : std::move(delay)};
}

void Source::guest_signalled(Vm& vm) {
  const GuestIndex guest = index_of(vm);
  pausing_.contains(guest) ? hand_over_due() : forwarder_.guest_signalled(guest);
}

void Source::note_wait(GuestIndex guest) {
  if (const std::optional<Instant> since = forwarder_.client_waits_since(guest))
    report_.note_wait(guest, *since);
}

void Source::note_waits() {
  for (const GuestIndex guest : group().indexes()) note_wait(guest);
}

// A guest's process gives its waiting clients up by itself, in case this agent is dead or cut off.
void Source::keep_clients_for_last_replies() {
  const std::optional<Instant> coming_at = forwarder_.last_replies_coming_at();
  if (!coming_at) return;
  for (const GuestIndex guest : group().indexes()) {
    if (!forwarder_.waiting_since(guest) || !group()[guest]->output().redirected()) continue;
    carry_out(Redirect{guest, *coming_at + kDoubtWait, group()[guest]->output().redirects_until()});
  }
}

void Source::hear_of_progress(const wire::Heartbeat& heartbeat) {
  std::set<GuestIndex> unready;
  for (const uint32_t guest : heartbeat.guests_unready()) {
    if (guest < group().size()) unready.insert(GuestIndex{guest});
  }
  turns_.set_unready(std::move(unready));
  if (std::exchange(peers_sweeps_, heartbeat.audit_sweeps()) != heartbeat.audit_sweeps() ||
      heartbeat.stamps_settled() > exporter_.sender().stamps_settled())
    advanced_at_ = now();
}

// Whether it is an audit or etcd's answer that does not come, the clients see the same silence.
bool Source::stalled() const {
  if (!may_be_nearby() || now() - advanced_at_ <= longest_lease()) return false;
  return std::ranges::any_of(terms().all_guests(), [&](GuestIndex guest) {
    const auto* const lent = std::get_if<source_loan::Lent>(&protocol_.loan(guest));
    return lent != nullptr && !lent->has_leave && lent->standing_until;
  });
}

// A death ends nothing while a guest is away, since it may yet commit. One that has come home
// without its memory must end the migration now.
void Source::mourn_those_at_home() {
  for (const GuestIndex guest : mortals()) {
    if (!group()[guest]->alive() && !group()[guest]->outlives_process() &&
        !protocol_.state().facts.trouble &&
        is<source_loan::Home, source_loan::Reconciling>(protocol_.loan(guest)))
      tell(Died{guest});
  }
}

// Guests without loans that commit together gain nothing by turns. They leave at once, when
// nothing is left to wait for but their own audits.
bool Source::may_stand_together() const {
  return std::ranges::all_of(terms().all_guests(), [&](GuestIndex guest) {
    const source_loan::State& loan = protocol_.loan(guest);
    if (is<source_loan::Home>(loan)) return turns_.is_ready(guest);
    return !checkpointing(loan) || lender_.audited(guest);
  });
}

bool Source::takes_turn(GuestIndex guest) {
  return !group()[guest]->mortal() || turns_.take(guest, now());
}

// A guest without a loan can finish no reply.
bool Source::is_ready_to_stand(GuestIndex guest) {
  Lending* const lending = group()[guest]->lending();
  return lending == nullptr || lending->queue().is_ready_to_move(now());
}

void Source::hand_over_due() {
  const bool on_loan = exporter_.lends();
  const Readiness ready = readiness_for_handover(protocol_, now());
  const Readiness needed = on_loan ? Readiness::kOnlyForLoans : Readiness::kForLoans;
  const bool in_turns = on_loan || terms().commit_each;
  // Small guests can be ready one after another with nothing to send in between.
  size_t before = 0;
  do {
    before = pausing_.size();
    for (const GuestIndex guest :
         exporter_.due(ready >= needed && (in_turns || may_stand_together()))) {
      if (!on_loan && ready != Readiness::kForAny) {
        tell(ProbeWanted{});
        break;
      }
      if ((on_loan || is_ready_to_stand(guest)) && (!in_turns || takes_turn(guest)))
        tell(Due{guest, on_loan});
    }
  } while (pausing_.size() > before);
  Guests paused;
  for (const auto& [guest, stop] : pausing_) {
    if (group()[guest]->stopped()) paused.push_back(guest);
  }
  constexpr size_t kEnoughBytes = 1 << 20;  // A guest's state may be large.
  for (const GuestIndex guest : paused) {
    tell(Paused{guest});
    if (handover_.ByteSizeLong() > kEnoughBytes) send_handover();
  }
  send_handover();
}

void Source::send_handover() {
  if (handover_.guests().empty()) return;

  exporter_.send_stale();
  handover_.set_checkpoint_pages(lender_.checkpoint_pages());
  *send().mutable_handover() = std::exchange(handover_, {});
  wake(Duty::kWork);
}

// What the protocol orders.

void Source::step(const Event& event) {
  if (is<GiveUp>(event)) report_.note_mismatches();
  for (const Effect& effect : advance(protocol_, event)) {
    std::visit(
        [this](const auto& each) {
          carry_out(each);
          if constexpr (requires { each.guest; }) {
            exporter_.follow(each.guest);
            report_.follow(each.guest);
          }
        },
        effect);
  }
  // The wait for the destination's word may be long, and no checkpoint comes without a link.
  const source_commit::State& commit = protocol_.state().commit;
  if (at_end(commit) || (is<source_commit::Settling>(commit) && !link_up_)) lender_.close();
  if (!protocol_.finished()) return;
  report_.note_end();
  if (finished_ || seeks_last_replies()) return;
  finished_ = true;
  wake(Duty::kAttend);
  for (const auto& vm : group()) dismiss(*vm);
}

bool Source::seeks_last_replies() const {
  return at_end(protocol_.state().commit) && !finished_ && !hung_up_ &&
         forwarder_.awaits_last_replies();
}

void Source::carry_out(const Send& sent) { encode(sent.message, send()); }

void Source::carry_out(HangUp) {
  link_up_ = false;
  hung_up_ = true;
}

void Source::carry_out(Pause pause) {
  pausing_[pause.guest] = std::make_unique<Vm::Stop>(*group()[pause.guest]);
}

void Source::carry_out(HandOver handover) {
  Vm& vm = *group()[handover.guest];
  if (handover.loan > 1) spdlog::info("migration={} vm={} is handed over again", id_, vm.name());
  vm.become(copy_state::Lent{.before_leave = true});
  vm.execution().lay_up();
  pausing_.erase(handover.guest);
  advanced_at_ = now();
  exporter_.hand_over(handover.guest);
  lender_.lend(handover.guest, handover.loan);

  wire::Handover::Guest& handed = *handover_.add_guests();
  handed.set_guest(raw(handover.guest));
  handed.set_state(vm.execution().save_state());
  if (auto packed = exporter_.compresses() ? pack_state(handed.state()) : std::nullopt) {
    handed.set_state(*std::move(packed));
    handed.set_state_packed(true);
  }
  handed.set_loan(handover.loan);
  handed.set_on_loan(handover.on_loan);
  forwarder_.lend(handover.guest, handed);
}

void Source::carry_out(ApplyCheckpoint apply) {
  note_wait(apply.guest);
  lender_.apply_staged();
}

void Source::carry_out(Redirect redirect) {
  const Endpoint there = address_in(there_.guests(static_cast<int>(raw(redirect.guest))));
  group()[redirect.guest]->output().redirect(there, {redirect.from, redirect.until});
}

void Source::carry_out(NoteRound noted) {
  group()[noted.guest]->metadata().attempt = noted.attempt;
  group()[noted.guest]->note_leave();
  group()[noted.guest]->metadata().migration = round_id(id_, noted.round);
}

void Source::carry_out(HoldClients hold) {
  lender_.end_audit(hold.guest);
  obey(hold);
}

void Source::carry_out(Resume resume) {
  pausing_.erase(resume.guest);
  lender_.end_audit(resume.guest);
  obey(resume);
}

void Source::carry_out(RunAhead ahead) {
  lender_.end_audit(ahead.guest);
  obey(ahead);
}

void Source::locate(const Vm& vm, api::Vm& description) const {
  const GuestIndex guest = index_of(vm);
  const auto* const lent = std::get_if<source_loan::Lent>(&protocol_.loan(guest));
  if (lent != nullptr && (lent->has_leave || !lent->standing_until))
    description.set_pid(there_.guests(static_cast<int>(raw(guest))).pid());
}

}  // namespace caravan
