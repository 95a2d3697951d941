#include "cli/migration_fit.h"

#include <algorithm>

#include "control/client/hosts.h"
#include "plan/growth.h"

namespace caravan {

void note_tight_fit(const Client& client, const api::Host& destination,
                    const api::Migration& status, Report& report) {
  const bool dry_run = status.state() == api::Migration::FITS;
  const bool admitted = status.state() == api::Migration::COMMITTED ||
                        (status.state() == api::Migration::COPYING && report.exit == Exit::kDone);
  if (status.vms().empty() || !(dry_run || admitted)) return;
  // Once a group is admitted, the host's own figures count it.
  const api::Host now = ask_agent(client, destination);
  const uint64_t need =
      status.footprint_bytes() - std::min(status.footprint_bytes(), status.linked_bytes());
  const Headroom left =
      dry_run ? headroom_of(now, need, status.unshared_bytes()) : headroom_of(now);
  if (!left.is_tight()) return;
  (*report.json)["tight_fits"].push_back(now.name());
  warn(fmt::format("it is a tight fit: {} {} {}, and they wait for memory once it is full",
                   now.name(), dry_run ? "would have" : "has", format_headroom(left)));
}

}  // namespace caravan
