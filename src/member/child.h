#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <vector>

#include "base/file.h"
#include "base/status.h"

namespace caravan::member {

// etcd or etcdctl, which the kernel kills when the thread that started it ends. It writes to our
// standard error unless it is `quiet`, and takes no settings from the environment.
class Child {
 public:
  // It runs in `directory`, and inherits no descriptor but `kept`.
  static Result<Child> start(std::vector<std::string> command,
                             const std::filesystem::path& directory, int kept, bool quiet = false);
  Child(Child&&) = default;
  ~Child();  // It asks the program to end, and soon insists.

  int ended() const { return ended_.get(); }  // It is readable by then.
  void kill() const;                          // Before `wait`.
  int wait();                                 // As `wait_for_exit`.

 private:
  Child(pid_t pid, Fd ended) : pid_(pid), ended_(std::move(ended)) {}

  pid_t pid_;
  Fd ended_;  // Empty once it has been reaped.
};

}  // namespace caravan::member
