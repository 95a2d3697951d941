#pragma once

#include <memory>
#include <string>

#include "base/status.h"
#include "control/client/agent_client.h"
#include "control/client/settings.h"
#include "registry/records/events.h"
#include "registry/registry.h"
#include "registry/store/receipts.h"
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

  Client(std::shared_ptr<Store> store, Security security,
         OrdersSent sent = std::make_shared<std::atomic<bool>>());

  // The same, with the store of read_ahead.h.
  Client reading_ahead(std::vector<KeyRange> ranges) const;

  Registry& registry() const { return *registry_; }
  Store& store() const { return *store_; }
  const Security& security() const { return security_; }
  // As agents would log it.
  std::string operator_name() const;
  // Adds to the fleet's events, in that name. What meets silence is kept, and goes with the next
  // call, so one without deeds says whether all have been recorded.
  Status record(const std::vector<Deed>& deeds = {}) const;
  // Whether it may have changed the fleet, through the registry or an agent.
  bool has_sent_orders() const { return *sent_; }

  // NOT_FOUND only if no host is awaited, since the registry may have forgotten this one.
  Result<HostEntry> host(const std::string& name) const;

  // A connection costs milliseconds of processor time. For as long as one of these is kept, others
  // for the same agent share its connection.
  Result<AgentClient> agent(const std::string& host) const;
  AgentClient agent(const std::string& host, const std::string& address,
                    const std::string& version = "") const;
  AgentClient agent(const api::Host& host) const {
    return agent(host.name(), host.address(), host.version());
  }

  // With Settings::agent, that is the only agent, and the registry refuses everything.
  bool is_direct() const { return !direct_address_.empty(); }
  AgentClient direct_agent() const;  // Whichever host's it is.

 private:
  class Channels;
  class Unrecorded;

  std::shared_ptr<Store> store_;
  std::shared_ptr<Registry> registry_;
  Security security_;
  std::shared_ptr<Channels> channels_;
  std::shared_ptr<Unrecorded> unrecorded_;
  OrdersSent sent_;
  std::string direct_address_;
};

}  // namespace caravan
