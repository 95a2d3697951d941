#pragma once

#include <grpcpp/generic/generic_stub.h>

#include <memory>
#include <vector>

#include "proto/etcd.pb.h"
#include "registry/store/key_history.h"

namespace caravan {

Change change_of(etcd::KeyValue& found);  // It takes the bytes.

// A stream of all that etcd writes. One thread uses it.
class EtcdWatch {
 public:
  EtcdWatch(const std::shared_ptr<grpc::Channel>& channel, Revision after);
  ~EtcdWatch();

  struct News {
    std::vector<Change> changes;  // Those of the next few whole revisions, with no gap.
    bool late = false;            // etcd had gone on meanwhile, and has read them from its disk.
  };
  // There are none if `patience` runs out. After a failure the watch is of no more use.
  Result<News> next(Duration patience);

 private:
  grpc::ClientContext context_;
  grpc::CompletionQueue queue_;
  etcd::WatchResponse response_;
  const std::unique_ptr<grpc::ClientAsyncReaderWriter<etcd::WatchRequest, etcd::WatchResponse>>
      stream_;
  bool asked_ = false;
  const Revision after_;
  Revision reached_ = after_;
};

}  // namespace caravan
