#include "lab/bench/outcome_check.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "base/json/json.h"
#include "base/units.h"

namespace caravan {
namespace {

using api::Migration;

template <typename... Args>
Status require(bool holds, fmt::format_string<Args...> otherwise, Args&&... args) {
  return holds ? ok() : error(Code::kDataLoss, otherwise, std::forward<Args>(args)...);
}

bool names_growth(std::string_view reason) {
  return reason.find("grow") != reason.npos || reason.find("grew") != reason.npos;
}

bool ended_as_expected(const BenchOptions& options, const BenchResult& result) {
  const Migration& status = result.migration;
  const bool refused = status.state() == Migration::REFUSED;
  // Scenarios expect sharing. That they may not fit without it is what the comparison is to show.
  const api::Host& destination = result.hosts[Testbed::kDestination].before;
  const uint64_t needed = destination.frames_used() * kPageBytes + result.footprint.unshared_bytes;
  if (options.migration.no_sharing() && refused && needed > destination.memory_cap_bytes()) {
    return true;
  }
  switch (options.scenario.expect) {
    case Scenario::Expect::kCommit:
      return result.committed();
    case Scenario::Expect::kRefuse:
      return refused;
    case Scenario::Expect::kEither:
      return result.committed() || names_growth(absl::AsciiStrToLower(status.reason()));
  }
  return false;
}

// The link may carry TLS handshakes, and an offer that describes each guest, and each frame in a
// byte.
Status check_nothing_was_sent(const BenchResult& result) {
  constexpr uint64_t kHandshakeBytes = 128 * kKiB;
  constexpr uint64_t kBytesAGuest = 2 * kKiB;
  const uint64_t frames =
      result.migration.shared_frames_sent() + result.migration.private_pages_sent();
  const uint64_t offer_bytes = kHandshakeBytes + kBytesAGuest * result.migration.vms_size() +
                               result.footprint.bytes / kPageBytes;
  return require(frames == 0 && result.traffic.sent_bytes <= offer_bytes,
                 "the drain was refused, yet it counts {} frames as sent and the link carried {}",
                 frames, format_bytes(result.traffic.sent_bytes));
}

// The migration measured later than we did, and every write in between may have been a split.
Status check_footprint(const Scenario& scenario, const BenchResult& result) {
  constexpr Duration kBacklog = 100ms;  // Of steps that were due earlier.
  double splits = 0;
  for (const GuestSet& set : scenario.sets) {
    if (!set.moves()) continue;
    const double writes_per_s =
        set.workload.writes_per_s * std::max(set.workload.burst.factor, 1.0);
    splits += set.count * (1 + writes_per_s * to_seconds(result.footprint_lag + kBacklog));
  }
  const uint64_t least = result.footprint.bytes;
  const uint64_t most = least + static_cast<uint64_t>(splits) * kPageBytes;
  const uint64_t claimed = result.migration.footprint_bytes();
  return require(least <= claimed && claimed <= most,
                 "the migration gives a footprint of {} bytes, but the page maps give {} to {}",
                 claimed, least, most);
}

Status check_cap(const HostFigures& host) {
  const uint64_t cap = host.after.memory_cap_bytes();
  const uint64_t file_overhead = kMiB + cap / 100;  // A file system counts its own records too.
  return require(host.after.frames_peak() * kPageBytes <= cap &&
                     host.usage.peak_store_bytes <= cap + file_overhead,
                 "the {} passed its cap of {}: it counted up to {}, and its arena took up to {}",
                 host.after.name(), format_bytes(cap), format_frames(host.after.frames_peak()),
                 format_bytes(host.usage.peak_store_bytes));
}

}  // namespace

void check_outcome(const BenchOptions& options, BenchResult& result) {
  const Migration& status = result.migration;
  result.note(require(ended_as_expected(options, result),
                      "the drain was {}, which the scenario does not expect{}{}",
                      enum_name(status.state()), status.reason().empty() ? "" : ": ",
                      status.reason()));
  if (status.state() == Migration::REFUSED) result.note(check_nothing_was_sent(result));
  if (!options.migration.no_sharing()) result.note(check_footprint(options.scenario, result));
  result.note(require(status.shared_frames_resent() == 0, "{} shared frames were sent again",
                      status.shared_frames_resent()));
  const uint64_t pages = result.footprint.unshared_bytes / kPageBytes;
  result.note(require(!result.committed() || status.pages_verified() == pages,
                      "the audit covered {} of {} pages", status.pages_verified(), pages));
  for (const HostFigures& host : result.hosts) result.note(check_cap(host));
}

}  // namespace caravan
