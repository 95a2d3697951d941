#include "hypervisor/qemu/anchor.h"

#include <sys/ptrace.h>

#include <condition_variable>
#include <filesystem>
#include <future>

#include "base/file.h"
#include "hypervisor/qemu/shim/orders.h"

namespace caravan::qemu {
namespace {

// Gives the thread, or 0.
int trace_spare_thread(int qemu) {
  std::error_code gone;
  std::filesystem::directory_iterator next(fmt::format("/proc/{}/task", qemu), gone);
  for (; next != end(next); next.increment(gone)) {
    if (!read_file(next->path() / "comm", kPageBytes).value_or("").starts_with(kAnchorThread))
      continue;
    const int thread = std::stoi(next->path().filename());
    return ::ptrace(PTRACE_SEIZE, thread, nullptr, PTRACE_O_TRACEEXIT) == 0 ? thread : 0;
  }
  return 0;
}

}  // namespace

Anchor::Anchor(const Annex& annex) {
  std::promise<void> traced;
  const std::future<void> begun = traced.get_future();
  tracer_ = std::jthread([annex, traced = std::move(traced)](const std::stop_token& stop) mutable {
    annex->anchor = trace_spare_thread(annex->qemu_pid);
    traced.set_value();
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any nap;
    while (annex->anchor != 0 && !stop.stop_requested())
      nap.wait_for(lock, stop, 20ms, [] { return false; });
    annex->anchor = 0;
  });
  begun.wait();
}

}  // namespace caravan::qemu
