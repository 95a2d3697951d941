#pragma once

#include <filesystem>
#include <memory>

#include "registry/calls/server.h"

namespace caravan::member {

// The service of proto/joining.proto. It looks for the signer in `certs` at each call.
std::unique_ptr<grpc::Service> make_joining_service(RegistryServer& server,
                                                    std::filesystem::path certs);

}  // namespace caravan::member
