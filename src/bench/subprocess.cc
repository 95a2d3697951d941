#include "bench/subprocess.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include "base/check.h"
#include "base/file.h"

namespace caravan {
namespace {

constexpr int kSignalExitBase = 128;

Result<std::string> contents_of(const Fd& file) {
  std::string bytes(::lseek(file.get(), 0, SEEK_END), '\0');
  if (::pread(file.get(), bytes.data(), bytes.size(), 0) == std::ssize(bytes)) return bytes;
  return os_error("cannot read a program's output");
}

Result<pid_t> spawn(std::vector<std::string>& command, const Fd& output, const Fd& complaints) {
  std::vector<char*> arguments(command.size() + 1);
  for (size_t i = 0; i < command.size(); ++i) arguments[i] = command[i].data();
  posix_spawn_file_actions_t actions;
  ::posix_spawn_file_actions_init(&actions);
  ::posix_spawn_file_actions_adddup2(&actions, output.get(), STDOUT_FILENO);
  ::posix_spawn_file_actions_adddup2(&actions, complaints.get(), STDERR_FILENO);
  pid_t child = 0;
  const int failure =
      ::posix_spawnp(&child, arguments[0], &actions, nullptr, arguments.data(), environ);
  ::posix_spawn_file_actions_destroy(&actions);
  if (failure == 0) return child;
  errno = failure;
  return os_error("cannot run {}", command[0]);
}

}  // namespace

int wait_for_exit(pid_t child) {
  int status = 0;
  while (::waitpid(child, &status, 0) < 0) CHECK(errno == EINTR);
  return WIFEXITED(status) ? WEXITSTATUS(status) : kSignalExitBase + WTERMSIG(status);
}

Result<std::string> output_of(std::vector<std::string> command) {
  ASSIGN_OR_RETURN(const Fd output, create_memory_file("output", 0));
  ASSIGN_OR_RETURN(const Fd complaints, create_memory_file("complaints", 0));
  ASSIGN_OR_RETURN(const pid_t child, spawn(command, output, complaints));
  const int code = wait_for_exit(child);
  if (code == 0) return contents_of(output);

  ASSIGN_OR_RETURN(std::string said, contents_of(complaints));
  absl::StripAsciiWhitespace(&said);
  return error(Code::kInternal, "`{}` ended with code {}: {}", fmt::join(command, " "), code, said);
}

}  // namespace caravan
