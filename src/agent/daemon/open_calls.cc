#include "agent/daemon/open_calls.h"

#include <absl/cleanup/cleanup.h>

#include "base/threads.h"
#include "security/grpc_security.h"

namespace caravan {

OpenCalls::OpenCalls(Security security) : security_(std::move(security)) {
  if (!security_) return;
  watcher_ = own_thread([this] {
    ::pthread_setname_np(::pthread_self(), "open-calls");
    while (ending_.wait(250ms)) cancel_revoked();
  });
}

Status OpenCalls::run(const grpc::ServerContext& context, const std::function<Status()>& call) {
  if (!security_) return call();
  ASSIGN_OR_RETURN(const Certificate caller,
                   Certificate::parse(peer_certificate(context.auth_context().get())));
  {
    const MutexLock lock(mutex_);
    RETURN_IF_ERROR(security_->check_unrevoked(caller));
    callers_.emplace(&context, caller);
  }
  const absl::Cleanup leave = [&] {
    const MutexLock lock(mutex_);
    callers_.erase(&context);
  };
  return call();
}

void OpenCalls::cancel_revoked() {
  const MutexLock lock(mutex_);
  std::erase_if(callers_, [&](const auto& call) {
    if (security_->check_unrevoked(call.second).ok()) return false;
    call.first->TryCancel();
    return true;
  });
}

}  // namespace caravan
