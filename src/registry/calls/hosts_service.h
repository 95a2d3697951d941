#pragma once

// The calls of calls.proto over gRPC: both ends.

#include <memory>
#include <string_view>

#include "registry/calls/host_registry.h"
#include "security/credentials.h"

namespace grpc {
class Service;
}

namespace caravan {

class RegistryServer;
struct HeldMethod;

// It fills in `method`, for the server to hold.
std::unique_ptr<grpc::Service> make_hosts_service(RegistryServer& server, HeldMethod& method);

// This only checks the URLs; connections are made when they are needed. Calls begin at
// `first_member`, modulo their number, so that a fleet can spread over them.
Result<HostRegistry::Channel> connect_as_host(std::string_view comma_separated_urls,
                                              const Security& security, uint64_t first_member);

}  // namespace caravan
