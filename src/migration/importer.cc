#include "migration/importer.h"

#include <algorithm>
#include <numeric>

#include "base/units.h"
#include "migration/policy/admission.h"
#include "migration/policy/tuning.h"
#include "migration/transfer/addresses.h"

#include "base/trace.h"
namespace caravan {

using namespace protocol::destination_copy;

Importer::Importer(Participant& destination, const protocol::DestinationProtocol& protocol,
                   const wire::Offer& offer)
    : destination_(destination),
      protocol_(protocol),
      receiver_(std::make_unique<Receiver>(host_, group_, reservation_, offer)),
      maps_(Receiver::table_entries(offer)),
      digests_sent_(offer.guests_size()) {}

// Admission.

wire::Accept Importer::link() {
  trace('-', "link");
  wire::Accept accept = receiver_->link();
  trace('-', "linked");
  fit_ = receiver_->check_guests();
  describe_room(*accept.mutable_capacity());
  return accept;
}

void Importer::describe_room(wire::Capacity& capacity) const {
  capacity.set_free_frames(uint64_t{host_.store().room()} + reservation_.frames() +
                           host_.idle_frames());
  capacity.clear_residents();
  for (const auto& [name, vm] : host_.vms()) {
    if (vm->metadata().standing != Standing::kResident) continue;
    if (const auto growth = policy::growth_of_resident(vm->splits_per_s(), vm->splits(),
                                                       vm->memory().memory_pages()))
      *capacity.add_residents() = *growth;
  }
}

Result<bool> Importer::admit(wire::Capacity& capacity) {
  describe_room(capacity);
  RETURN_IF_ERROR(fit_);
  const FrameStore& store = host_.store();
  const policy::StoreFigures figures{store.cap(), store.reserved(), store.short_of_disk()};
  ASSIGN_OR_RETURN(const uint64_t frames,
                   policy::admit(offer(), capacity, figures, destination_.terms().destination));
  admitted_frames_ = offer().frames() - std::min(offer().frames(), capacity.linked_frames());
  if (offer().dry_run() || reservation_.grow_to(frames)) return true;
  if (host_.reclaim_idle_frames()) return false;
  return explain(out_of_frames());  // Somebody has taken frames since they were counted.
}

Status Importer::place_shares(wire::Accept& accept) {
  trace('-', "place");
  audit_ = std::make_unique<Audit>(host_, group_, offer().audit_seed());
  if (!offer().commit_each()) audit_->put_shares_off();
  for (bool more = true; more && in<Building>(); host_.environment().yield()) {
    ASSIGN_OR_RETURN(more, receiver_->place_some());
  }
  trace('-', "claim");
  if (in<Building>()) receiver_->claim_templates();
  trace('-', "bases");
  if (in<Building>() && offer().wants_bases()) receiver_->keep_bases(accept);
  shares_placed_ = true;
  return ok();
}

bool Importer::spare_frames() {
  // What the page tables have yet to take is not spare.
  const uint64_t taken = std::min(admitted_frames_, reservation_.allocated());
  const uint64_t owed = in<Building>() ? admitted_frames_ - taken : 0;
  if (reservation_.frames() <= owed) return false;
  reservation_.shrink_to(std::midpoint<uint64_t>(owed, reservation_.frames()));
  return true;
}

uint64_t Importer::frames_held() const {
  return reservation_.frames() +
         (any_moved() ? 0 : std::min(admitted_frames_, reservation_.allocated()));
}

bool Importer::any_moved() const {
  return std::ranges::any_of(protocol_.state().loans, [](const auto& loan) {
    return protocol::is<protocol::destination_loan::Resident>(loan);
  });
}

void Importer::tick(wire::Heartbeat& heartbeat) {
  const Instant now = destination_.now();
  receive_rate_.sample(destination_.bytes_received(), now);
  huge_pages_.set_rate(receive_rate_.per_second());
  hear_lander();
  heartbeat.set_stamps_settled(stamps_.settled());
  heartbeat.set_bytes_spared(receiver_->bases().bytes_spared());
  heartbeat.set_audit_sweeps(audit_sweeps_);
  // With leave the guests stay, so it must not hold on to frames that a resident could use.
  if (!in<Receiving>() ||
      !protocol::is<protocol::destination_commit::Open>(protocol_.state().commit))
    return;
  if (!protocol_.state().facts.peer_present()) return;
  if (!reservation_.grow_to(policy::headroom(offer().splits_per_s()))) host_.reclaim_idle_frames();
  if (now - room_reported_at_ < policy::kRoomInterval || !destination_.beats()) return;
  room_reported_at_ = now;
  describe_room(*heartbeat.mutable_room());
}

void Importer::hear(const wire::Heartbeat& heartbeat) {
  stamps_.settle_up_to(heartbeat.stamps_settled());
}

void Importer::describe(wire::Resumed& resumed) const {
  resumed.set_offered(true);
  stamps_.describe(resumed);
  resumed.mutable_later_stamps()->Add(maps_.stamps().begin(), maps_.stamps().end());
  if (in<Receiving>()) *resumed.mutable_ready() = ready();
}

bool Importer::work() {
  if (in<Building>() && build_some()) return true;
  if (in<Building, Receiving>() && huge_pages_.has_work()) {
    destination_.wake(Duty::kWork);
    host_.environment().concurrently([&] { huge_pages_.prepare_some(); });
    return true;
  }
  if (in<Closed>()) return tidy_some();
  return in<Receiving>() && (receiver_->protect_some() || audit_some());
}

// Building.

bool Importer::build_some() {
  constexpr uint32_t kMostLaunching = 4;  // The other workers install maps.
  if (maps_.has_work()) {
    destination_.wake(Duty::kWork);
    const std::vector<wire::Map> maps = maps_.take();
    const Status installed = install_now(maps);
    maps_.done(maps);
    destination_.give_up_unless(installed);
  } else if (launches_begun_ < group_.size() && launching_ < kMostLaunching) {
    ++launching_;
    launch_next();
    --launching_;
  } else if (receiver_->mapped() && receiver_->pins_shares()) {
    receiver_->unpin_some();
  } else {
    return false;
  }
  announce_if_built();
  return true;
}

void Importer::launch_next() {
  destination_.wake(Duty::kWork);
  const GuestIndex guest{launches_begun_++};
  if (raw(guest) == 0) {
    const FrameStore& store = host_.store();
    host_.environment().unlocked(
        [&, frames = store.used() + store.reserved()] { store.prefault_records(frames); });
  }
  receiver_->prefault_tables(guest);
  audit_->prepare(guest);
  if (!in<Building>()) return;
  destination_.give_up_unless(host_.launch(group_[guest]));
  guest_signalled(guest);  // It may have booted before the host had its handle.
}

Status Importer::install(const wire::Map& map) {
  if (!shares_placed_) return protocol_error("a map came before the offer was accepted");
  if (!maps_.add(map)) return install_now({&map, 1});
  if (maps_.has_work()) destination_.wake(Duty::kWork);
  return ok();
}

// The source sends a guest's own pages once the stamps of its maps have settled.
Status Importer::install_now(std::span<const wire::Map> maps) {
  Status installed;
  host_.environment().concurrently([&] {
    for (const wire::Map& map : maps) {
      if (installed.ok()) installed = receiver_->install(map);
    }
  });
  RETURN_IF_ERROR(explain(installed));
  if (receiver_->mapped()) trace('-', "mapped");
  if (receiver_->mapped()) destination_.wake(Duty::kWork);
  announce_if_built();
  for (const wire::Map& map : maps) RETURN_IF_ERROR(note_landed(map.stamp()));
  return ok();
}

void Importer::announce_if_built() {
  const auto* const building = std::get_if<Building>(&protocol_.state().copy);
  if (building == nullptr || !building->unbooted.empty() || !receiver_->mapped() ||
      receiver_->pins_shares())
    return;
  destination_.tell(protocol::Built{});
  *destination_.send().mutable_ready() = ready();
}

wire::Ready Importer::ready() const {
  wire::Ready ready;
  for (const auto& vm : group_) {
    wire::Ready::Guest& guest = *ready.add_guests();
    put_address(guest, vm->output().address());
    guest.set_pid(vm->pid());
  }
  return ready;
}

// Filling.

// A few differences fit into a small packet, and cross a path that drops all large ones. So it
// takes a page's worth of bytes to prove a new link, and until then every message comes this way.
Status Importer::land(const wire::Frames& frames, const Payload& payload) {
  if (payload.size() >= kPageBytes) destination_.prove_link();
  const auto* const up = std::get_if<protocol::link::Up>(&protocol_.state().facts.link);
  lander_.set_open(up == nullptr || !up->give_up_at);
  RETURN_IF_ERROR(despite_pins([&] {
    Status landed;
    host_.environment().concurrently(
        [&] { landed = receiver_->land(frames, payload, huge_pages()); });
    return landed;
  }));
  serve_landed();
  return note_landed(frames.stamp());
}

void Importer::hear_lander() {
  const auto [stamps, failure] = lander_.take_news();
  if (failure) destination_.give_up_unless(explain({failure->first, failure->second}));
  for (const uint32_t stamp : stamps) destination_.give_up_unless(note_landed(stamp));
  landed_since_work_ += stamps.size();
  if (!stamps.empty()) serve_landed();
}

void Importer::serve_landed() {
  constexpr size_t kWorthASweep = 8;  // On a slower link the ticks are enough for the audit.
  if (huge_pages_.has_work() || landed_since_work_ >= kWorthASweep) {
    landed_since_work_ = 0;
    destination_.wake(Duty::kWork);
  }
  for (const GuestIndex guest : fetcher_.landed(destination_.now())) serve_faults(guest);
}

Status Importer::forget(const wire::Stale& stale) {
  RETURN_IF_ERROR(despite_pins([&] { return receiver_->forget(stale); }));
  return note_landed(stale.stamp());
}

Status Importer::despite_pins(absl::FunctionRef<Status()> attempt) {
  constexpr Duration kNap = 200us;
  for (Duration waited{}; waited < kSilenceLimit; waited += kNap) {
    if (const Status done = attempt(); !absl::IsUnavailable(done)) return explain(done);
    host_.environment().nap(kNap);
  }
  return explain(out_of_frames());
}

Status Importer::note_landed(uint32_t stamp) {
  return stamps_.insert(stamp) ? ok() : protocol_error("too many stamps are missing");
}

void Importer::seal(GuestIndex guest, uint32_t loan) {
  receiver_->seal(guest);
  audit_->begin(guest, loan);
  digests_sent_.erase(raw(guest));
  untried_.insert(guest);
}

void Importer::note_life(GuestIndex guest) {
  if (untried_.erase(guest) > 0) report_if_audited(guest);
}

void Importer::unseal(GuestIndex guest) {
  audit_->end(guest);  // First, since its sweeps make pages writable.
  receiver_->unseal(guest);
  fetcher_.forget(guest);
  group_[guest]->memory().drop_faults();
}

void Importer::finish(GuestIndex guest) {
  receiver_->finish(guest);
  fetcher_.forget(guest);
}

void Importer::guest_signalled(GuestIndex guest) {
  if (in<Building>() && group_[guest]->alive() && group_[guest]->execution().booted()) {
    destination_.tell(protocol::Booted{guest});
    announce_if_built();
  }
  serve_faults(guest);
}

void Importer::serve_faults(GuestIndex guest) {
  if (!borrowed(guest)) return;
  Vm& vm = *group_[guest];
  bool outgrown = false;
  bool overtaken = false;  // The page landed too soon for the Lander to see that it is awaited.
  vm.serve_faults([&](PageNumber page, Access access) {
    if (!vm.memory().present(page)) {
      trace('W', group_[guest]->name());
      fetcher_.wait(guest, page, destination_.now());
      overtaken |= vm.memory().present(page);
      return false;
    }
    if (access == Access::kRead) return true;
    audit_->capture(guest, {&page, 1});
    if (vm.allow_write(page, Access::kWrite, reservation_)) return true;
    outgrown |= !receiver_->has_own_frame(guest, page);  // Or else it waits for a pin to go.
    return false;
  });
  if (overtaken) serve_landed();
  if (fetcher_.has_requests()) destination_.wake(Duty::kSendControl);
  report_if_audited(guest);
  // During a round, the guest waits for a frame like any resident: the group is about to be one.
  if (outgrown && protocol::is<protocol::destination_commit::Open>(protocol_.state().commit))
    destination_.give_up_unless(explain(out_of_frames()));
}

bool Importer::pack_fetch(Message& message) {
  if (!fetcher_.has_requests()) return false;
  *message.header.mutable_fetch() = fetcher_.take_requests();
  return true;
}

void Importer::tally(wire::Tally& tally) const {
  fetcher_.tally(tally);
  tally.set_shared_frames_resent(receiver_->shares_resent());
}

Status Importer::explain(const Status& status) const {
  if (status.code() != Code::kResourceExhausted) return status;
  if (host_.store().short_of_disk()) {
    return error(Code::kResourceExhausted,
                 "the file system of the --store-file on {} is full; make room there",
                 destination_.terms().destination);
  }
  return error(
      Code::kResourceExhausted,
      "the group outgrew {}: it needed {} at admission, and its growth, then {} a second, has "
      "filled the host's {}; pause the busiest VMs, or choose a host with more room",
      destination_.terms().destination, format_frames(admitted_frames_),
      format_frames(static_cast<uint64_t>(offer().splits_per_s())),
      format_frames(host_.store().cap()));
}

// The audit.

bool Importer::audit_some() {
  // With trouble, the guests that have yet to pass are gone, and their tables mean nothing.
  if (protocol_.state().facts.trouble) return host_.dismantling() && host_.tidy_some();
  const std::optional<GuestIndex> guest =
      audit_->sweep_some(std::bind_front(&Receiver::unprotect, receiver_.get()));
  if (!guest) return false;
  ++audit_sweeps_;
  if (group_[*guest]->waiting_for_memory()) serve_faults(*guest);
  report_if_audited(*guest);
  if (audit_->wants_more_threads()) destination_.wake(Duty::kWork);
  return true;
}

void Importer::report_if_audited(GuestIndex guest) {
  if (!borrowed(guest) || untried_.contains(guest) || !audit_->complete(guest) ||
      !group_[guest]->execution().state_loaded() || !digests_sent_.insert(raw(guest)))
    return;
  // Checkpoints share the lane, and cannot wait for all of a large guest's.
  const wire::Digests all = audit_->digests(guest);
  constexpr ptrdiff_t kSliceBlocks = 128;  // They take 20 ms at the lowest `--bandwidth`.
  for (auto next = all.blocks().begin(); next != all.blocks().end();) {
    const auto end = next + std::min(all.blocks().end() - next, kSliceBlocks);
    wire::Digests& slice = *destination_.send(Lane::kBulk).mutable_digests();
    slice.set_guest(all.guest());
    slice.set_loan(all.loan());
    slice.mutable_blocks()->Add(std::exchange(next, end), end);
    slice.set_more(end != all.blocks().end());
  }
  trace('V', group_[guest]->name());
  destination_.tell(protocol::Audited{guest});
}

// The end.

void Importer::close() {
  lander_.set_open(false);
  if (templates_ != Templates::kArriving) return;
  reservation_.shrink_to(0);
  const auto stays = [](const auto& vm) { return vm->metadata().standing != Standing::kGone; };
  templates_ = std::ranges::any_of(group_, stays) ? Templates::kToIndex : Templates::kDone;
}

bool Importer::tidy_some() {
  // Frames that only aborted guests mapped, or that are only bases, were never audited. So those
  // must be gone first.
  if (receiver_->bases().drop_some()) return true;
  if (templates_ == Templates::kToIndex && !host_.dismantling()) {
    templates_ = Templates::kIndexing;
    receiver_->index_templates();
    templates_ = Templates::kDone;
    destination_.wake(Duty::kAttend);
  }
  if (!receiver_->pins_shares()) return host_.dismantling() && host_.tidy_some();
  receiver_->unpin_some();
  return true;
}

void Importer::free_tables() {
  while (receiver_->bases().drop_some()) host_.environment().yield();
  for (; receiver_->pins_shares(); host_.environment().yield()) receiver_->unpin_some();
  std::unique_ptr<Receiver> receiver = std::move(receiver_);
  std::unique_ptr<Audit> audit = std::move(audit_);
  host_.environment().unlocked([&] {
    receiver.reset();
    audit.reset();
  });
}

}  // namespace caravan
