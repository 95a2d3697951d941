#pragma once

#include <grpcpp/server_context.h>

#include <functional>
#include <map>
#include <thread>

#include "base/mutex.h"
#include "base/notifier.h"
#include "security/credentials.h"

namespace caravan {

// The calls that an agent is serving. It cancels those whose caller has been revoked, which also
// frees a thread that waits for that caller to read or write. Thread-safe.
class OpenCalls {
 public:
  explicit OpenCalls(Security security);
  ~OpenCalls() { ending_.close(); }

  // Refuses a caller who has been revoked since the call came in.
  Status run(const grpc::ServerContext& context, const std::function<Status()>& call);
  // It also does this by itself, several times a second.
  void cancel_revoked();

 private:
  const Security security_;
  Mutex mutex_;
  std::map<const grpc::ServerContext*, Certificate> callers_ GUARDED_BY(mutex_);
  Notifier ending_;
  std::jthread watcher_;
};

}  // namespace caravan
