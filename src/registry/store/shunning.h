#pragma once

// How callers keep away from a member that is slow (member/pace.h). A caller that has another way
// to try says so, and a slow member then refuses it at once. It serves any other, so a caller that
// can reach no other member loses nothing.

#include <grpcpp/client_context.h>
#include <grpcpp/server_context.h>

namespace caravan::shunning {

inline constexpr const char* kHasChoice = "caravan-has-choice";
inline constexpr const char* kSlow = "caravan-slow";

inline void say_there_is_a_choice(grpc::ClientContext& call) { call.AddMetadata(kHasChoice, "1"); }

// For a slow member. False if it must serve the call.
inline bool send_elsewhere(grpc::ServerContext& call) {
  if (!call.client_metadata().contains(kHasChoice)) return false;
  call.AddTrailingMetadata(kSlow, "1");
  return true;
}

inline bool was_sent_elsewhere(const grpc::ClientContext& ended) {
  return ended.GetServerTrailingMetadata().contains(kSlow);
}

}  // namespace caravan::shunning
