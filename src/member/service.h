#pragma once

#include <grpcpp/impl/service_type.h>

#include <functional>
#include <memory>

#include "member/local_etcd.h"
#include "member/pace.h"
#include "registry/calls/server.h"

namespace caravan::member {

// proto/member.proto's service. `describe` gives this member's view.
std::unique_ptr<grpc::Service> make_service(RegistryServer& server, LocalEtcd& etcd,
                                            const PaceKeeper& keeper,
                                            std::function<View()> describe);

}  // namespace caravan::member
