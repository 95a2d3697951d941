#include "host/driver.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "host/fault_points.h"

namespace caravan {
namespace {

constexpr Duration kRetryInterval = 200ms;

}  // namespace

records::Migration record_of_round(const records::Migration& whole, const Party::Round& round) {
  if (round.id == whole.status().id()) return whole;
  records::Migration part = whole;
  part.clear_vms();
  for (const records::Vm& vm : whole.vms()) {
    if (std::ranges::count(round.vms, vm.name()) > 0) *part.add_vms() = vm;
  }
  api::Migration& status = *part.mutable_status();
  status.set_id(round.id);
  status.set_round_of(whole.status().id());
  status.mutable_vms()->Assign(round.vms.begin(), round.vms.end());
  return part;
}

Party::Wake Driver::wake() {
  return [this](Duty duty) {
    switch (duty) {
      case Duty::kSendControl:
      case Duty::kSendBulk:
        if (!link_) return;
        return host_.lock.on_release([link = link_, duty] {
          link->wake(duty == Duty::kSendBulk ? Lane::kBulk : Lane::kControl);
        });
      case Duty::kWork:
        return host_.lock.on_release([wanted = work_wanted_] { wanted->signal(); });
      case Duty::kAttend:
        return host_.lock.on_release([wanted = attention_wanted_] { wanted->signal(); });
    }
  };
}

void Driver::start(Party& party, std::function<void()> on_tick) {
  party_ = &party;
  threads_.emplace_back(host_.platform, "tick", [this, on_tick = std::move(on_tick)] {
    for (std::shared_ptr<Carrier> link; ending_->wait(kTickInterval);) {
      const Duration silence = link ? link->longest_silence() : Duration();
      std::unique_lock locked(host_.lock);
      if (!link_) party_->await_link();
      party_->tick(silence);
      on_tick();
      link = link_;
      const bool failed = link && !party_->link_up();
      locked.unlock();
      // The peer must not be left to find out for itself, even if etcd keeps this end waiting.
      if (failed) link->close();
    }
  });
  const unsigned workers = std::clamp(host_.platform.processors() / 4, 1U, 8U);
  for (unsigned i = 0; i < workers; ++i) {
    threads_.emplace_back(host_.platform, "work", [this] { work(); });
  }
  work_wanted_->signal();
}

Locked Driver::lock_for(bool background) const {
  background ? host_.lock.lock_in_background() : host_.lock.lock();
  return {host_.lock, std::adopt_lock};
}

void Driver::work() {
  while (work_wanted_->wait(1s)) {
    const auto locked = lock_for(/*background=*/true);
    while (party_->work()) host_.lock.yield();
  }
}

void Driver::plug_in(std::shared_ptr<Carrier> link, const std::function<void()>& on_parcel) {
  {
    const Locked locked(host_.lock);
    link_ = std::move(link);
  }
  link_->start({
      .produce =
          [this, on_parcel](Lane lane, Parcel& parcel) {
            const auto locked = lock_for(lane == Lane::kBulk && party_->sends_memory());
            on_parcel();
            return party_->produce(lane, parcel);
          },
      .consume =
          [this, on_parcel](Lane lane, const Parcel& parcel) {
            const auto locked = lock_for(lane == Lane::kBulk && !party_->sends_memory());
            party_->consume(lane, parcel);
            on_parcel();
          },
      .failed =
          [this](const Status& why) {
            const Locked locked(host_.lock);
            party_->link_failed(message_of(why));
          },
  });
}

void Driver::run_to_end(const std::function<void()>& attend) {
  const auto finished = [&] {
    const Locked locked(host_.lock);
    return party_->finished();
  };
  for (bool last = false; !last;) {
    last = finished();
    settle_proposal();
    attend();
    if (!last) attention_wanted_->wait(kRetryInterval);
  }
  if (link_) link_->close();
  ending_->close();
  work_wanted_->close();
  threads_.clear();
}

void Driver::settle_proposal() {
  std::unique_lock locked(host_.lock);
  const std::optional<Outcome> proposal = party_->proposal();
  if (!proposal) return;
  const std::string round = party_->round().id;
  const Instant asked_at = host_.lock.now();
  locked.unlock();
  if (*proposal == Outcome::kCommit) fault_point("proposing");
  const Result<Outcome> outcome = host_.registry.settle_doubt(host_.self, round, *proposal);
  if (!outcome.ok())
    return spdlog::warn("migration={} in doubt: {}", id_, message_of(outcome.status()));
  spdlog::info("migration={} etcd says {} after {:.1f} ms", round,
               *outcome == Outcome::kCommit ? "commit" : "abort",
               to_milliseconds(host_.lock.now() - asked_at));
  if (*proposal == Outcome::kCommit && *outcome == Outcome::kCommit) fault_point("won");
  locked.lock();
  party_->decided(*outcome);
}

Status Driver::insist(const std::function<Status()>& attempt) const {
  while (true) {
    Status status = attempt();
    if (!status.ok()) spdlog::warn("migration={} {}", id_, message_of(status));
    if (status.code() != Code::kUnavailable) return status;
    host_.platform.sleep(kRetryInterval);
  }
}

}  // namespace caravan
