#pragma once

// A *hollow* host runs the real agent's code, with its own certificate, connections and ports. Its
// guests are on the heap, and it has threads only while it beats or is called. So thousands fit in
// one process. bench/fleet.md says what it leaves out.

#include <atomic>
#include <deque>

#include "agent/daemon/native/native_platform.h"
#include "boundary/heap_guest.h"
#include "hollow/hollow_agent.h"
#include "sim/memory_folder.h"

namespace caravan::hollow {

// Thread-safe. It lasts as long as the process.
class HollowHost {
 public:
  HollowHost(AgentOptions options, uint32_t vms, uint32_t pages);  // It waits for the registry.

  const Fd& api_listener() const { return api_listener_; }
  const Fd& data_listener() const { return data_listener_; }
  bool is_well() const;

  // These three do not block.
  void beat_if_due(Instant now);
  void note_caller();
  void restart();  // Its agent, once nobody is calling that. Its guests stay.

 private:
  Agent& start_agent();
  Result<calls::Answer> call(const calls::Request& request);

  const AgentOptions options_;
  const TlsContext tls_ = make_tls_context(options_.security).value();
  const Fd api_listener_ = listen_on(options_.listen).value();
  const Fd data_listener_ = listen_on(options_.listen).value();
  const HostRegistry::Channel channel_ = std::bind_front(&HollowHost::call, this);
  NativePlatform platform_{tls_};
  NativeLock lock_;
  HeapBackend backend_{/*state_bytes=*/16};
  Hypervisor hypervisor_{lock_, FrameStore::create(options_.memory_bytes / kPageBytes).value(),
                         backend_};
  sim::MemoryFolder disk_;

  // Those of earlier lives stay, since threads of theirs may.
  std::deque<HostRegistry> registries_;
  std::deque<Agent> agents_;
  std::atomic<Agent*> agent_ = nullptr;

  Mutex mutex_;
  HostRegistry::Channel connection_ GUARDED_BY(mutex_);
  std::atomic<Instant> due_{Instant()};
  std::atomic<Instant> beating_since_{kNever};
  std::atomic<bool> serving_ = false;
  std::atomic<bool> restarting_ = false;
};

}  // namespace caravan::hollow
