#pragma once

// The calls of calls.proto over gRPC: both ends.

#include <functional>
#include <memory>
#include <string_view>

#include "base/endpoint.h"
#include "registry/calls/host_registry.h"
#include "security/credentials.h"

namespace grpc {
class Service;
}

namespace caravan {

class RegistryServer;
struct HeldMethod;

// It fills in `method`, for the server to hold, and `listening`, for it to call with its address.
std::unique_ptr<grpc::Service> make_hosts_service(RegistryServer& server, HeldMethod& method,
                                                  std::function<void(Endpoint)>& listening);

// This only checks the URLs; connections are made when they are needed. `host` is the `hash_text`
// of its name. Calls begin at that member, modulo their number, so that a fleet spreads over them.
// The host's beacons (beacons.h) are sent for as long as the channel is kept.
Result<HostRegistry::Channel> connect_as_host(std::string_view comma_separated_urls,
                                              const Security& security, uint64_t host);

}  // namespace caravan
