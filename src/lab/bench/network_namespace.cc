#include "lab/bench/network_namespace.h"

#include <fcntl.h>
#include <sched.h>
#include <unistd.h>

#include <array>
#include <fstream>
#include <optional>

#include "base/process.h"
#include "base/threads.h"

namespace caravan {
namespace {

// A namespace belongs to a thread, so a thread of its own leaves the caller where it was.
template <typename Work>
auto on_new_thread(Work work) {
  std::optional<decltype(work())> result;
  own_thread([&] { result.emplace(work()); }).join();
  return *std::move(result);
}

}  // namespace

Result<NetworkNamespace> NetworkNamespace::create() {
  return on_new_thread([]() -> Result<NetworkNamespace> {
    if (::unshare(CLONE_NEWNET) != 0) {
      if (errno == EPERM) return error(Code::kPermissionDenied, "network namespaces need root");
      return os_error("cannot create a network namespace");
    }
    ASSIGN_OR_RETURN(Fd handle, open_file("/proc/thread-self/ns/net", O_RDONLY));
    return NetworkNamespace(std::move(handle));
  });
}

Status NetworkNamespace::enter() const {
  if (::setns(handle_.get(), CLONE_NEWNET) != 0)
    return os_error("cannot enter a network namespace");
  return ok();
}

Status NetworkNamespace::visit(const std::function<Status()>& work) const {
  return on_new_thread([&] {
    RETURN_IF_ERROR(enter());
    return work();
  });
}

Status NetworkNamespace::run(const std::string& command) const {
  return visit([&] {
    return output_of({"sh", "-c", "PATH=$PATH:/usr/sbin:/sbin; " + command}).status();
  });
}

std::string NetworkNamespace::path() const {
  return fmt::format("/proc/{}/fd/{}", ::getpid(), handle_.get());
}

Result<Traffic> NetworkNamespace::traffic_of(const std::string& device) const {
  std::array<uint64_t, 9> columns{};  // Eight about receiving, then those about sending.
  RETURN_IF_ERROR(visit([&] {
    std::ifstream table("/proc/thread-self/net/dev");
    for (std::string word; table >> word && word != device + ":";) {
    }
    for (uint64_t& column : columns) table >> column;
    return table ? ok() : error(Code::kInternal, "the kernel has no counters for {}", device);
  }));
  return Traffic{.sent_bytes = columns[8], .received_bytes = columns[0]};
}

}  // namespace caravan
