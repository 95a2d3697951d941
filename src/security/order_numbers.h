#pragma once

// Keeps an order that was long on its way from undoing a later one.
//
// An agent numbers the orders that it takes. A caller names a number that it has had from that
// agent, or else 0, and is refused if the same thing has had an order since. The refusal gives the
// latest number, so a caller who still waits asks again, and one who has gone does not.

#include <grpcpp/client_context.h>
#include <grpcpp/server_context.h>

#include <array>
#include <functional>
#include <string>
#include <vector>

#include "base/mutex.h"
#include "base/status.h"

namespace caravan {

// The agent's side. Thread-safe.
class OrderNumbers {
 public:
  // `subjects` are the names of what the order changes. A caller who names no number is never
  // refused.
  Status take(grpc::ServerContext& context, const std::vector<std::string>& subjects);
  // For an order that is never refused.
  void note(const std::vector<std::string>& subjects);
  static bool is_refusal(const grpc::Status& outcome);

 private:
  uint64_t& latest_of(const std::string& subject) REQUIRES(mutex_);

  Mutex mutex_;
  uint64_t latest_ GUARDED_BY(mutex_) = 0;
  // By a subject's hash. Two that share one cost a caller only another try.
  std::array<uint64_t, 1024> latest_of_ GUARDED_BY(mutex_) = {};
};

// The caller's side. It makes `call` again, with a new context, for as long as that is refused.
grpc::Status call_in_order(const std::function<grpc::Status(grpc::ClientContext&)>& call);

}  // namespace caravan
