#include "registry/calls/write_budget.h"

#include <algorithm>

namespace caravan {
namespace {

using calls::Request;

// About what etcd stores for it, with its keys and indexes.
size_t cost_of(const Request& request) {
  constexpr size_t kForAnyWrite = 512;
  const size_t bytes = kForAnyWrite + request.ByteSizeLong();
  switch (request.call_case()) {
    case Request::kAddVms:
    case Request::kRecordEvents:
      return 4 * bytes;
    case Request::kSync:  // It has only so much written at a time.
      return request.sync().figures().ByteSizeLong() +
             (std::min<size_t>(4 * request.sync().inventory().ByteSizeLong(), 256 * kKiB));
    case Request::kRegisterHost:
    case Request::kPublishRoster:
    case Request::kCordon:
    case Request::kHoldPorts:
    case Request::kHoldTemplate:
    case Request::kReportTemplate:
    case Request::kRemoveVms:
    case Request::kTombstoneVms:
    case Request::kTombstoneUnlessMoved:
    case Request::kOpenMigration:
    case Request::kProbe:
    case Request::kRecordLeave:
    case Request::kRetract:
    case Request::kRecordKept:
    case Request::kRecordEnding:
    case Request::kCloseMigration:
    case Request::kRejoin:
      return bytes;
    default:
      return 0;
  }
}

Duration time_to_earn(size_t bytes) {
  return from_seconds(static_cast<double>(bytes) / WriteBudget::kBytesPerSecond);
}

}  // namespace

Status WriteBudget::charge(const std::string& host, const Request& request, Instant now) {
  const size_t cost = cost_of(request);
  if (cost == 0) return ok();
  const MutexLock lock(mutex_);
  Instant& paid_off_at = paid_off_at_[host];
  if (paid_off_at > now + time_to_earn(kBurstBytes)) {
    return error(Code::kUnavailable, "host {} is writing more than {} a second to the registry",
                 host, format_bytes(kBytesPerSecond));
  }
  paid_off_at = std::max(paid_off_at, now) + time_to_earn(cost);
  return ok();
}

}  // namespace caravan
