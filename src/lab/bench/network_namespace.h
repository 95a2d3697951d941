#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "base/file.h"
#include "base/status.h"

namespace caravan {

// As the kernel counts them: a batch of TCP packets has its headers counted once.
struct Traffic {
  uint64_t sent_bytes = 0;
  uint64_t received_bytes = 0;
};

// A network namespace with no name. It vanishes, with its devices, when this object and the last
// process inside it are gone, so there is never anything to clean up.
class NetworkNamespace {
 public:
  // PERMISSION_DENIED without the privilege.
  static Result<NetworkNamespace> create();

  // Moves the calling thread inside, and so every thread and process that it starts from now on.
  Status enter() const;
  // Calls `work` on a thread that is inside. Sockets and devices that it opens stay there.
  Status visit(const std::function<Status()>& work) const;
  // Runs a shell command inside.
  Status run(const std::string& command) const;
  // Put before a command line, this runs it inside, as the same process.
  std::vector<std::string> command_prefix() const { return {"nsenter", "--net=" + path()}; }
  // What other programs can open it by.
  std::string path() const;

  Result<Traffic> traffic_of(const std::string& device) const;

 private:
  explicit NetworkNamespace(Fd handle) : handle_(std::move(handle)) {}

  Fd handle_;
};

}  // namespace caravan
