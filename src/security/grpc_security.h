#pragma once

// gRPC as Caravan uses it: mutual TLS 1.3, on channels that notice a silent peer.

#include <grpcpp/channel.h>
#include <grpcpp/security/server_credentials.h>
#include <grpcpp/server_builder.h>
#include <grpcpp/server_context.h>

#include <memory>
#include <string>

#include "base/clock.h"
#include "base/status.h"
#include "security/credentials.h"

namespace caravan {

inline constexpr int kMaxApiMessageBytes = 256 << 20;  // Of a reply.

// With these, a connection needs a certificate of the fleet's, and gets the latest credentials.
// They must outlive the server. Who may make which call is for ApiServer to say.
std::shared_ptr<grpc::ServerCredentials> agent_server_credentials(const Security& security);

// Every agent's server needs this: it permits the pings of channel_to_agent.
void configure_agent_server(grpc::ServerBuilder& builder);

// For any channel to a fixed address: no proxy, quick to reconnect, and pings that make a call to a
// frozen or unreachable peer fail within `ping_interval` plus 3 s. A peer that has accepted a
// connection has `handshake` to finish it.
grpc::ChannelArguments direct_channel_arguments(Duration ping_interval, Duration handshake = 4s);

// In place of a name, for a caller who knows only an address. No host can be named so.
inline constexpr const char* kAnyHost = "*";

// A channel that accepts only the certificate of `host` at the other end. Its calls and streams
// fail with UNAVAILABLE within 5 s of the agent falling silent.
std::shared_ptr<grpc::Channel> channel_to_agent(const Security& security, const std::string& host,
                                                const std::string& address);
// The same with no pings, which would wait behind an upload's bytes. Its user must watch the agent.
std::shared_ptr<grpc::Channel> channel_for_upload(const Security& security, const std::string& host,
                                                  const std::string& address);

// The name of whoever made a call to a server with those credentials.
std::string calling_operator(const Security& security, const grpc::ServerContext& context);

// The certificate that the other end has shown. Empty if there is none.
std::string_view peer_certificate(const grpc::AuthContext* peer);

gpr_timespec to_deadline(Instant instant);
grpc::Status to_grpc(const Status& status);
Status from_grpc(const grpc::Status& status);

}  // namespace caravan
