#include "control/placement/verdict.h"

#include <fmt/format.h>

#include "base/json/json.h"
#include "control/client/migrations.h"
#include "control/client/unsettled.h"

namespace caravan {
namespace {

using api::Migration;

// At any time, whether or not it has a new certificate by now.
bool has_been_revoked(const Client& client, const std::string& host) {
  return client.security() &&
         client.security()->revocations().generation_for({Principal::Role::kHost, host}) > 0;
}

}  // namespace

std::optional<Instant> time_limit_for(const api::MigrationOptions& options) {
  if (options.timeout_ms() == 0) return std::nullopt;
  return Clock::now() + options.timeout_ms() * 1ms + kAbortPatience;
}

Migration await_end(const Client& client, Migration last, const Patience& patience,
                    const OnStatus& on_status) {
  Instant unconfirmed_since = Clock::now();
  const Result<Migration> watched = watch_migration(client, last, [&](const Migration& status) {
    const Instant now = Clock::now();
    // Each round of `--commit each` has its own time.
    if (status.state() != Migration::UNCONFIRMED || last.state() != Migration::UNCONFIRMED ||
        status.committed_vms_size() != last.committed_vms_size())
      unconfirmed_since = now;
    last = status;
    const bool overdue =
        patience.deadline && now > *patience.deadline && status.state() != Migration::RELEASING;
    // A destination syncs the disks that have come before it confirms, and again before it says so.
    const Duration for_syncs = status.disk_bytes() > 0 ? 5s : 0s;
    return (!on_status || on_status(status)) && !overdue &&
           now - unconfirmed_since < patience.for_confirmation + for_syncs;
  });
  if (!watched.ok()) last.set_reason(last.reason() + ", and the outcome is not known");
  return last;
}

Migration cancel_and_await(const Client& client, Migration last, const OnStatus& on_status) {
  if (is_final(last)) return last;
  const Result<AgentClient> source = client.agent(last.source());
  const Result<Migration> asked =
      source.ok() ? source->cancel_migration(last.id()) : source.status();
  if (asked.ok())
    return await_end(client, *asked, {Clock::now() + kAbortPatience, kAbortPatience}, on_status);
  // The destination gives it up by itself, and then waits a little before it closes the record.
  if (has_been_revoked(client, last.source()))
    last = await_end(client, last, {Clock::now() + 2 * kAbortPatience, kAbortPatience}, on_status);
  if (!is_final(last))
    last.set_reason(fmt::format("it may not have been cancelled: {}", message_of(asked.status())));
  return last;
}

bool may_have_harmed_vms(const Status& error) {
  return absl::IsDataLoss(error) || is_unsettled(error);
}

Status check_ended_safely(const Migration& status) {
  if (!status.quarantined_vms().empty()) {
    return error(Code::kDataLoss,
                 "migration {0} has left VMs in quarantine on {1}, which must not be switched off; "
                 "see `caravan migration show {0}`: {2}",
                 status.id(), status.source(), fmt::join(status.quarantined_vms(), ", "));
  }
  if (!status.missing_vms().empty()) {
    return error(Code::kDataLoss, "VMs of migration {} are missing: {}", status.id(),
                 fmt::join(status.missing_vms(), ", "));
  }
  if (is_final(status)) return ok();
  return unsettled(
      status.source(),
      fmt::format("migration {0} is {1}{2}{3}; see `caravan migration show {0}`", status.id(),
                  enum_name(status.state()), status.reason().empty() ? "" : ": ", status.reason()));
}

}  // namespace caravan
