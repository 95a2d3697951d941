#pragma once

#include <memory>
#include <string>

#include "agent/host/host.h"
#include "proto/agent.pb.h"

namespace caravan {

// One operator's use of a VM's console. Call it without the lock.
class ConsoleSession {
 public:
  explicit ConsoleSession(Host& host) : host_(host) {}

  Result<api::ConsoleReply> exchange(const api::ConsoleRequest& request);

 private:
  Host& host_;
  std::string name_;
  std::weak_ptr<Vm> vm_;
  uint64_t position_ = 0;
};

}  // namespace caravan
