#pragma once

// Unary calls that hold no thread while they wait. A member takes the hosts' calls so.

#include <google/protobuf/message.h>
#include <grpcpp/server_context.h>
#include <grpcpp/support/async_unary_call.h>
#include <grpcpp/support/byte_buffer.h>

#include <atomic>
#include <functional>
#include <memory>
#include <string>
#include <thread>
#include <vector>

#include "base/mutex.h"
#include "base/status.h"
#include "security/certificate.h"

namespace caravan {

// A call of either kind, as ApiServer's static methods see it.
class VettedCall {
 public:
  static inline thread_local const VettedCall* current = nullptr;

  virtual ~VettedCall() = default;
  virtual bool is_abandoned() const = 0;

  std::string method;
  Status verdict = error(Code::kPermissionDenied, "the call was not vetted");
  std::shared_ptr<const Certificate> shown;
};

// One thread uses it at a time, and one of them must finish it.
class HeldCall final : public VettedCall {
 public:
  grpc::ServerContext& context() { return context_; }
  bool is_abandoned() const override { return abandoned_; }

  // Runs `step` with this as the call that the thread serves.
  Status serve(const std::function<Status()>& step) const;
  // Once. A request can take fifty times its length when it is decoded, so vet its caller first.
  Status decode(google::protobuf::Message& request);
  void send_headers();  // Ahead of the answer, and at most once.
  void finish(const Status& status, const google::protobuf::Message& answer);

 private:
  friend class HeldCalls;

  // What gRPC's queue gives back when an operation has ended.
  struct Tag {
    std::shared_ptr<HeldCall> keeps;
  };
  Tag* arm(Tag& tag);

  std::weak_ptr<HeldCall> self_;
  grpc::ServerContext context_;
  grpc::ByteBuffer request_;
  grpc::ServerAsyncResponseWriter<grpc::ByteBuffer> writer_{&context_};
  Tag arrived_;
  Tag headers_sent_;
  Tag finished_;
  Tag ended_;
  std::atomic<bool> abandoned_ = false;
};

// A method that its service has marked as raw.
struct HeldMethod {
  std::string name;  // Such as "/caravan.calls.Hosts/Call".
  // The service's RequestNAME.
  std::function<void(grpc::ServerContext*, grpc::ByteBuffer*,
                     grpc::ServerAsyncResponseWriter<grpc::ByteBuffer>*, grpc::CompletionQueue*,
                     grpc::ServerCompletionQueue*, void*)>
      await;
  // It runs on a thread that reads the sockets, and so must not wait.
  std::function<void(const std::shared_ptr<HeldCall>&)> take;
};

// The threads that take one method's calls. The server must be shut down before this ends.
class HeldCalls {
 public:
  HeldCalls(HeldMethod method, std::unique_ptr<grpc::ServerCompletionQueue> queue);
  ~HeldCalls();

 private:
  void await_one();
  void poll();

  const HeldMethod method_;
  const std::unique_ptr<grpc::ServerCompletionQueue> queue_;
  Mutex mutex_;
  bool closed_ GUARDED_BY(mutex_) = false;
  std::vector<std::jthread> pollers_;
};

}  // namespace caravan
