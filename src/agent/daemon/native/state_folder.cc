#include "agent/daemon/native/state_folder.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include "agent/daemon/badge.h"
#include "hypervisor/process/orphans.h"

namespace caravan {

StateFolder::StateFolder(const AgentOptions& options, const HostClaim& claim)
    : options_(options),
      claim_(claim),
      folder_(options.state_dir, O_RDONLY | O_DIRECTORY),
      file_(options.state_dir / "agent.lock", O_WRONLY | O_CREAT) {}

Status StateFolder::take(const Search& search, bool waiting) {
  if (const Status made = make_folder(options_.state_dir); !made.ok())
    spdlog::warn("{}", message_of(made));
  return persist(search, [&] { return waiting ? lock() : check_folder(); });
}

Status StateFolder::check_alone() {
  RETURN_IF_ERROR(check_folder());
  return check_none_abandoned(claim_);
}

Status StateFolder::check_folder() {
  RETURN_IF_ERROR(lock());
  return check_no_strangers(claim_, guest_log(options_));
}

Status StateFolder::lock() {
  RETURN_IF_ERROR(folder_.hold());
  return file_.hold();
}

}  // namespace caravan
