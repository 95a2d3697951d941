#include "security/held_calls.h"

#include <grpcpp/impl/codegen/proto_utils.h>

#include <utility>

#include "base/threads.h"
#include "security/grpc_security.h"

namespace caravan {
namespace {

using Codec = grpc::SerializationTraits<google::protobuf::Message>;

constexpr int kPollers = 4;  // They do the handshakes too.
constexpr int kAwaited = 16;

}  // namespace

Status HeldCall::serve(const std::function<Status()>& step) const {
  const VettedCall* const outer = std::exchange(current, this);
  Status outcome = step();
  current = outer;
  return outcome;
}

Status HeldCall::decode(google::protobuf::Message& request) {
  return from_grpc(Codec::Deserialize(&request_, &request));
}

void HeldCall::send_headers() { writer_.SendInitialMetadata(arm(headers_sent_)); }

void HeldCall::finish(const Status& status, const google::protobuf::Message& answer) {
  if (!status.ok()) return writer_.FinishWithError(to_grpc(status), arm(finished_));
  grpc::ByteBuffer bytes;
  bool owned = false;
  const grpc::Status encoded = Codec::Serialize(answer, &bytes, &owned);
  writer_.Finish(bytes, encoded, arm(finished_));
}

HeldCall::Tag* HeldCall::arm(Tag& tag) {
  tag.keeps = self_.lock();
  return &tag;
}

HeldCalls::HeldCalls(HeldMethod method, std::unique_ptr<grpc::ServerCompletionQueue> queue)
    : method_(std::move(method)), queue_(std::move(queue)) {
  for (int i = 0; i < kAwaited; ++i) await_one();
  for (int i = 0; i < kPollers; ++i) pollers_.push_back(own_thread([this] { poll(); }));
}

HeldCalls::~HeldCalls() {
  const MutexLock lock(mutex_);
  closed_ = true;
  queue_->Shutdown();
}

void HeldCalls::await_one() {
  const auto call = std::make_shared<HeldCall>();
  call->self_ = call;
  call->method = method_.name;
  const MutexLock lock(mutex_);
  if (closed_) return;
  call->context_.AsyncNotifyWhenDone(call->arm(call->ended_));
  method_.await(&call->context_, &call->request_, &call->writer_, queue_.get(), queue_.get(),
                call->arm(call->arrived_));
}

void HeldCalls::poll() {
  ::pthread_setname_np(::pthread_self(), "api-poll");
  void* event = nullptr;
  for (bool happened = false; queue_->Next(&event, &happened);) {
    auto* const tag = static_cast<HeldCall::Tag*>(event);
    const std::shared_ptr<HeldCall> call = std::move(tag->keeps);
    if (tag == &call->ended_) call->abandoned_ = true;
    if (tag != &call->arrived_) continue;
    if (happened) {
      await_one();
      method_.take(call);
    } else {  // The server is shutting down, and gRPC reports no end of a call that never began.
      call->ended_.keeps.reset();
    }
  }
}

}  // namespace caravan
