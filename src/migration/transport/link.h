#pragma once

#include <array>
#include <atomic>
#include <list>
#include <memory>
#include <optional>
#include <vector>

#include "base/meters.h"
#include "base/mutex.h"
#include "base/notifier.h"
#include "base/resources.h"
#include "base/threads.h"
#include "migration/transfer/message.h"
#include "migration/transport/carrier.h"
#include "migration/transport/outflow.h"
#include "migration/transport/pacer.h"
#include "migration/transport/queue_gauge.h"
#include "migration/transport/stream.h"

namespace caravan {

// The streams of one migration, with a thread for each. Thread-safe.
//
// Senders pull: a message is asked for only when its stream has room, so nothing waits in a queue
// of ours, and little in the kernel's. If any stream breaks or falls silent, the link has failed.
class Link final : public Carrier {
 public:
  static constexpr size_t kMaxBulkStreams = 16;

  enum class Direction { kSend, kReceive };

  explicit Link(uint64_t bandwidth_bits_per_s, bool compress = false,
                std::shared_ptr<Allowance> allowance = std::make_shared<Allowance>())
      : pacer_(bandwidth_bits_per_s), compress_(compress), allowance_(std::move(allowance)) {}
  ~Link() override { close(); }

  // Streams may be added before or after the start. It takes at `most` so many of a kind.
  Status add(std::unique_ptr<Stream> stream, Lane lane, Direction direction, size_t most);
  void start(Ports ports) override;
  void wake(Lane lane) override {
    (lane == Lane::kControl ? control_wanted_ : bulk_wanted_).signal();
  }
  void set_bandwidth(uint64_t bits_per_s) override { pacer_.set_rate(bits_per_s, Clock::now()); }
  std::optional<Traffic> traffic() const override { return Traffic{bytes_sent_, bytes_received_}; }
  Bottleneck bottleneck() const override;
  bool cut_off() const override;
  Status check_peer() const override;
  void close() override;

 private:
  struct Pump {
    std::unique_ptr<Stream> stream;
    Lane lane;
    Direction direction;
    size_t rank;  // Among those of its lane and direction.
    std::optional<Task> task;
  };

  void run(Pump& pump);
  void note_part();
  Status receive(const Pump& pump);
  Status write_probe(const Pump& pump);
  Status send(const Pump& pump);
  // Waits until the stream should carry more, unless that is not soon.
  enum class Opening { kNotYet, kOnlyBrief, kLinkIdle, kLinkBusy };
  Opening wait_for_opening(const Pump& pump);
  void tend_bulk(const Pump& pump, Outflow& outflow);
  // It leaves the message in the stream's buffer.
  Status transmit(const Pump& pump, const Message& message, Compressor* compressor, bool slow_link);
  void choose_width(const Pump& first);

  Ports ports_;
  Pacer pacer_;
  QueueGauge gauge_;
  const bool compress_;
  const std::shared_ptr<Allowance> allowance_;
  std::atomic<uint64_t> bytes_sent_ = 0;
  std::atomic<uint64_t> bytes_received_ = 0;
  std::atomic<bool> lossy_path_ = false;
  std::atomic<Instant> part_came_at_{};  // Of a long control message, or of the link itself.
  Notifier control_wanted_;
  Notifier bulk_wanted_;
  Notifier closing_;

  // How many of the bulk streams are in use. More of them than the link needs only add queueing.
  std::atomic<size_t> width_ = 1;
  std::array<Notifier, kMaxBulkStreams> called_up_;  // The others sleep on these, by rank.
  std::atomic<size_t> bulk_senders_ = 0;
  std::atomic<uint64_t> payload_bytes_ = 0;  // Before compression.
  std::atomic<double> sending_bytes_per_s_ = 0;
  RateMeter payload_rate_{20ms};  // These four belong to the first bulk stream's thread.
  RateMeter sending_rate_{20ms};
  RateMeter receiving_rate_{500ms};
  Instant width_chosen_at_{};
  Effort effort_;
  const unsigned processors_ = usable_processors();

  mutable Mutex peers_mutex_;                             // Taken after any other.
  std::vector<PeerHost> peers_ GUARDED_BY(peers_mutex_);  // One for each stream.

  Mutex closing_mutex_;  // Taken first. No call of `close` returns before the pumps have ended.
  mutable Mutex mutex_;
  std::list<Pump> pumps_ GUARDED_BY(mutex_);
  bool started_ GUARDED_BY(mutex_) = false;
  bool closed_ GUARDED_BY(mutex_) = false;
  mutable bool was_cut_off_ GUARDED_BY(mutex_) = false;
};

}  // namespace caravan
