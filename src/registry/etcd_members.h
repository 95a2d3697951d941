#pragma once

#include <google/protobuf/message.h>
#include <grpcpp/channel.h>

#include <atomic>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/clock.h"
#include "base/status.h"
#include "security/credentials.h"

namespace caravan {

// Gets a request answered by whichever member of an etcd cluster can. Thread-safe.
class EtcdMembers {
 public:
  static constexpr Duration kPatience = 3500ms;
  static constexpr const char* kAuthService = "/etcdserverpb.Auth/";
  static constexpr const char* kRenewal = "/etcdserverpb.Lease/LeaseKeepAlive";

  static Result<std::unique_ptr<EtcdMembers>> parse(std::string_view urls,
                                                    const Security& security);

  void prefer(uint64_t member) { preferred_ = member % targets_.size(); }

  // Starts with the member that answered last. Silence cannot tell a slow member from a frozen one,
  // so after a while the next is asked as well, and the first answer counts: a request may run more
  // than once. Fails with etcd's own INVALID_ARGUMENT or NOT_FOUND, or its auth service's
  // FAILED_PRECONDITION, or else with UNAVAILABLE. A caller whom etcd has not admitted yet is thus
  // treated as one who cannot reach it yet.
  Status call(const std::string& method, const google::protobuf::Message& request,
              google::protobuf::Message& response, bool urgent = false);

 private:
  struct Target {
    std::string address;  // In gRPC's notation.
    bool tls = false;
  };
  using Channels = std::vector<std::shared_ptr<grpc::Channel>>;

  EtcdMembers(std::string_view urls, Security security)
      : urls_(urls), security_(std::move(security)) {}

  static Result<Target> target_of(const std::string& url);
  // They are made afresh when the credentials change.
  Channels channels();
  std::shared_ptr<grpc::Channel> dial(const Target& target) const;

  std::string urls_;
  Security security_;
  std::vector<Target> targets_;
  Mutex mutex_;
  std::shared_ptr<const Credentials> credentials_ GUARDED_BY(mutex_);
  Channels channels_ GUARDED_BY(mutex_);
  std::atomic<size_t> preferred_ = 0;
};

}  // namespace caravan
