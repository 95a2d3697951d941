#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "agent/host/host.h"
#include "migration/participant.h"
#include "migration/transport/carrier.h"

namespace caravan {

// Gives a Participant what it lacks: a link, a clock, threads to work in, and etcd.
class Driver {
 public:
  Driver(Host& host, std::string id) : host_(host), id_(std::move(id)) {}

  Participant::Wake wake();

  void attach(Participant& participant) REQUIRES(host_lock) { participant_ = &participant; }

  // Starts the clock and the work. `on_tick` is called with the lock, after the participant's
  // tick.
  void start(std::function<void()> on_tick = [] {});
  // Connects the participant to its first link, if it has one. `on_message` is called with the
  // lock, between any two messages.
  void plug_in(
      std::shared_ptr<Carrier> link, std::function<void()> on_message = [] {});
  // From then on `next` is called now and then, and soon after `hasten_relink`, without the lock.
  // Any link that it gives takes the place of the last.
  void relink_with(std::function<std::shared_ptr<Carrier>()> next);
  void hasten_relink() { relink_wanted_->signal(); }
  bool link_cut_off();  // Without the lock.
  // Puts the participant's requests to etcd until it has finished, and before each calls `attend`
  // without the lock. When this returns, no thread is left in the participant.
  void run_to_end(
      const records::Migration& record, const std::function<void()>& attend = [] {});
  // How many rounds of `--commit each` may have a record. For the thread that runs it to its end.
  uint32_t rounds_opened() const { return rounds_opened_; }

  // Over all of its links.
  std::optional<Carrier::Traffic> traffic() const REQUIRES(host_lock);
  Carrier::Bottleneck bottleneck() const REQUIRES(host_lock) {
    return link_ ? link_->bottleneck() : Carrier::Bottleneck::kPath;
  }

  // Calls `attempt` until etcd gives an answer of any kind.
  Status insist(const std::function<Status()>& attempt) const;

 private:
  void shun_if_revoked() REQUIRES(host_lock);
  void follow_bandwidth() REQUIRES(host_lock);
  void connect_ports(Carrier& link);
  void relink(const std::shared_ptr<Carrier>& link);
  std::shared_ptr<Carrier> current_link();
  void close_link();
  void ask_registry(const records::Migration& record);

  Host& host_;
  const std::string id_;
  Participant* participant_ PT_GUARDED_BY(host_lock) = nullptr;
  std::shared_ptr<Carrier> link_ GUARDED_BY(host_lock);      // Null until there is one.
  std::optional<uint64_t> bandwidth_ GUARDED_BY(host_lock);  // As last set on that link.
  Carrier::Traffic earlier_traffic_ GUARDED_BY(host_lock){};
  bool shunning_ GUARDED_BY(host_lock) = false;
  std::function<void()> on_message_;
  const std::unique_ptr<Platform::Wakeup> relink_wanted_ = host_.platform.make_wakeup();
  Workers::Job work_{*host_.workers, [this]() REQUIRES(host_lock) { return participant_->work(); }};
  const std::shared_ptr<Platform::Wakeup> attention_wanted_ = host_.platform.make_wakeup();
  const std::unique_ptr<Platform::Wakeup> ending_ = host_.platform.make_wakeup();
  std::vector<Thread> threads_;
  uint32_t rounds_opened_ = 0;
};

}  // namespace caravan
