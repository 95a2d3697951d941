#pragma once

#include <memory>
#include <string>

#include "proto/calls.pb.h"
#include "registry/calls/grounds.h"
#include "registry/calls/host_registry.h"
#include "registry/registry.h"

namespace caravan {

// The registry's side of host_registry.h, which runs beside etcd. Thread-safe.
//
// It keeps nothing between calls that matters, so any member may get any call, and may die in the
// middle of it. To add a call, give it a line in calls.proto, a rule in authorize.cc, a case in
// host_calls.cc and a method of HostRegistry. If a late copy of it could do harm, give it a fence
// in grounds.cc.
class HostCalls {
 public:
  // A Sync makes `keeper` the host's; see presence.h.
  explicit HostCalls(std::shared_ptr<Store> store, std::string keeper = "")
      : store_(std::move(store)), keeper_(std::move(keeper)) {}

  // `caller` is the host that is known to have sent it. This fails only if etcd does not serve.
  Result<calls::Answer> answer(const std::string& caller, calls::Request request);

  // For a host in this process, which has the name that its requests give.
  HostRegistry::Channel channel() {
    return [this](const calls::Request& request) { return answer(request.host(), request); };
  }

 private:
  Result<calls::Answer> attempt(const std::string& caller, const calls::Request& request,
                                const Grounds& grounds, bool first);

  const std::shared_ptr<Store> store_;
  const std::string keeper_;
};

}  // namespace caravan
