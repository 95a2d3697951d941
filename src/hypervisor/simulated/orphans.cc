#include "hypervisor/simulated/orphans.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <thread>

#include "base/process.h"
#include "hypervisor/simulated/agent_area.h"

namespace caravan {
namespace {

// The flag that follows the token on the process's command line. Empty if it is not this host's.
std::string role_of(pid_t pid, const std::string& token) {
  const std::filesystem::path process = fmt::format("/proc/{}", pid);
  struct stat status {};
  if (::stat(process.c_str(), &status) != 0 || status.st_uid != ::geteuid()) return "";
  std::ifstream command(process / "cmdline");
  std::string program;
  std::string flag;
  std::string value;
  std::string role;
  for (std::string* word : {&program, &flag, &value, &role}) std::getline(command, *word, '\0');
  return flag == "--agent" && value == token ? role : "";
}

Result<Fd> reopen(int pid, GuestFd descriptor) {
  return open_file(fmt::format("/proc/{}/fd/{}", pid, static_cast<int>(descriptor)),
                   O_RDWR | O_NONBLOCK);
}

Status find_arena(int pid, Orphans& orphans) {
  if (orphans.arena) return ok();
  ASSIGN_OR_RETURN(Fd frames, reopen(pid, kFramesFd));
  ASSIGN_OR_RETURN(Fd ledger, reopen(pid, kLedgerFd));
  ASSIGN_OR_RETURN(Arena arena, Arena::map(std::move(frames), std::move(ledger)));
  orphans.arena.emplace(std::move(arena));
  return ok();
}

Status add_guest(ProcessHandle process, Orphans& orphans) {
  const int pid = process.pid();
  ASSIGN_OR_RETURN(Fd region_file, reopen(pid, kRegionFd));
  ASSIGN_OR_RETURN(GuestRegion region, GuestRegion::map(std::move(region_file)));
  if (AgentArea::of(region).metadata.standing == Standing::kGone) return ok();

  ASSIGN_OR_RETURN(Fd to_guest, reopen(pid, kGuestDoorbellFd));
  ASSIGN_OR_RETURN(Fd from_guest, reopen(pid, kAgentDoorbellFd));
  RETURN_IF_ERROR(find_arena(pid, orphans));
  orphans.guests.push_back(
      {std::make_shared<GuestRegion>(std::move(region)),
       {std::move(process), Doorbell(std::move(to_guest)), Doorbell(std::move(from_guest))}});
  return ok();
}

Status add_orphan(int pid, const std::string& role, Orphans& orphans) {
  ASSIGN_OR_RETURN(ProcessHandle process, ProcessHandle::open(pid));
  if (role == "--vm") return add_guest(std::move(process), orphans);
  // A forwarder is ended by its upper half. To kill the lower would be to kill the guests.
  if (::getsid(pid) == pid) orphans.forwarders.push_back(std::move(process));
  return ok();
}

}  // namespace

Result<Orphans> find_orphans(const std::string& token) {
  Orphans orphans{.token = token};
  for (const pid_t pid : all_processes()) {
    const std::string role = role_of(pid, token);
    if (role.empty()) continue;
    const Status added = add_orphan(pid, role, orphans);
    if (added.ok()) continue;
    // One that has just exited is no loss. To miss one that lives would be to free its frames.
    std::this_thread::sleep_for(100ms);
    if (!role_of(pid, token).empty()) {
      return error(Code::kInternal, "cannot adopt the VM in process {}: {}", pid,
                   message_of(added));
    }
  }
  return orphans;
}

void Orphans::end_forwarders() {
  for (const ProcessHandle& forwarder : std::exchange(forwarders, {})) {
    forwarder.kill();
    forwarder.reap();
  }
}

Status forward_signals(const Spawner& spawner, const std::vector<Orphans::Guest>& guests) {
  if (guests.empty()) return ok();
  std::vector<int> processes;
  for (const Orphans::Guest& guest : guests) processes.push_back(guest.handles.process.fd());
  ASSIGN_OR_RETURN(ProcessHandle process,
                   spawner.spawn({"--forward-signals", std::to_string(guests.size())}, processes));
  std::thread([process = std::move(process)] { process.reap(); }).detach();
  return ok();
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
