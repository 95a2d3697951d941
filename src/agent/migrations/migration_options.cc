#include "agent/migrations/migration_options.h"

#include "agent/host/host.h"

namespace caravan {

Status check_options(const api::MigrationOptions& options) {
  constexpr Duration kYear = 365 * 24h;
  if (!api::MigrationOptions::Mode_IsValid(options.mode())) return invalid("unknown mode");
  RETURN_IF_ERROR(check_bandwidth(options.bandwidth_bits_per_s()));
  if (options.max_stall_us() > uint64_t{1h / 1us} ||
      std::max(options.timeout_ms(), options.resume_within_ms()) > uint64_t{kYear / 1ms}) {
    return invalid("the stall can be at most an hour, and the other times at most a year");
  }
  return ok();
}

}  // namespace caravan
