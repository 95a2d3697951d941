#include "hypervisor/process/orphans.h"

#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <fstream>
#include <map>
#include <set>
#include <sstream>

#include "base/number.h"
#include "base/process.h"
#include "base/random.h"
#include "base/threads.h"
#include "hypervisor/process/abi/ledger_locks.h"
#include "hypervisor/process/agent_area.h"

namespace caravan {
namespace {

constexpr Duration kPatienceWithAgent = 5s;
// The kernel takes seconds to unmap a large arena, at an exec as at an exit.
constexpr Duration kPatienceWithGuests = 30s;

using FileId = std::pair<dev_t, ino_t>;

std::string path_of(pid_t pid, GuestFd descriptor) {
  return fmt::format("/proc/{}/fd/{}", pid, static_cast<int>(descriptor));
}

Result<struct stat> status_of(pid_t pid, GuestFd descriptor) {
  struct stat status {};
  if (::stat(path_of(pid, descriptor).c_str(), &status) == 0) return status;
  return os_error("cannot look at {}", path_of(pid, descriptor));
}

bool holds_a_file(pid_t pid, GuestFd descriptor) {
  const Result<struct stat> status = status_of(pid, descriptor);
  return status.ok() && S_ISREG(status->st_mode);
}

Result<Fd> reopen(pid_t pid, GuestFd descriptor) {
  return open_file(path_of(pid, descriptor), O_RDWR | O_NONBLOCK);
}

// The start of one of a process's files. Empty if it has gone, or is hidden from this user.
Result<std::string> read_about(pid_t pid, std::string_view name) {
  const std::string path = fmt::format("/proc/{}/{}", pid, name);
  const Fd file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  std::array<char, 8192> text;
  const ssize_t bytes = file ? ::read(file.get(), text.data(), text.size()) : -1;
  if (bytes >= 0) return std::string(text.data(), bytes);
  if (errno == ENOENT || errno == ESRCH || errno == EACCES || errno == EPERM) return "";
  return os_error("cannot read {}", path);
}

bool has_a_ledger(pid_t pid) {
  std::error_code none;
  const std::string name = std::filesystem::read_symlink(path_of(pid, kLedgerFd), none);
  return name.starts_with("/memfd:caravan-ledger");
}

// Empty for another program's process. A command line is read from the process's memory, so that
// waits for as long as the process is stuck with its memory locked. Its name and its descriptors
// are the kernel's. A guest has a ledger even if a wrapper has run it under another name.
Result<std::vector<std::string>> command_of(pid_t pid) {
  ASSIGN_OR_RETURN(const std::string program, read_about(pid, "comm"));
  if (!absl::StrContains(program, "caravan") && !has_a_ledger(pid))
    return std::vector<std::string>();
  ASSIGN_OR_RETURN(const std::string command, read_about(pid, "cmdline"));
  return std::vector<std::string>(absl::StrSplit(command, '\0'));
}

// The flag that follows the badge on the process's command line. Empty if it is not this host's.
Result<std::string> role_of(pid_t pid, const std::string& badge) {
  ASSIGN_OR_RETURN(const std::vector<std::string> words, command_of(pid));
  return words.size() > 3 && words[1] == "--agent" && words[2] == badge ? words[3] : "";
}

// Empty for a program that runs with the rights of another user than the one who started it.
Result<std::optional<uid_t>> user_of(pid_t pid) {
  constexpr std::string_view kLabel = "\nUid:";
  ASSIGN_OR_RETURN(const std::string status, read_about(pid, "status"));
  const size_t at = status.find(kLabel);
  uid_t real = 0;
  uid_t effective = 0;
  if (at == std::string::npos ||
      !(std::istringstream(status.substr(at + kLabel.size())) >> real >> effective)) {
    return error(Code::kInternal, "cannot tell whose process {} is", pid);
  }
  return real == effective ? std::optional(real) : std::nullopt;
}

// A guest's child is a sweeper, but looks like the guest until it has loaded its own program.
Result<bool> is_child_of_guest(pid_t pid, const std::string& badge) {
  constexpr std::string_view kLabel = "\nPPid:";
  ASSIGN_OR_RETURN(const std::string status, read_about(pid, "status"));
  const size_t at = status.find(kLabel);
  pid_t parent = 0;
  if (at != std::string::npos) std::istringstream(status.substr(at + kLabel.size())) >> parent;
  ASSIGN_OR_RETURN(const std::string role, role_of(parent, badge));
  return role == "--vm";
}

bool in_our_network(pid_t pid) {
  std::error_code none;
  return std::filesystem::read_symlink(fmt::format("/proc/{}/ns/net", pid), none) ==
         std::filesystem::read_symlink("/proc/self/ns/net", none);
}

const Metadata& metadata_of(const Orphans::Guest& guest) {
  return AgentArea::of(*guest.region).metadata;
}

// One look through /proc. FAILED_PRECONDITION means that another look would be no better.
class Scan {
 public:
  Scan(const HostClaim& claim, const Search& search) : claim_(claim), search_(search) {}

  Status run() {
    ASSIGN_OR_RETURN(const std::vector<pid_t> processes, all_processes());
    for (const pid_t pid : processes) {
      if (pid != ::getpid()) RETURN_IF_ERROR(look_at(pid));
    }
    RETURN_IF_ERROR(sort_out());
    return check_complete();
  }

  std::optional<Arena> arena;
  std::vector<Orphans::Guest> guests;
  std::vector<ProcessHandle> forwarders;
  std::vector<ProcessHandle> sentinels;
  std::vector<ProcessHandle> leavers;

 private:
  struct Found {
    Orphans::Guest guest;
    FileId ledger;
  };

  Status look_at(pid_t pid) {
    ASSIGN_OR_RETURN(const std::string role, role_of(pid, claim_.badge()));
    if (role.empty()) return ok();
    const Status added = add(pid, role);
    if (added.ok()) return ok();
    // One that has just exited is no loss.
    ASSIGN_OR_RETURN(const std::string still, role_of(pid, claim_.badge()));
    if (still.empty()) return ok();
    return error(absl::IsInternal(added) ? Code::kInternal : Code::kFailedPrecondition,
                 "cannot adopt the VM in process {}: {}", pid, message_of(added));
  }

  Status add(pid_t pid, const std::string& role) {
    ASSIGN_OR_RETURN(ProcessHandle process, ProcessHandle::open(pid));
    ASSIGN_OR_RETURN(const std::optional<uid_t> user, user_of(pid));
    if (role == "--sentinel") {
      if (user == ::geteuid()) sentinels.push_back(std::move(process));
      return ok();
    }
    if (role != "--vm") {
      // A forwarder is ended by its upper half. To kill the lower could be to kill the guests.
      if (user == ::geteuid() && ::getsid(pid) == pid) forwarders.push_back(std::move(process));
      return ok();
    }
    ASSIGN_OR_RETURN(const bool is_sweeper, is_child_of_guest(pid, claim_.badge()));
    if (is_sweeper) return ok();
    if (user == ::geteuid()) return add_guest(std::move(process));
    if (!user || (*user != 0 && user != search_.other_user)) return ok();
    return error(Code::kFailedPrecondition, "it is of user {}, so start the agent as that user",
                 *user);
  }

  Status add_guest(ProcessHandle process) {
    const pid_t pid = process.pid();
    // A set-user-ID program can make itself ours altogether, but not the files that it was given.
    ASSIGN_OR_RETURN(const struct stat region_status, status_of(pid, kRegionFd));
    if (region_status.st_uid != ::geteuid()) return ok();
    ASSIGN_OR_RETURN(Fd region_file, reopen(pid, kRegionFd));
    ASSIGN_OR_RETURN(GuestRegion region, GuestRegion::map(std::move(region_file)));
    if (AgentArea::of(region).metadata.standing != Standing::kGone) {
      ASSIGN_OR_RETURN(const struct stat file, status_of(pid, kLedgerFd));
      if (file.st_uid != ::geteuid()) return ok();
      ASSIGN_OR_RETURN(Fd to_guest, reopen(pid, kGuestDoorbellFd));
      ASSIGN_OR_RETURN(Fd from_guest, reopen(pid, kAgentDoorbellFd));
      RETURN_IF_ERROR(known_.add(pid).status());
      found_.push_back(
          {{std::make_shared<GuestRegion>(std::move(region)),
            {std::move(process), Doorbell(std::move(to_guest)), Doorbell(std::move(from_guest))}},
           {file.st_dev, file.st_ino}});
      return ok();
    }
    RETURN_IF_ERROR(known_.add(pid).status());
    if (!region.control().gate.stopped()) {
      process.kill();  // It could yet write to frames that are about to be reused.
    } else if (holds_a_file(pid, kFramesFd)) {
      leavers.push_back(std::move(process));
    }
    return ok();
  }

  // An agent serves one arena, and one copy of each name.
  Status sort_out() {
    if (found_.empty()) return ok();
    const FileId ledger = found_.front().ledger;
    const pid_t first = found_.front().guest.handles.process.pid();
    std::map<std::string, pid_t> names;
    for (auto& [guest, its_ledger] : found_) {
      const pid_t pid = guest.handles.process.pid();
      const std::string name = metadata_of(guest).name.str();
      if (its_ledger == ledger && names.emplace(name, pid).second) {
        guests.push_back(std::move(guest));
      } else {
        return error(
            Code::kFailedPrecondition,
            "the VMs in processes {} and {} have {}, so no agent can serve both; save what "
            "you need from one of them, and kill it",
            its_ledger == ledger ? names[name] : first, pid,
            its_ledger == ledger ? "the same name" : "different arenas");
      }
    }
    ASSIGN_OR_RETURN(Fd frames_file, reopen(first, kFramesFd));
    ASSIGN_OR_RETURN(Fd ledger_file, reopen(first, kLedgerFd));
    ASSIGN_OR_RETURN(Arena mapped, Arena::map(std::move(frames_file), std::move(ledger_file)));
    arena.emplace(std::move(mapped));
    return ok();
  }

  Status check_complete() const {
    ASSIGN_OR_RETURN(const std::set<HostClaim::Place> places, known_.places());
    ASSIGN_OR_RETURN(const bool more, claim_.shared_beyond(places));
    if (!more) return ok();
    return error(
        Code::kInternal,
        "a process holds this host's memory, and cannot be recognised as a VM: it is still "
        "starting or ending, or is of another user or another namespace of processes");
  }

  const HostClaim& claim_;
  const Search& search_;
  std::vector<Found> found_;
  HostClaim::Known known_;
};

void kill_sweepers(const std::string& badge) {
  for (const pid_t pid : all_processes().value_or(std::vector<pid_t>())) {
    const auto is_one = [&] {
      return pid != ::getpid() && role_of(pid, badge).value_or("") == "--sweep" &&
             user_of(pid).value_or(std::nullopt) == ::geteuid();
    };
    if (!is_one()) continue;
    // Asked again, since the number may have gone to another process before the handle was had.
    if (const auto process = ProcessHandle::open(pid); process.ok() && is_one()) process->kill();
  }
}

Result<Orphans> look_once(const std::string& badge, const Search& search) {
  Result<HostClaim> taken = HostClaim::take(badge, search.state_folder, search.marks);
  if (!taken.ok()) kill_sweepers(badge);
  if (!taken.ok() && an_agent_may_be_ending())
    return Status(Code::kInternal, taken.status().message());
  ASSIGN_OR_RETURN(HostClaim claim, std::move(taken));
  Scan scan(claim, search);
  RETURN_IF_ERROR(scan.run());
  Fd arena_lock;
  if (scan.arena) {
    ASSIGN_OR_RETURN(arena_lock, lock_arena(*scan.arena));
  }
  return Orphans{std::move(claim),       std::move(scan.arena),      std::move(arena_lock),
                 std::move(scan.guests), std::move(scan.forwarders), std::move(scan.sentinels),
                 std::move(scan.leavers)};
}

// The guests of this user, in this network, of any cluster's host of this name, with their badges.
Result<std::map<pid_t, std::string>> namesakes_of(const std::string& host) {
  std::map<pid_t, std::string> badges;
  ASSIGN_OR_RETURN(const std::vector<pid_t> processes, all_processes());
  for (const pid_t pid : processes) {
    ASSIGN_OR_RETURN(const std::vector<std::string> words, command_of(pid));
    if (words.size() < 4 || words[1] != "--agent" || words[3] != "--vm" ||
        words[2].substr(0, words[2].rfind('-')) != host)
      continue;
    const Result<struct stat> region = status_of(pid, kRegionFd);
    if (region.ok() && region->st_uid == ::geteuid() && in_our_network(pid)) badges[pid] = words[2];
  }
  return badges;
}

std::string as_the_kernel_names(const std::filesystem::path& path) {
  std::error_code none;
  return std::filesystem::weakly_canonical(std::filesystem::absolute(path, none), none);
}

// The process of a VM that has left may stay a while.
bool has_left(pid_t pid) {
  Result<Fd> file = reopen(pid, kRegionFd);
  if (!file.ok()) return false;
  Result<GuestRegion> region = GuestRegion::map(*std::move(file));
  return region.ok() && AgentArea::of(*region).metadata.standing == Standing::kGone;
}

bool prints_to(pid_t pid, const std::string& path) {
  std::error_code none;
  const std::string output = std::filesystem::read_symlink(fmt::format("/proc/{}/fd/2", pid), none);
  return !output.empty() && (output == path || output == path + " (deleted)");
}

// A copy of a state folder has neither its guests' locks nor their log, but it has their badge.
bool remembers(const std::filesystem::path& folder, const std::string& badge) {
  std::string remembered;
  std::ifstream(folder / (badge.substr(0, badge.rfind('-')) + ".token")) >> remembered;
  return remembered == badge;
}

Result<std::string> recover_badge_once(const HostTraits& host, const Search& search) {
  ASSIGN_OR_RETURN(const std::set<HostClaim::Tag> tags, HostClaim::tags_under(search.marks));
  ASSIGN_OR_RETURN(const auto namesakes, namesakes_of(host.name));
  const std::string log = as_the_kernel_names(host.log);
  for (const auto& [pid, badge] : namesakes) {
    if (prints_to(pid, log)) return badge;
  }
  for (const auto& [pid, badge] : namesakes) {
    if (tags == std::set{HostClaim::tag_of(badge)}) return badge;
  }
  if (!tags.empty()) {
    return error(Code::kInternal, "a process holds this host's memory, and its badge is lost: {}",
                 tags.size() > 1 ? "the host's VMs have several, so no agent can serve them all"
                                 : "it is still starting or ending, or is of another user or "
                                   "another namespace of processes");
  }
  return host.derived_badge;
}

}  // namespace

bool an_agent_may_be_ending() {
  return std::ranges::any_of(all_processes().value_or(std::vector<pid_t>()), [](pid_t pid) {
    if (read_about(pid, "comm").value_or("") != "caravan\n") return false;
    const std::string status = read_about(pid, "status").value_or("");
    const bool over =
        absl::StrContains(status, "\nState:\tZ") && absl::StrContains(status, "\nThreads:\t1\n");
    return !over && is_dying(pid);
  });
}

Status persist(const Search& search, const std::function<Status()>& attempt) {
  const Instant began = Clock::now();
  for (bool told = false;;) {
    Status status = attempt();
    if (status.ok() || absl::IsFailedPrecondition(status)) return status;
    const Duration waited = Clock::now() - began;
    if (waited > (absl::IsAlreadyExists(status) ? kPatienceWithAgent : kPatienceWithGuests))
      return status;
    if (waited > 1s && !std::exchange(told, true)) spdlog::warn("waiting: {}", message_of(status));
    // By chance, since two agents that ask for the claim at once are both refused.
    if (!search.pause(20ms + std::chrono::milliseconds(fresh_seed() % 50))) return status;
  }
}

namespace {

struct Stranger {
  std::string host;
  std::string vm;
};

// A guest of another host that has not left, and has one of the `places` or else `belongs`. Each
// place whose processes are all found is taken out.
Result<std::optional<Stranger>> find_stranger(
    const HostClaim& claim, std::set<HostClaim::Place>& places,
    const std::function<bool(pid_t, const std::string& badge)>& belongs) {
  HostClaim::Known known;
  ASSIGN_OR_RETURN(const std::vector<pid_t> processes, all_processes());
  for (const pid_t pid : processes) {
    ASSIGN_OR_RETURN(const std::vector<std::string> words, command_of(pid));
    if (words.size() < 5 || words[1] != "--agent" || words[2] == claim.badge() ||
        words[3] != "--vm")
      continue;
    if (!status_of(pid, kRegionFd).ok()) continue;
    const Result<HostClaim::Place> place = known.add(pid);
    const bool counts = (place.ok() && places.contains(*place)) || belongs(pid, words[2]);
    if (counts && !has_left(pid) && status_of(pid, kRegionFd).ok())
      return Stranger{words[2].substr(0, words[2].rfind('-')), words[4]};
  }
  known.keep_only(places);  // The kernel is asked about each process of those that are kept.
  ASSIGN_OR_RETURN(const std::set<HostClaim::Place> found, known.places());
  for (const HostClaim::Place place : found) places.erase(place);
  return std::nullopt;
}

}  // namespace

Status check_none_abandoned(const HostClaim& claim) {
  ASSIGN_OR_RETURN(std::set<HostClaim::Place> places, claim.places_of_abandoned());
  if (places.empty()) return ok();
  const auto no_other = [](pid_t, const std::string&) { return false; };
  ASSIGN_OR_RETURN(const std::optional<Stranger> found, find_stranger(claim, places, no_other));
  if (found) {
    return error(Code::kFailedPrecondition,
                 "this is also the machine of host '{0}', whose VM {1} is still here; start its "
                 "agent under the name {0}, and drain it before you rename it",
                 found->host, found->vm);
  }
  if (places.empty()) return ok();
  return error(Code::kInternal,
               "a host without an agent has left a VM on this machine: it is still ending, or is "
               "of another user or another namespace of processes");
}

Status check_no_strangers(const HostClaim& claim, const std::filesystem::path& log) {
  std::set<HostClaim::Place> places = claim.places_of_strangers();
  const std::string output = as_the_kernel_names(log);
  const std::string folder = log.parent_path();
  const auto uses_folder = [&](pid_t pid, const std::string& badge) {
    return (prints_to(pid, output) || remembers(folder, badge)) && in_our_network(pid);
  };
  ASSIGN_OR_RETURN(const std::optional<Stranger> found, find_stranger(claim, places, uses_folder));
  if (found) {
    return error(Code::kFailedPrecondition,
                 "the state folder {0} belongs to host '{1}', whose VM {2} is still on this "
                 "machine; start its agent under the name {1}, and drain it before you rename it",
                 folder, found->host, found->vm);
  }
  if (places.empty()) return ok();
  return error(Code::kInternal,
               "a VM of another host has the state folder {}: it is still ending, or is of another "
               "user or another namespace of processes",
               folder);
}

Result<Orphans> find_orphans(const std::string& badge, const Search& search) {
  std::optional<Orphans> orphans;
  RETURN_IF_ERROR(persist(search, [&]() -> Status {
    ASSIGN_OR_RETURN(Orphans found, look_once(badge, search));
    orphans.emplace(std::move(found));
    return ok();
  }));
  CHECK(orphans.has_value());
  return *std::move(orphans);
}

Result<std::string> recover_badge(const HostTraits& host, const Search& search) {
  Result<std::string> badge;
  RETURN_IF_ERROR(
      persist(search, [&] { return (badge = recover_badge_once(host, search)).status(); }));
  return badge;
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
  start_thread([held = std::make_shared<ProcessHandle>(std::move(process))] { held->reap(); });
  return ok();
}

Result<Fd> lock_arena(const Arena& arena) {
  // Opened anew, since guests share the description that they inherit, and would keep its lock.
  ASSIGN_OR_RETURN(Fd file,
                   open_file(fmt::format("/proc/self/fd/{}", arena.ledger_file().fd()), O_RDWR));
  if (!try_to_take(LedgerLock::kKeeper, file.get())) return another_agent();
  return file;
}

}  // namespace caravan
