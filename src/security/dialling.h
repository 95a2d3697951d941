#pragma once

#include <grpcpp/channel.h>
#include <grpcpp/security/credentials.h>

#include <memory>

#include "base/endpoint.h"

namespace caravan {

// Every channel to another machine is made here. Its connections leave from this process's own
// address for calls (base/own_address.h).
std::shared_ptr<grpc::Channel> channel_to(
    const HostPort& peer, const std::shared_ptr<grpc::ChannelCredentials>& credentials,
    grpc::ChannelArguments arguments);

// Empty if DNS does not give them at once.
std::vector<Endpoint> addresses_of(const HostPort& peer);

}  // namespace caravan
