#pragma once

#include <memory>

#include "registry/calls/server.h"

namespace caravan {

// The service of proto/store.proto, for the server that will own it.
std::unique_ptr<grpc::Service> make_keys_service(RegistryServer& server, MemberHooks hooks);

}  // namespace caravan
