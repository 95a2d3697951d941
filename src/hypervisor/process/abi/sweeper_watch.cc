#include "hypervisor/process/abi/sweeper_watch.h"

#include <sys/stat.h>
#include <unistd.h>

#include "base/process.h"
#include "hypervisor/process/abi/guest_region.h"
#include "hypervisor/process/abi/ledger_locks.h"

namespace caravan {

// Many guests do this at once, so the sweeper inherits a lock that keeps them from starting more.
Status start_sweeper(const std::string& badge) {
  ASSIGN_OR_RETURN(const Fd ledger,
                   open_file(fmt::format("/proc/self/fd/{}", int{kLedgerFd}), O_RDWR));
  if (!try_to_take(LedgerLock::kSweeper, ledger.get())) return ok();
  // Only its place, which keeps no agent from using it.
  struct stat frames {};
  const bool named = ::fstat(kFramesFd, &frames) == 0 && frames.st_nlink > 0;
  ASSIGN_OR_RETURN(
      const Fd store_file,
      open_file(named ? fmt::format("/proc/self/fd/{}", int{kFramesFd}) : "/dev/null", O_PATH));
  const SpawnOptions options{{SpawnOptions::kDevNull, SpawnOptions::kDevNull, STDERR_FILENO,
                              ledger.get(), store_file.get()}};
  std::error_code unknown;  // A VM must not end for want of it, as it would in `own_program`.
  std::filesystem::path program = std::filesystem::read_symlink("/proc/self/exe", unknown);
  if (unknown) return with_errno(unknown.value(), "cannot find the sweeper");
  return spawn({program.replace_filename("caravan"), "--agent", badge, "--sweep"}, options)
      .status();
}

Instant SweeperWatch::look(Instant now) {
  constexpr Duration kInterval = 2s;
  constexpr int kLooks = 3;  // By then the copies have ended, and an upgrade is over.
  if (now < due_) return due_;
  // All guests look at the same moments, so that the others see the sweeper of the first.
  due_ = now - now.time_since_epoch() % kInterval + kInterval;
  if (is_taken(LedgerLock::kSweeper, kLedgerFd)) {
    swept_ = true;
  } else if (is_taken(LedgerLock::kKeeper, kLedgerFd)) {
    absences_ = 0;
    swept_ = false;
  } else if (!swept_ && ++absences_ >= kLooks) {
    swept_ = start_sweeper(badge_).ok();
  }
  return due_;
}

}  // namespace caravan
