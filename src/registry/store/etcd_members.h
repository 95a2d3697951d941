#pragma once

#include <google/protobuf/message.h>
#include <grpcpp/channel.h>

#include <atomic>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/clock.h"
#include "base/endpoint.h"
#include "base/status.h"
#include "registry/store/backoff.h"
#include "security/credentials.h"

namespace caravan {

// Gets a request answered by whichever member's registry can. Thread-safe.
class EtcdMembers {
 public:
  static constexpr Duration kPatience = 3500ms;

  static Result<std::unique_ptr<EtcdMembers>> parse(std::string_view urls,
                                                    const Security& security);

  void prefer(uint64_t member) { preferred_ = member % targets_.size(); }
  size_t preferred() const { return preferred_; }
  std::vector<HostPort> addresses() const;

  // Starts with the member that answered last. Silence cannot tell a slow member from a frozen one,
  // so after a while the next is asked as well, and the first answer counts: a request may run more
  // than once. With `redial`, or after a call that had no answer at all, a member that stays silent
  // is also tried on a new connection. A crowded member may ask for more patience (crowding.h).
  //
  // A failure that the registry means as its answer comes through, and so does the refusal of a
  // person's certificate, as PERMISSION_DENIED. Any other is UNAVAILABLE, and names its cause.
  Status call(const std::string& method, const google::protobuf::Message& request,
              google::protobuf::Message& response, bool urgent = false, bool redial = false);

 private:
  struct Target {
    HostPort address;
    bool tls = false;
  };
  using Channels = std::vector<std::shared_ptr<grpc::Channel>>;

  EtcdMembers(std::string_view urls, Security security)
      : urls_(urls), security_(std::move(security)) {}

  static Result<Target> target_of(const std::string& url);
  // They are made afresh when the credentials change, and while a name leads nowhere.
  Channels channels();
  std::shared_ptr<grpc::Channel> dial(const Target& target, std::optional<size_t> way = {}) const;
  std::shared_ptr<grpc::Channel> another_way();  // Null if none is to be tried.
  void drop_dials();
  bool may_redial();
  Status check_admitted(const std::vector<grpc::Status>& failures, bool waits) const;
  Status explain(const grpc::Status& trouble, const std::vector<grpc::Status>& failures) const;

  std::string urls_;
  Security security_;
  std::vector<Target> targets_;
  Mutex mutex_;
  std::shared_ptr<const Credentials> credentials_ GUARDED_BY(mutex_);
  Channels channels_ GUARDED_BY(mutex_);
  // A handshake costs a member more than many calls, so one that is slow must get ever fewer.
  Backoff redials_ GUARDED_BY(mutex_){8s, 60s};
  Instant next_redial_ GUARDED_BY(mutex_);
  Instant next_lookup_ GUARDED_BY(mutex_);
  Backoff ways_ GUARDED_BY(mutex_){8s, 60s};
  Instant next_way_ GUARDED_BY(mutex_);
  size_t ways_tried_ GUARDED_BY(mutex_) = 0;
  std::atomic<Instant> making_do_until_{Instant()};
  std::atomic<bool> unanswered_ = false;
  std::atomic<size_t> preferred_ = 0;
  std::atomic<uint64_t> chosen_ = 0;          // See strays.h.
  std::atomic<bool> fleet_is_large_ = false;  // See crowding.h.
  std::atomic<bool> ever_answered_ = false;
  // Of the last call with `redial`, if its first try was answered.
  std::atomic<Duration> last_answer_took_{0s};
};

}  // namespace caravan
