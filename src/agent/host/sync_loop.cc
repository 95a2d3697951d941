#include "agent/host/sync_loop.h"

#include "registry/calls/ranks.h"

namespace caravan {

Status SyncLoop::sync() {
  calls::Sync request;
  request.set_sequence(++sequence_);
  request.set_notices_digest(hash_text(notices_.SerializeAsString()));
  for (const Part& part : parts_) {
    if (part.fill) part.fill(request);
  }
  Result<calls::Synced> answer = host_.registry.sync(request);
  if (answer.ok() && answer->has_notices()) notices_ = answer->notices();
  if (answer.ok()) *answer->mutable_notices() = notices_;
  // A busy member has counted the heartbeat, and still takes commits.
  host_.note_registry(answer.ok() || is_busy(answer.status()));
  for (const Part& part : parts_) {
    if (part.hear && answer.ok()) part.hear(request, *answer);
    if (part.ended) part.ended(answer.status());
  }
  return answer.status();
}

Result<Instant> SyncLoop::beat() {
  // Hosts that began together drift apart.
  const Duration early(to_range(host_.platform.fresh_seed(), kAliveInterval.count() / 10));
  const Instant due = host_.lock.now() + kAliveInterval - early;
  Status status = sync();
  if (absl::IsAborted(status)) return status;
  if (!status.ok())
    return std::max(due, host_.lock.now() + pauses_.next(host_.platform.fresh_seed()));
  pauses_.reset();
  return due;
}

Status SyncLoop::run() {
  Instant due = host_.lock.now() + kAliveInterval;
  while (wakeup_->wait(std::max(due - host_.lock.now(), Duration::zero()))) {
    ASSIGN_OR_RETURN(due, beat());
  }
  return ok();
}

}  // namespace caravan
