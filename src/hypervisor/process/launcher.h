#pragma once

#include <sys/types.h>

#include <string>
#include <vector>

#include "base/file.h"
#include "base/status.h"

namespace caravan {

// Starts processes at a cost that does not grow with the number of guests.
//
// A new process gets a copy of every descriptor of the thread that starts it, and closes them
// again. An agent has four for each guest. So a few threads, each with a table of descriptors of
// its own that is all but empty, start the processes, and are sent what those must inherit.
// Thread-safe.
class Launcher {
 public:
  // The threads end with it.
  static Result<Launcher> start();

  // As `spawn` of base/process.h. The process is a child of ours.
  Result<pid_t> spawn(std::vector<std::string> command, std::vector<int> descriptors) const;

 private:
  explicit Launcher(Fd socket) : socket_(std::move(socket)) {}

  Fd socket_;
};

}  // namespace caravan
