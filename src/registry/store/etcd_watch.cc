#include "registry/store/etcd_watch.h"

#include <grpcpp/channel.h>
#include <grpcpp/impl/codegen/proto_utils.h>

#include "base/ids.h"
#include "security/grpc_security.h"

namespace caravan {
namespace {

Status unknown_changes() { return error(Code::kOutOfRange, "etcd cannot tell what has changed"); }

// It begins a revision early, since a compaction drops the erasures of its own revision without a
// word.
etcd::WatchRequest request_for_all(Revision after) {
  etcd::WatchRequest request;
  request.mutable_create()->set_key(std::string(1, '\0'));
  request.mutable_create()->set_range_end(std::string(1, '\0'));
  request.mutable_create()->set_start_revision(raw(after));
  return request;
}

}  // namespace

EtcdWatch::EtcdWatch(const std::shared_ptr<grpc::Channel>& channel, Revision after)
    : stream_(
          grpc::TemplatedGenericStub<etcd::WatchRequest, etcd::WatchResponse>(channel).PrepareCall(
              &context_, "/etcdserverpb.Watch/Watch", &queue_)),
      after_(after) {
  stream_->StartCall(this);
}

EtcdWatch::~EtcdWatch() {
  context_.TryCancel();
  queue_.Shutdown();
  void* tag = nullptr;
  for (bool ignored = false; queue_.Next(&tag, &ignored);) continue;
}

// Every revision changes some key, so a watch of all keys can tell that it has missed none.
Result<EtcdWatch::News> EtcdWatch::next(Duration patience) {
  News news;
  void* tag = nullptr;
  bool done = false;
  if (queue_.AsyncNext(&tag, &done, to_deadline(Clock::now() + patience)) !=
      grpc::CompletionQueue::GOT_EVENT)
    return news;
  // The stream also ends at a change that is too large to be sent.
  if (!done || response_.canceled() || response_.compact_revision() != 0) return unknown_changes();
  if (!std::exchange(asked_, true)) {
    stream_->Write(request_for_all(after_), this);
    return news;
  }
  for (etcd::WatchResponse::Event& event : *response_.mutable_events()) {
    const Revision revision{event.kv().mod_revision()};
    if (revision <= after_) continue;
    if (revision < reached_ || raw(revision) > raw(reached_) + 1) return unknown_changes();
    reached_ = revision;
    news.late |= raw(revision) != response_.header().revision();
    Change& change = news.changes.emplace_back(change_of(*event.mutable_kv()));
    if (event.erased()) change.write.value.reset();
  }
  response_.Clear();
  stream_->Read(&response_, this);
  return news;
}

Change change_of(etcd::KeyValue& found) {
  return {
      Revision{found.mod_revision()},
      {std::move(*found.mutable_key()), std::move(*found.mutable_value()), LeaseId{found.lease()}}};
}

}  // namespace caravan
