#pragma once

#include <grpcpp/generic/generic_stub.h>

#include <deque>
#include <memory>
#include <vector>

#include "proto/etcd.pb.h"
#include "registry/store/store.h"

namespace caravan {

// A stream of all that etcd writes. etcd attends to a new one only every 100 ms, so it pays to keep
// it. One thread at a time uses it.
class EtcdWatch {
 public:
  // Each message from etcd may take `patience`.
  EtcdWatch(const std::shared_ptr<grpc::Channel>& channel, Revision after, Duration patience);
  ~EtcdWatch();

  // As Store::changes, from where the last call ended. After a failure it is of no more use.
  Result<std::vector<Write>> changes_until(Revision until);

 private:
  Status await();

  const Revision after_;
  const Duration patience_;
  grpc::ClientContext context_;
  grpc::CompletionQueue queue_;
  etcd::WatchResponse response_;
  const std::unique_ptr<grpc::ClientAsyncReaderWriter<etcd::WatchRequest, etcd::WatchResponse>>
      stream_;
  bool begun_ = false;
  Revision reached_ = after_;
  std::deque<std::pair<Revision, Write>> unread_;
};

}  // namespace caravan
