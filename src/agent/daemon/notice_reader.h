#pragma once

#include <atomic>
#include <set>
#include <string>
#include <thread>
#include <vector>

#include "agent/daemon/agent.h"
#include "agent/daemon/reports/event_log.h"
#include "base/notifier.h"
#include "proto/calls.pb.h"

namespace caravan {

// Takes in what nobody calls an agent to tell it: new files in its folder of certificates, and the
// renewal, revocations and cordon that a heartbeat brings. It warns of certificates that are near
// their end.
//
// What came from etcd is copied to the state folder, because the next agent may need that renewal
// to reach etcd at all, and must not be talked out of a revocation. A renewal is copied to the
// folder of certificates too, since the state folder may be lost. Thread-safe.
class NoticeReader {
 public:
  // Both must outlive it.
  NoticeReader(const AgentOptions& options, EventLog& events);
  ~NoticeReader() { wakeup_.close(); }

  void hear(const calls::Notices& notices);  // It does not wait for the disk.
  // A list that an operator has brought. Fails unless the authority signed it, and says whether it
  // is news.
  Result<bool> take_revocations(const std::string& pem);
  // Succeeds once the state folder has all that the agent knows to be revoked.
  Status keep_revocations();
  bool cordoned() const { return cordoned_; }

 private:
  void check_certificates();
  Status keep_renewal() const;
  std::vector<std::filesystem::path> copies_of_renewal() const;
  std::filesystem::path copy_with(const std::string& suffix) const;

  const AgentOptions& options_;
  EventLog& events_;
  std::atomic<bool> cordoned_ = false;
  Mutex keeping_;
  std::string revocations_kept_ GUARDED_BY(keeping_);
  // These three belong to `reader_`.
  std::string serial_;
  std::set<std::string> warned_;
  Instant next_reminder_{};
  Notifier wakeup_;
  std::jthread reader_;
};

}  // namespace caravan
