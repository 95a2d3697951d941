#include "migration/party.h"

#include <algorithm>

#include "base/units.h"

namespace caravan {

bool Party::produce(Lane lane, Parcel& parcel) {
  if (!link_up_) return false;
  parcel.clear();
  if (std::deque<wire::Message>& queued = outbox(lane); !queued.empty()) {
    parcel.message = std::move(queued.front());
    queued.pop_front();
  } else if (!produce_more(lane, parcel)) {
    return false;
  }
  bytes_sent_ += parcel.wire_bytes();
  return true;
}

void Party::consume(Lane lane, const Parcel& parcel) {
  if (!link_up_) return;
  bytes_received_ += parcel.wire_bytes();
  if (parcel.message.has_pulse())
    heartbeat_.hear(parcel.message.pulse(), now(), /*answers_grant=*/sends_memory());
  if (const Status status = handle(lane, parcel); !status.ok()) give_up(message_of(status));
  // Many messages call for an answer. An honest peer takes them as fast as they come.
  constexpr size_t kMostQueued = 50'000;
  if (control_.size() > kMostQueued) link_failed("it does not read what it is sent");
}

void Party::tick(Duration longest_silence) {
  heartbeat_.note_silence(longest_silence);
  if (link_up_ && heartbeat_.silent(now())) {
    link_failed(fmt::format("nothing was heard for {}", format_duration(kSilenceLimit)));
  }
  on_tick();
}

void Party::link_failed(const std::string& why) {
  if (!std::exchange(link_up_, false)) return;
  give_up(fmt::format("lost the link to {}: {}", peer(), why));
  wake_(Duty::kAttend);
}

wire::Message& Party::send(Lane lane) {
  if (!link_up_) outbox(lane).clear();
  wake_(lane == Lane::kControl ? Duty::kSendControl : Duty::kSendBulk);
  return outbox(lane).emplace_back();
}

wire::Pulse& Party::send_pulse() {
  wire::Pulse& pulse = *send().mutable_pulse();
  heartbeat_.fill(pulse, now());
  pulse.set_bytes_received(bytes_received_);
  return pulse;
}

void Party::begin_round(const std::string& migration, uint32_t number,
                        std::vector<GuestIndex> guests) {
  round_ = {round_id(migration, number)};
  round_guests_ = std::move(guests);
  for (const GuestIndex guest : round_guests_) round_.vms.push_back(group_[guest]->name());
}

GuestIndex Party::index_of(const Vm& vm) const {
  const auto found = std::ranges::find(group_, &vm, &std::shared_ptr<Vm>::get);
  CHECK(found != group_.end());
  return static_cast<GuestIndex>(found - group_.begin());
}

}  // namespace caravan
