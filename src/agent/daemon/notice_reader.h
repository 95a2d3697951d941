#pragma once

#include <atomic>
#include <set>
#include <string>
#include <thread>
#include <vector>

#include "agent/daemon/agent.h"
#include "agent/daemon/event_log.h"
#include "base/notifier.h"
#include "registry/registry.h"

namespace caravan {

// Looks every few seconds for what nobody calls an agent to tell it: new files in its folder of
// certificates, and a renewal, revocations or a cordon in etcd. It warns of certificates that are
// near their end.
//
// What came from etcd is copied to the state folder, because the next agent may need that renewal
// to reach etcd at all, and must not be talked out of a revocation. A renewal is copied to the
// folder of certificates too, since the state folder may be lost. Thread-safe.
class NoticeReader {
 public:
  // All three must outlive it.
  NoticeReader(const AgentOptions& options, Registry& registry, EventLog& events);
  ~NoticeReader() { ending_.close(); }

  // Looks now. Fails if etcd does not answer.
  Status look();
  // A list that an operator has brought. Fails unless the authority signed it.
  Status take_revocations(const std::string& pem);
  bool cordoned() const { return cordoned_; }

 private:
  void check_certificates() REQUIRES(mutex_);
  Status keep_renewal() const REQUIRES(mutex_);
  std::vector<std::filesystem::path> copies_of_renewal() const;
  void keep_revocations();
  std::filesystem::path copy_with(const std::string& suffix) const;

  const AgentOptions& options_;
  Registry& registry_;
  EventLog& events_;
  std::atomic<bool> cordoned_ = false;
  Mutex keeping_;  // Never held while etcd is asked.
  std::string revocations_kept_ GUARDED_BY(keeping_);
  Mutex mutex_;
  std::string serial_ GUARDED_BY(mutex_);
  std::set<std::string> warned_ GUARDED_BY(mutex_);
  Instant next_reminder_ GUARDED_BY(mutex_){};
  Notifier ending_;
  std::jthread reader_;
};

}  // namespace caravan
