#include "agent/orphans.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <thread>

#include "vm/vm.h"

namespace caravan {
namespace {

bool carries_token(const std::filesystem::path& process, const std::string& token) {
  struct stat status {};
  if (::stat(process.c_str(), &status) != 0 || status.st_uid != ::geteuid()) return false;
  std::ifstream command(process / "cmdline");
  std::string program;
  std::string flag;
  std::string value;
  for (std::string* word : {&program, &flag, &value}) std::getline(command, *word, '\0');
  return flag == "--agent" && value == token;
}

Result<Fd> reopen(int pid, GuestFd descriptor) {
  return open_file(fmt::format("/proc/{}/fd/{}", pid, static_cast<int>(descriptor)),
                   O_RDWR | O_NONBLOCK);
}

Status add_orphan(int pid, Orphans& orphans) {
  Fd process(static_cast<int>(::syscall(SYS_pidfd_open, pid, 0)));
  if (!process) return os_error("cannot watch process {}", pid);
  ASSIGN_OR_RETURN(Fd region_file, reopen(pid, kRegionFd));
  ASSIGN_OR_RETURN(GuestRegion region, GuestRegion::map(std::move(region_file)));
  if (Vm::notes_of(region).standing == Standing::kGone) return ok();

  ASSIGN_OR_RETURN(Fd to_guest, reopen(pid, kGuestDoorbellFd));
  ASSIGN_OR_RETURN(Fd from_guest, reopen(pid, kAgentDoorbellFd));
  if (!orphans.arena) {
    ASSIGN_OR_RETURN(Fd frames, reopen(pid, kFramesFd));
    ASSIGN_OR_RETURN(Fd ledger, reopen(pid, kLedgerFd));
    ASSIGN_OR_RETURN(Arena arena, Arena::map(std::move(frames), std::move(ledger)));
    orphans.arena.emplace(std::move(arena));
  }
  orphans.guests.push_back(
      {std::move(region),
       {pid, std::move(process), Doorbell(std::move(to_guest)), Doorbell(std::move(from_guest))}});
  return ok();
}

}  // namespace

Result<Orphans> find_orphans(const std::string& token) {
  Orphans orphans;
  for (const auto& entry : std::filesystem::directory_iterator("/proc")) {
    const int pid = std::atoi(entry.path().filename().c_str());  // NOLINT(cert-err34-c): 0 will do.
    if (pid == 0 || !carries_token(entry.path(), token)) continue;
    const Status added = add_orphan(pid, orphans);
    if (added.ok()) continue;
    // One that has just exited is no loss. To miss one that lives would be to free its frames.
    std::this_thread::sleep_for(100ms);
    if (carries_token(entry.path(), token)) {
      return error(Code::kInternal, "cannot adopt the guest in process {}: {}", pid,
                   message_of(added));
    }
  }
  return orphans;
}

Result<Fd> lock_arena(const Arena& arena) {
  // Opened anew, since guests share the description that they inherit, and would keep its lock.
  ASSIGN_OR_RETURN(Fd file,
                   open_file(fmt::format("/proc/self/fd/{}", arena.ledger_file().fd()), O_RDWR));
  if (::flock(file.get(), LOCK_EX | LOCK_NB) != 0) {
    return error(Code::kAlreadyExists, "another agent of this host is still there; end it first");
  }
  return file;
}

}  // namespace caravan
