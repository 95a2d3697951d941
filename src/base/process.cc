#include "base/process.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <spawn.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <optional>

#include <algorithm>
#include "base/insist.h"
#include "base/number.h"

namespace caravan {
namespace {

namespace fs = std::filesystem;

constexpr int kSignalExitBase = 128;

// Returns copies that must stay open until the child has started. They are numbered out of the way,
// so that assigning one number cannot overwrite what a later one is to get. Empty, with errno set,
// if there are no descriptors left.
std::optional<std::vector<Fd>> assign_descriptors(posix_spawn_file_actions_t& actions,
                                                  const std::vector<int>& descriptors) {
  const int end = static_cast<int>(descriptors.size());
  std::vector<Fd> copies;
  for (int number = 0; number < end; ++number) {
    if (descriptors[number] == SpawnOptions::kDevNull) {
      ::posix_spawn_file_actions_addopen(&actions, number, "/dev/null", O_RDWR, 0);
      continue;
    }
    int ours = descriptors[number];
    if (ours < end) ours = copies.emplace_back(::fcntl(ours, F_DUPFD_CLOEXEC, end)).get();
    if (ours < 0) return std::nullopt;
    ::posix_spawn_file_actions_adddup2(&actions, ours, number);
  }
  ::posix_spawn_file_actions_addclosefrom_np(&actions, end);
  return copies;
}

void set_signals(posix_spawnattr_t& attributes, bool apart) {
  sigset_t signals;
  ::sigemptyset(&signals);
  ::posix_spawnattr_setsigmask(&attributes, &signals);
  ::sigfillset(&signals);
  ::posix_spawnattr_setsigdefault(&attributes, &signals);
  ::posix_spawnattr_setflags(
      &attributes,
      POSIX_SPAWN_SETSIGMASK | (apart ? POSIX_SPAWN_SETSID | POSIX_SPAWN_SETSIGDEF : 0));
}

Result<std::string> contents_of(const Fd& file) {
  const off_t size = ::lseek(file.get(), 0, SEEK_END);
  std::string bytes(std::max<off_t>(size, 0), '\0');
  if (::pread(file.get(), bytes.data(), bytes.size(), 0) == size) return bytes;
  return os_error("cannot read a program's output");
}

}  // namespace

fs::path own_program() {
  fs::path program;
  insist("read /proc/self/exe", [&] {
    std::error_code failure;
    program = fs::read_symlink("/proc/self/exe", failure);
    return !failure;
  });
  return program;
}

fs::path guest_program() { return own_program().replace_filename("caravan-guest"); }

void allow_all_descriptors() {
  rlimit limit{};
  if (::getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &limit);
}

Result<pid_t> spawn(std::vector<std::string> command, const SpawnOptions& options) {
  posix_spawn_file_actions_t actions;
  posix_spawnattr_t attributes;
  ::posix_spawn_file_actions_init(&actions);
  ::posix_spawnattr_init(&attributes);
  const absl::Cleanup destroy = [&] {
    ::posix_spawn_file_actions_destroy(&actions);
    ::posix_spawnattr_destroy(&attributes);
  };

  const auto copies = assign_descriptors(actions, options.descriptors);
  if (!copies) return os_error("cannot start {}", command[0]);
  if (!options.directory.empty()) {
    ::posix_spawn_file_actions_addchdir_np(&actions, options.directory.c_str());
  }
  set_signals(attributes, options.apart);

  std::vector<char*> arguments;
  for (std::string& word : command) arguments.push_back(word.data());
  arguments.push_back(nullptr);
  pid_t child = 0;
  errno = ::posix_spawnp(&child, arguments[0], &actions, &attributes, arguments.data(), environ);
  if (errno != 0) return os_error("cannot start {}", command[0]);
  return child;
}

int wait_for_exit(pid_t child) {
  int status = 0;
  insist("wait for a process",
         [&] { return TEMP_FAILURE_RETRY(::waitpid(child, &status, 0)) >= 0; });
  return WIFEXITED(status) ? WEXITSTATUS(status) : kSignalExitBase + WTERMSIG(status);
}

Result<std::string> output_of(const std::vector<std::string>& command) {
  ASSIGN_OR_RETURN(const Fd output, create_memory_file("output", 0));
  ASSIGN_OR_RETURN(const Fd complaints, create_memory_file("complaints", 0));
  const SpawnOptions options{{SpawnOptions::kDevNull, output.get(), complaints.get()}};
  ASSIGN_OR_RETURN(const pid_t child, spawn(command, options));
  const int code = wait_for_exit(child);
  if (code == 0) return contents_of(output);

  ASSIGN_OR_RETURN(std::string said, contents_of(complaints));
  absl::StripAsciiWhitespace(&said);
  return error(Code::kInternal, "`{}` ended with code {}: {}", fmt::join(command, " "), code, said);
}

Result<Fd> watch_process(pid_t process) {
  Fd pidfd(static_cast<int>(::syscall(SYS_pidfd_open, process, 0)));
  if (!pidfd) return os_error("cannot watch process {}", process);
  return pidfd;
}

bool is_dying(pid_t process) {
  std::string line;
  std::getline(std::ifstream(fmt::format("/proc/{}/stat", process)), line);
  const std::vector<std::string> after_name = absl::StrSplit(line.substr(line.rfind(')') + 1), ' ');
  const auto field = [&](size_t number) -> uint64_t {  // As proc(5) numbers them.
    if (number - 2 >= after_name.size()) return 0;
    return parse_number<uint64_t>(after_name[number - 2]).value_or(0);
  };
  // The kernel turns any fatal signal into a pending SIGKILL. When the process takes that, it is
  // marked as signalled and then as exiting. Between the two, only its exit code shows.
  constexpr size_t kFlags = 9;
  constexpr size_t kPendingSignals = 31;
  constexpr size_t kExitCode = 52;
  constexpr uint64_t kSignalledOrExiting = 0x400 | 0x4;
  const bool debugged =
      line.find(") t ") != std::string::npos;  // Its exit code is then any signal.
  const bool ending = !debugged && (field(kExitCode) == SIGKILL || field(kExitCode) == SIGTERM);
  return (field(kPendingSignals) & 1U << (SIGKILL - 1)) != 0 || ending ||
         (field(kFlags) & kSignalledOrExiting) != 0;
}

Result<std::vector<pid_t>> all_processes() {
  ASSIGN_OR_RETURN(const std::vector<fs::path> entries, list_folder("/proc"));
  std::vector<pid_t> processes;
  for (const fs::path& entry : entries) {
    if (const auto process = parse_number<pid_t>(entry.filename().native())) {
      processes.push_back(*process);
    }
  }
  std::ranges::sort(processes);
  return processes;
}

}  // namespace caravan
