#pragma once

#include <google/protobuf/message.h>
#include <grpcpp/channel.h>

#include <memory>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/status.h"
#include "member/folder.h"
#include "member/snapshot.h"
#include "proto/member.pb.h"

namespace caravan::member {

// Fails unless the etcd in $PATH is of a version whose private files this program can read.
Status check_etcd_version();

// What a member asks of its own etcd, over the socket. Thread-safe.
class LocalEtcd {
 public:
  // The token is its administrator's, for data of 0.1.0 that has yet to be upgraded. The folder
  // must outlast this.
  LocalEtcd(const Folder& folder, std::string token);

  // Succeeds only if this etcd has every write that was confirmed before the call.
  Status catch_up();
  // Fills in all that etcd knows.
  Status describe(View& view);
  Result<Place> place();
  Result<Hash> hash(const HashRequest& request);
  Status snapshot(const Sink& sink);

  // For pace.h.
  Duration time_a_write();  // That changes nothing. It gives up after a second.
  struct Syncs {
    int64_t count = 0;
    Duration time{};
  };
  Result<Syncs> syncs();  // Of its log, since it started.
  struct Company {
    bool leads = false;
    std::vector<Seat> others;  // Those that have an address.
  };
  Result<Company> company();
  Status move_lead_to(const Seat& seat);

  Result<uint64_t> cluster_id();
  // These two are for a snapshot, which may be of a full etcd, or from before generations.
  Status make_room_if_full();
  Status mark_restored();

  Status add_seat(const Seat& seat);
  Status remove_seat(const Seat& seat);

  Status compact(int64_t revision);
  Status defragment();
  Status clear_full_alarm();

 private:
  template <typename Response>
  Result<Response> call(const std::string& method, const google::protobuf::Message& request,
                        Duration patience);

  const Folder& folder_;
  const std::shared_ptr<grpc::Channel> channel_;
  const std::string token_;
};

}  // namespace caravan::member
