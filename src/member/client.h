#pragma once

// Calls to one member in particular, from a person or from another member.

#include <grpcpp/client_context.h>
#include <grpcpp/support/sync_stream.h>

#include <memory>
#include <string>
#include <vector>

#include "base/clock.h"
#include "member/snapshot.h"
#include "proto/member.grpc.pb.h"
#include "security/credentials.h"

namespace caravan::member {

inline constexpr Duration kMaintenance = 10min;  // To compact or defragment a large database.
inline constexpr Duration kHashing = 20s;

class MemberClient {
 public:
  MemberClient(std::string url, const Security& security);

  Result<View> view();
  View describe();  // The same, or UNREACHABLE with the cause.
  Status snapshot(const Sink& sink);
  Status add_seat(const Seat& seat);
  Status remove_seat(const Seat& seat);
  Status defragment();
  Result<Hash> hash(const HashRequest& request);
  Result<Pace> pace();

 private:
  template <typename Request, typename Response>
  Result<Response> call(grpc::Status (Member::Stub::*method)(grpc::ClientContext*, const Request&,
                                                             Response*),
                        const Request& request, Duration patience);

  std::string url_;
  Security security_;
  Result<std::shared_ptr<grpc::Channel>> channel_;
};

// Adds the view of any other member that these know of, and sorts them by name.
std::vector<View> with_the_rest(std::vector<View> views, const Security& security);
// The same, for the members at these URLs. It asks them all at once. A stray
// (registry/recovery/strays.h) counts as unreachable.
std::vector<View> survey(const std::vector<std::string>& urls, const Security& security);

// Passes a whole stream on, or cancels it. One that stalls, at either end, is UNAVAILABLE.
Status drain(grpc::ClientContext& context, grpc::ClientReader<Chunk>& stream, const Sink& sink);

}  // namespace caravan::member
