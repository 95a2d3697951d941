#include "agent/migrations/driver.h"

#include <spdlog/spdlog.h>

#include "agent/migrations/requests.h"

namespace caravan {
namespace {

constexpr Duration kRetryInterval = 200ms;
constexpr Duration kRelinkInterval = 50ms;

bool checks_peer(const std::optional<protocol::Request>& request) {
  return request && std::holds_alternative<protocol::CheckPeer>(*request);
}

}  // namespace

Participant::Wake Driver::wake() {
  return [this](Duty duty) REQUIRES(host_lock) {
    switch (duty) {
      case Duty::kSendControl:
      case Duty::kSendBulk:
        if (!link_) return;
        return host_.lock.on_release([link = link_, duty] {
          link->wake(duty == Duty::kSendBulk ? Lane::kBulk : Lane::kControl);
        });
      case Duty::kWork:
        return work_.wake();
      case Duty::kAttend:
        return host_.lock.on_release([wanted = attention_wanted_] { wanted->signal(); });
    }
  };
}

void Driver::start(std::function<void()> on_tick) {
  threads_.emplace_back(host_.platform, "tick", [this, on_tick = std::move(on_tick)] {
    while (ending_->wait(kTickInterval)) {
      Locked locked(host_.lock);
      if (!link_) participant_->await_link();
      shun_if_revoked();
      participant_->tick();
      on_tick();
      follow_bandwidth();
      work_.tick();
      const std::shared_ptr<Carrier> link = link_;
      const bool failed = link && !participant_->link_up();
      locked.unlock();
      // The peer must not be left to find out for itself, even if etcd keeps this end waiting.
      if (failed) link->close();
    }
  });
  work_.begin();
}

// There is no sense in waiting for a new link to a host that has been revoked.
void Driver::shun_if_revoked() {
  if (!link_ || shunning_ || participant_->finished()) return;
  const Status trusted = link_->check_peer();
  if (trusted.ok()) return;
  shunning_ = true;
  participant_->link_failed(trusted);
  participant_->tell(protocol::GiveUp{message_of(trusted)});
}

void Driver::follow_bandwidth() {
  const std::optional<uint64_t> wanted = participant_->new_bandwidth();
  if (link_ && wanted && std::exchange(bandwidth_, wanted) != wanted) link_->set_bandwidth(*wanted);
}

void Driver::plug_in(std::shared_ptr<Carrier> link, std::function<void()> on_message) {
  on_message_ = std::move(on_message);
  Locked locked(host_.lock);
  link_ = link;
  locked.unlock();
  if (link) connect_ports(*link);
}

void Driver::relink_with(std::function<std::shared_ptr<Carrier>()> next) {
  threads_.emplace_back(host_.platform, "relink", [this, next = std::move(next)] {
    while (relink_wanted_->wait(kRelinkInterval)) {
      if (const std::shared_ptr<Carrier> link = next()) relink(link);
    }
  });
}

// Once the last link is closed nothing more comes by it, so what has landed by then is final.
void Driver::relink(const std::shared_ptr<Carrier>& link) {
  Locked locked(host_.lock);
  // This comes first, or the closing would be taken for the peer's reset.
  participant_->link_failed(error(Code::kDeadlineExceeded, "it was given up"));
  locked.unlock();
  close_link();
  locked.lock();
  earlier_traffic_ = traffic().value_or(earlier_traffic_);
  link_ = link;
  bandwidth_.reset();
  participant_->hear_lander();
  participant_->relinked();
  locked.unlock();
  connect_ports(*link);
}

std::shared_ptr<Carrier> Driver::current_link() {
  const Locked locked(host_.lock);
  return link_;
}

bool Driver::link_cut_off() {
  const std::shared_ptr<Carrier> link = current_link();
  return link && link->cut_off();
}

void Driver::close_link() {
  if (const std::shared_ptr<Carrier> link = current_link()) link->close();
}

void Driver::connect_ports(Carrier& link) {
  Locked asking(host_.lock);
  const bool sends_memory = participant_->sends_memory();
  asking.unlock();
  // For those of its methods that need no lock.
  Participant* const thread_safe = participant_;
  link.start({
      .produce =
          [this, sends_memory, thread_safe](Lane lane, Message& message) {
            if (lane == Lane::kBulk && thread_safe->produce_queued(message)) return true;
            const Locked locked(host_.lock, /*background=*/lane == Lane::kBulk && sends_memory);
            on_message_();
            return participant_->produce(lane, message);
          },
      .consume =
          [this, sends_memory, thread_safe](Lane lane, const Message& message) {
            const Landed landed = lane == Lane::kBulk ? thread_safe->land(message) : Landed::kNo;
            if (landed == Landed::kQuietly) return;
            const Locked locked(host_.lock, /*background=*/lane == Lane::kBulk && !sends_memory);
            landed == Landed::kNo ? participant_->consume(lane, message)
                                  : participant_->hear_lander();
            on_message_();
          },
      .failed =
          [this](const Status& why) {
            const Locked locked(host_.lock);
            participant_->link_failed(why);
          },
      .produce_brief =
          [this](Message& message) {
            const Locked locked(host_.lock);
            on_message_();
            return participant_->produce_brief(message);
          },
      .consume_part =
          [this] {
            const Locked locked(host_.lock);
            participant_->consume_part();
          },
      .produce_run =
          [this, sends_memory](size_t most, std::vector<Message>& run, Message& message) {
            const Locked locked(host_.lock, /*background=*/sends_memory);
            on_message_();
            while (participant_->produce(Lane::kBulk, message)) {
              if (run.size() == most || !Carrier::joins_runs(message)) return true;
              run.push_back({.header = std::move(message.header)});
            }
            if (run.empty()) return false;
            message.clear();
            message.header = std::move(run.back().header);
            run.pop_back();
            return true;
          },
      .consume_run =
          [this, sends_memory](std::span<const Message> run) {
            const Locked locked(host_.lock, /*background=*/!sends_memory);
            for (const Message& message : run) {
              participant_->consume(Lane::kBulk, message);
              on_message_();
            }
          },
  });
}

std::optional<Carrier::Traffic> Driver::traffic() const {
  const std::optional<Carrier::Traffic> now = link_ ? link_->traffic() : std::nullopt;
  if (!now) return std::nullopt;
  return {{earlier_traffic_.sent + now->sent, earlier_traffic_.received + now->received}};
}

void Driver::run_to_end(const records::Migration& record, const std::function<void()>& attend) {
  const auto finished = [&] {
    const Locked locked(host_.lock);
    return participant_->finished();
  };
  for (bool last = false; !last;) {
    last = finished();
    attend();
    ask_registry(record);
    if (!last) attention_wanted_->wait(kRetryInterval);
  }
  ending_->close();
  relink_wanted_->close();
  threads_.clear();
  work_.end();
  close_link();
}

void Driver::ask_registry(const records::Migration& record) {
  Locked locked(host_.lock);
  const std::optional<protocol::Request> request = participant_->registry_request();
  if (!request) return;
  const protocol::Terms& terms = participant_->terms();  // They never change.
  const std::shared_ptr<Carrier> link = link_;
  locked.unlock();
  if (const auto* opening = std::get_if<protocol::Record>(&*request))
    rounds_opened_ = opening->round.number;
  if (const auto* opening = std::get_if<protocol::Abandon>(&*request))
    rounds_opened_ = opening->round.number;
  Result<protocol::Event> event = answer(*request, host_, record, terms);
  if (!event.ok()) spdlog::warn("migration={} {}", id_, message_of(event.status()));
  if (absl::IsDataLoss(event.status())) event = protocol::Forgotten{};
  if (!event.ok()) return;
  locked.lock();
  // What etcd said of the peer is out of date if the peer has been reached since.
  if (checks_peer(request) && (link_ != link || !checks_peer(participant_->registry_request())))
    return;
  participant_->tell(*std::move(event));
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
