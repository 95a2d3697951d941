#pragma once

// Mutual TLS on the control path.

#include <grpcpp/channel.h>
#include <grpcpp/security/server_credentials.h>
#include <grpcpp/server_context.h>

#include <memory>
#include <string>

#include "base/status.h"
#include "security/credentials.h"

namespace caravan {

inline constexpr int kMaxApiMessageBytes = 256 << 20;

std::shared_ptr<grpc::ServerCredentials> agent_server_credentials(const Security& security);

// A channel that accepts only the certificate of `host` at the other end.
std::shared_ptr<grpc::Channel> channel_to_agent(const Security& security, const std::string& host,
                                                const std::string& address);

// The name of the operator who made a call, or PERMISSION_DENIED for anyone else.
Result<std::string> calling_operator(const Security& security, const grpc::ServerContext& context);

grpc::Status to_grpc(const Status& status);
Status from_grpc(const grpc::Status& status);

}  // namespace caravan
