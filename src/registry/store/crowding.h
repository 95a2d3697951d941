#pragma once

// What a member of a large fleet tells its callers, so that their second tries do not keep it
// overloaded. A handshake costs it as much as dozens of calls. See journal/overload.md.

#include <absl/strings/numbers.h>
#include <grpcpp/client_context.h>
#include <grpcpp/server_context.h>

#include <algorithm>
#include <string>

#include "base/clock.h"

namespace caravan::crowding {

inline constexpr const char* kHold = "caravan-hold-ms";
inline constexpr const char* kLargeFleet = "caravan-large-fleet";
inline constexpr size_t kHostsOfALargeFleet = 256;

// In headers that go ahead of the answer: the member works, and has the call in hand, so its caller
// should ask no other for so long.
inline void ask_to_hold(grpc::ServerContext& call, Duration time) {
  call.AddInitialMetadata(kHold, std::to_string(time / 1ms));
}

inline Duration hold_asked(const grpc::ClientContext& call) {
  constexpr int kMostMs = 10'000;
  const auto& headers = call.GetServerInitialMetadata();
  const auto found = headers.find(kHold);
  int ms = 0;
  if (found == headers.end() ||
      !absl::SimpleAtoi({found->second.data(), found->second.size()}, &ms))
    return 0s;
  return std::clamp(ms, 0, kMostMs) * 1ms;
}

// Its caller should give up the dials that it has not needed, and dial in no haste.
inline void say_fleet_is_large(grpc::ServerContext& call) {
  call.AddTrailingMetadata(kLargeFleet, "1");
}

inline bool is_fleet_large(const grpc::ClientContext& ended) {
  return ended.GetServerTrailingMetadata().contains(kLargeFleet);
}

}  // namespace caravan::crowding
