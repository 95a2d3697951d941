#pragma once

#include "hypervisor/process/execution.h"
#include "hypervisor/request_queue.h"

namespace caravan {

// The agent's side of a ClientQueue, which the region must have. The two hosts' rings mirror each
// other, offset for offset, so what fits in one fits in the other.
class ProcessQueue final : public RequestQueue {
 public:
  ProcessQueue(const GuestRegion& region, const ProcessExecution& execution)
      : control_(region.control()), queue_(region.queue()), execution_(execution) {}

  // A checkpoint's replies are checked, then written where the guest does not look yet, and then
  // published. The last is safe to do twice.
  Status check_replies(const Excerpt& replies) const;
  void write_replies(const Excerpt& replies);
  static void publish_replies(ClientQueue& queue);
  void end();

  Excerpt lend() override;
  Excerpt requests(uint64_t offset, size_t most_bytes) const override;
  std::optional<Instant> waiting_since() const override;
  Duration wait_in_pipeline() const override { return queue_->sent_earlier_ms.load() * 1ms; }
  size_t waiting_bytes() const override { return queue_->waiting_bytes; }
  bool is_ready_to_move(Instant now) override;
  Status take_last_replies(const Excerpt& last) override;

  void borrow(const Excerpt& replies) override;
  Status take_requests(const Excerpt& requests) override;
  bool has_replies(uint64_t offset) const override { return queue_->replies.written > offset; }
  void set_polled(bool polled) override { control_.polled = polled; }
  Excerpt replies(uint64_t offset) const override;
  std::optional<Excerpt> last_replies(uint64_t offset) const override;

 private:
  ControlBlock& control_;
  ClientQueue* const queue_;
  const ProcessExecution& execution_;
  Instant asked_to_move_at_{};
};

}  // namespace caravan
