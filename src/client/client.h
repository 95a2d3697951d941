#pragma once

#include <memory>
#include <string>
#include <utility>

#include "base/status.h"
#include "client/agent_client.h"
#include "client/settings.h"
#include "registry/registry.h"
#include "security/credentials.h"

namespace caravan {

// An operator's way into a cluster: the registry, and through it each host's agent. The other
// headers of this folder put the two together.
//
// Thread-safe, and cheap to copy.
class Client {
 public:
  // Reads the certificates. Nothing is contacted until it is needed.
  static Result<Client> connect(const Settings& settings);

  Client(std::shared_ptr<Store> store, Security security)
      : store_(std::move(store)),
        registry_(std::make_shared<Registry>(store_)),
        security_(std::move(security)) {}

  Registry& registry() const { return *registry_; }
  Store& store() const { return *store_; }
  const Security& security() const { return security_; }
  // As agents would log it.
  std::string operator_name() const;

  // Each of these is a new connection: keep it to make many calls.
  Result<AgentClient> agent(const std::string& host) const;
  AgentClient agent(const std::string& host, const std::string& address) const;

 private:
  std::shared_ptr<Store> store_;
  std::shared_ptr<Registry> registry_;
  Security security_;
};

}  // namespace caravan
