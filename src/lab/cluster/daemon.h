#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/status.h"

namespace caravan {

// A program in the background, with everything that it starts. It leads a session and process group
// of its own, and works in a directory of its own, which holds the files `log` and `pid`.
//
// A pid from a file may be a stranger's by now. So a process counts as the daemon's only if it is
// in that group and also works in that directory.
class Daemon {
 public:
  // Makes `directory`. The program is looked up in $PATH.
  static Result<Daemon> spawn(const std::vector<std::string>& command,
                              const std::filesystem::path& directory);
  // Takes over a daemon that was detached, if any of its processes is left.
  static std::optional<Daemon> adopt(const std::filesystem::path& directory);

  Daemon(Daemon&& other) noexcept
      : pid_(std::exchange(other.pid_, 0)), directory_(std::move(other.directory_)) {}
  Daemon& operator=(Daemon&&) = delete;
  // Kills the whole group, and waits until it is gone.
  ~Daemon();

  // Lets it outlive this object and this process.
  void detach() { pid_ = 0; }

  pid_t pid() const { return pid_; }
  // Whether the program itself still runs, whatever became of its children.
  bool running() const { return owns(pid_); }
  // The last lines that it printed.
  std::string log_tail() const;

 private:
  Daemon(pid_t pid, std::filesystem::path directory)
      : pid_(pid), directory_(std::move(directory)) {}

  bool owns(pid_t process) const;
  bool any_process_left() const;

  pid_t pid_;
  std::filesystem::path directory_;
};

}  // namespace caravan
