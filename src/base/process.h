#pragma once

// This process, and the programs that it starts. All of it is thread-safe.

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <vector>

#include "base/file.h"
#include "base/status.h"

namespace caravan {

// The file that this process runs.
std::filesystem::path own_program();
// caravan-guest, which is installed beside it.
std::filesystem::path guest_program();

// Raises the limit on open descriptors as far as this user may.
void allow_all_descriptors();

struct SpawnOptions {
  static constexpr int kDevNull = -1;

  // Those of ours that become its 0, 1, 2 and so on. It inherits no others: a child that kept one
  // of our pipes open would keep whoever reads that waiting.
  std::vector<int> descriptors;
  std::filesystem::path directory;  // Empty is ours.
  // It leads a session and a process group of its own, and heeds the signals that we ignore.
  bool apart = false;
};

// Starts a program, by its path or from $PATH, with no signal blocked. The caller must reap it.
Result<pid_t> spawn(std::vector<std::string> command, const SpawnOptions& options);

// Reaps a child. Gives its exit code, or 128 and the signal that ended it, as a shell does.
int wait_for_exit(pid_t child);

// Runs a program to its end, and gives its standard output. A failure quotes its standard error.
Result<std::string> output_of(const std::vector<std::string>& command);

// A pidfd, which becomes readable when the process ends.
Result<Fd> watch_process(pid_t process);

// Whether the process has begun to exit, or has been sent a signal that will end it. That shows as
// soon as `kill` has returned. False if /proc does not say.
bool is_dying(pid_t process);

// The processes that /proc shows just now.
Result<std::vector<pid_t>> all_processes();

}  // namespace caravan
