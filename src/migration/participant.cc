#include "migration/participant.h"

#include <algorithm>

#include "base/units.h"
#include "migration/codec.h"

#include "base/trace.h"
namespace caravan {

Participant::Participant(Hypervisor& host, std::string id, protocol::Terms terms, Wake wake)
    : id_(std::move(id)), host_(host), terms_(std::move(terms)), wake_(std::move(wake)) {}

Participant::~Participant() {
  for (const auto& vm : group_) dismiss(*vm);
}

bool Participant::produce(Lane lane, Message& message) {
  if (!link_up_) return false;
  // Digests take turns with checkpoints, which replies wait for. A turn grows with their
  // messages, or a crowd's audit would last for hundreds of those.
  constexpr size_t kTurnBytes = 2048;
  if (lane == Lane::kBulk && !bulk_.empty() &&
      digest_bytes_ >= std::max(kTurnBytes, checkpoints_turn_bytes_ / 8)) {
    digest_bytes_ = 0;
    message.clear();
    if (produce_more(lane, message)) {
      checkpoints_turn_bytes_ = message.wire_bytes();
      if (knob("PAUSE", 1) == 0) message.can_gather = false;
      bytes_sent_ += message.own_bytes();
      return true;
    }
  }
  message.clear();
  if (std::deque<wire::Header>& queued = outbox(lane); !queued.empty()) {
    message.header = std::move(queued.front());
    queued.pop_front();
    if (message.header.has_digests()) digest_bytes_ += message.wire_bytes();
    if (message.header.has_word()) strike_out_dead(*message.header.mutable_word());
  } else if (!produce_more(lane, message)) {
    return false;
  }
  bytes_sent_ += message.own_bytes();
  return true;
}

bool Participant::produce_queued(Message& message) {
  if (!pack_queued(message)) return false;
  bytes_sent_ += message.wire_bytes();
  return true;
}

Landed Participant::land(const Message& message) {
  const Landed landed = message.header.has_frames() ? land_frames(message) : Landed::kNo;
  if (landed != Landed::kNo) bytes_received_ += message.wire_bytes();
  return landed;
}

bool Participant::produce_brief(Message& message) {
  constexpr size_t kBriefBytes = 1024;
  if (control_.empty()) {
    message.clear();
    return link_up_ && produce_requests(message);
  }
  return (control_.front().ByteSizeLong() <= kBriefBytes || control_.front().has_last_replies()) &&
         produce(Lane::kControl, message);
}

void Participant::withdraw_digests(GuestIndex guest) {
  std::erase_if(bulk_, [&](const wire::Header& queued) {
    return queued.has_digests() && queued.digests().guest() == raw(guest);
  });
}

// A word must be true when it is sent, and may have waited for the link.
void Participant::strike_out_dead(wire::Word& word) const {
  const auto dead = [&](uint32_t guest) {
    return look()(GuestIndex{guest}) != protocol::Holding::kRunnable;
  };
  auto& alive = *word.mutable_alive();
  alive.erase(std::remove_if(alive.begin(), alive.end(), dead), alive.end());
}

void Participant::consume(Lane lane, const Message& message) {
  if (lane == Lane::kControl) heard_at_ = now();
  if (message.header.has_heartbeat()) liveness_.hear(message.header.heartbeat(), now());
  check_liveness();  // An agent that has stood still must not act on what was said meanwhile.
  if (!link_up_ && !message.header.has_word()) return;  // A word holds for good.
  peer_took_link_ = true;
  bytes_received_ += message.own_bytes();
  give_up_unless(receive(lane, message));
  // Many messages call for an answer. An honest peer takes them as fast as they come.
  constexpr size_t kMostQueued = 10 * size_t{Group::kMaxGuests};
  if (control_.size() > kMostQueued)
    link_failed(protocol_error("it does not read what it is sent"));
}

void Participant::consume_part() {
  check_liveness();
  liveness_.read_some(now());
}

Status Participant::receive(Lane lane, const Message& message) {
  const wire::Header& header = message.header;
  if (header.has_padding()) return ok();
  const bool bulk = header.has_map() || header.has_checkpoints() || header.has_digests();
  if (bulk != (lane == Lane::kBulk) && !header.has_frames())
    return protocol_error("message {} is on the wrong lane", static_cast<int>(header.kind_case()));

  RETURN_IF_ERROR(handle(lane, message));
  ASSIGN_OR_RETURN(std::optional<protocol::Event> event, decode(header, terms_.vms.size()));
  if (!event) return ok();
  // A request shows only that the way back works. So a lease counts from when both ways last did.
  if (auto* const renew = std::get_if<protocol::Renew>(&*event))
    renew->length = std::min(granted(*renew) - liveness_.unanswered_for(now()), longest_grant());
  tell(*std::move(event));
  return ok();
}

void Participant::tick() {
  check_liveness();
  check_disks();
  // By then every stream that had anything to carry has carried it.
  if (link_up_ && unproven_since_ && now() - *unproven_since_ > 2 * kSilenceLimit) prove_link();
  beats_ = liveness_.beat(now());
  wire::Heartbeat heartbeat;
  liveness_.fill(heartbeat, now());
  heartbeat.set_bytes_received(bytes_received_);
  heartbeat.set_link_proven(!unproven_since_);
  tell(protocol::Tick{std::min(lease(), longest_lease())});
  on_tick(heartbeat);
  if (beats_) *send().mutable_heartbeat() = std::move(heartbeat);
}

void Participant::prove_link() {
  if (std::exchange(unproven_since_, std::nullopt)) tell(protocol::Proven{});
}

void Participant::check_liveness() {
  if (link_up_ && liveness_.silent_for(now()) > kSilenceLimit)
    link_failed(
        error(Code::kDeadlineExceeded, "nothing was heard for {}", format_duration(kSilenceLimit)));
}

void Participant::link_failed(const Status& why) {
  if (!std::exchange(link_up_, false)) return;
  const bool reset = why.code() != Code::kDeadlineExceeded && peer_took_link_;
  // A destination hangs up without a word while it cannot read the registry. Nothing has begun.
  const bool turned_away = reset && sends_memory() && bytes_received_ == 0;
  tell(protocol::LinkLost{
      tidy_text(fmt::format("lost the link to {}: {}", peer(), message_of(why))), reset,
      turned_away ? protocol::Conclusion::kRefused : protocol::Conclusion::kAborted, heard_at_});
  wake(Duty::kAttend);
}

// Nothing has begun, so a peer that etcd no longer shows alive is not worth waiting for.
void Participant::first_link_failed(const Status& why) {
  link_up_ = false;
  tell(protocol::LinkLost{tidy_text(message_of(why)), /*reset=*/true,
                          protocol::Conclusion::kRefused});
}

void Participant::relinked() {
  control_.clear();
  bulk_.clear();
  liveness_ = liveness_.for_new_link(now());
  link_up_ = true;
  unproven_since_ = now();
  peer_took_link_ = false;
  on_new_link();
}

void Participant::tell(protocol::Event event) {
  events_.push_back(std::move(event));
  if (events_.size() > 1) return;
  for (; !events_.empty(); events_.pop_front()) step(events_.front());
}

void Participant::give_up_unless(const Status& status) {
  if (!status.ok()) tell(protocol::GiveUp{tidy_text(message_of(status))});
}

wire::Header& Participant::send(Lane lane) {
  if (!link_up_) outbox(lane).clear();
  wake(lane == Lane::kControl ? Duty::kSendControl : Duty::kSendBulk);
  return outbox(lane).emplace_back();
}

void Participant::check_disks() {
  for (const GuestIndex guest : mortals_) {
    if (const Status failure = group_[guest]->memory().take_disk_failure(); !failure.ok()) {
      give_up(fmt::format("the disk of VM {} on {}: {}", group_[guest]->name(),
                          sends_memory() ? terms_.source : terms_.destination,
                          message_of(failure)));
    }
  }
}

void Participant::enlist(std::shared_ptr<Vm> vm) {
  vm->show_disk(true);
  vm->observer = this;
  vm->activity = Activity::kMigrating;
  vm->metadata().route = route_of(terms().source, terms().destination);
  vm->metadata().migration = id_;
  vm->metadata().attempt = 0;
  indexes_[vm.get()] = static_cast<GuestIndex>(group_.size());
  if (vm->mortal()) mortals_.push_back(indexes_[vm.get()]);
  group_.push_back(std::move(vm));
}

void Participant::dismiss(Vm& vm) {
  if (vm.observer == this) vm.leave_migration();
}

GuestIndex Participant::index_of(const Vm& vm) const { return indexes_.at(&vm); }

}  // namespace caravan
