#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "agent/host/host.h"
#include "agent/host/status_board.h"
#include "base/meters.h"
#include "migration/prepared/feeder.h"

namespace caravan {

// A prepared copy of this host, from `drain --prepare` until a drain or an operator ends it. It is
// listed as a migration, but has no group and decides nothing: its record in the registry is only
// the order, which the next agent takes up. So no fault ends it. It dials until it has a link, and
// sends again whatever the destination has lost.
class Preparation {
 public:
  // `link_wanted` says whether another migration is sending, and is called with the lock.
  Preparation(Host& host, records::Migration record, std::function<bool()> link_wanted)
      REQUIRES(host_lock);
  // Each of these takes it to its end, in the calling thread.
  void begin(const Provisos& provisos) EXCLUDES(host_lock);
  void run() EXCLUDES(host_lock);  // One that an earlier agent left.

  const records::Migration& record() const { return record_; }
  const StatusBoard& board() const { return board_; }

  bool ended() const REQUIRES(host_lock) { return ended_; }
  std::shared_ptr<Feeder> feeder() const REQUIRES(host_lock) { return feeder_; }
  void end(api::Migration::State state, const std::string& reason) REQUIRES(host_lock);
  void pause(std::optional<std::string> by) REQUIRES(host_lock);
  void set_bandwidth(uint64_t bits_per_s) REQUIRES(host_lock);

 private:
  // What a call to the registry, and perhaps a dial, has found.
  struct News {
    std::string ending;
    std::string failure;
    std::string address;
    std::shared_ptr<Carrier> link;
  };

  void tend_link() REQUIRES(host_lock);
  void inquire() REQUIRES(host_lock);
  void hear(const News& news) REQUIRES(host_lock);
  Carrier::Ports ports();
  bool produce(Lane lane, Message& message) REQUIRES(host_lock);
  void consume(const wire::Header& header) REQUIRES(host_lock);
  void lose_link(const std::string& why) REQUIRES(host_lock);
  void close_link() REQUIRES(host_lock);
  void tick() REQUIRES(host_lock);

  std::string lack_of_room() const REQUIRES(host_lock);
  void describe_state(api::Migration& status) const REQUIRES(host_lock);
  void describe_figures(api::Migration& status) REQUIRES(host_lock);
  void publish() REQUIRES(host_lock);

  Host& host_;
  const records::Migration record_;
  const std::string& destination_ = record_.status().destination();
  const std::function<bool()> link_wanted_;
  const Instant began_at_;
  StatusBoard board_;

  std::shared_ptr<Feeder> feeder_ GUARDED_BY(host_lock);  // Null once its thread has ended.
  bool may_refuse_ GUARDED_BY(host_lock) = false;         // It has never been admitted.
  bool ended_ GUARDED_BY(host_lock) = false;
  bool yields_link_ GUARDED_BY(host_lock) = false;
  std::optional<std::string> paused_by_ GUARDED_BY(host_lock);
  RateMeter dirty_rate_ GUARDED_BY(host_lock){2s};
  Instant published_at_ GUARDED_BY(host_lock){};

  std::optional<BackgroundCall<News>> inquiry_ GUARDED_BY(host_lock);
  Instant inquire_at_ GUARDED_BY(host_lock){};
  Duration backoff_ GUARDED_BY(host_lock){};
  std::string address_ GUARDED_BY(host_lock);
  uint32_t attempts_ GUARDED_BY(host_lock) = 0;
  std::shared_ptr<Carrier> link_ GUARDED_BY(host_lock);
  std::string link_failure_ GUARDED_BY(host_lock);  // Empty while the link is up.
  Carrier::Traffic earlier_traffic_ GUARDED_BY(host_lock){};
  Instant heard_at_ GUARDED_BY(host_lock){};
  Instant beat_at_ GUARDED_BY(host_lock){};
  std::optional<Duration> round_trip_ GUARDED_BY(host_lock);
};

}  // namespace caravan
