#include "registry/store/etcd_watch.h"

#include <grpcpp/channel.h>
#include <grpcpp/impl/codegen/proto_utils.h>

#include "base/ids.h"
#include "security/grpc_security.h"

namespace caravan {
namespace {

Status unknown_changes() { return error(Code::kOutOfRange, "etcd cannot tell what has changed"); }

}  // namespace

EtcdWatch::EtcdWatch(const std::shared_ptr<grpc::Channel>& channel, Revision after,
                     Duration patience)
    : after_(after),
      patience_(patience),
      stream_(
          grpc::TemplatedGenericStub<etcd::WatchRequest, etcd::WatchResponse>(channel).PrepareCall(
              &context_, "/etcdserverpb.Watch/Watch", &queue_)) {}

EtcdWatch::~EtcdWatch() {
  context_.TryCancel();
  queue_.Shutdown();
  void* tag = nullptr;
  for (bool ignored = false; queue_.Next(&tag, &ignored);) continue;
}

// The stream also ends at a change that is too large to be sent.
Status EtcdWatch::await() {
  void* tag = nullptr;
  bool done = false;
  if (queue_.AsyncNext(&tag, &done, to_deadline(Clock::now() + patience_)) !=
      grpc::CompletionQueue::GOT_EVENT)
    return error(Code::kUnavailable, "a member's etcd gave no reply");
  return done ? ok() : unknown_changes();
}

// Every revision changes some key, so a watch of all keys knows when it has caught up. It begins a
// revision early, since a compaction drops the erasures of its own revision without a word.
Result<std::vector<Write>> EtcdWatch::changes_until(Revision until) {
  if (!std::exchange(begun_, true)) {
    stream_->StartCall(this);
    RETURN_IF_ERROR(await());
    etcd::WatchRequest request;
    request.mutable_create()->set_key(std::string(1, '\0'));
    request.mutable_create()->set_range_end(std::string(1, '\0'));
    request.mutable_create()->set_start_revision(raw(after_));
    stream_->Write(request, this);
    RETURN_IF_ERROR(await());
  }
  while (reached_ < until) {
    stream_->Read(&response_, this);
    RETURN_IF_ERROR(await());
    if (response_.compact_revision() != 0) return unknown_changes();
    for (const auto& event : response_.events()) {
      reached_ = Revision{event.kv().mod_revision()};
      if (reached_ <= after_) continue;
      Write& write = unread_.emplace_back(reached_, Write::erase(event.kv().key())).second;
      if (!event.erased()) write.value = event.kv().value();
    }
  }
  std::vector<Write> writes;
  for (; !unread_.empty() && unread_.front().first <= until; unread_.pop_front())
    writes.push_back(std::move(unread_.front().second));
  return writes;
}

}  // namespace caravan
