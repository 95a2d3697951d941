#include "client/client.h"

#include "registry/etcd_store.h"
#include "security/grpc_security.h"

namespace caravan {

Result<Client> Client::connect(const Settings& settings) {
  Security security;
  if (!settings.insecure) {
    ASSIGN_OR_RETURN(security, load_operator_credentials(settings.certs));
  }
  ASSIGN_OR_RETURN(auto store, connect_to_etcd(settings.etcd_urls, security));
  return Client(std::move(store), std::move(security));
}

Result<AgentClient> Client::agent(const std::string& host) const {
  ASSIGN_OR_RETURN(const HostEntry entry, registry_->host(host));
  return agent(entry.record);
}

AgentClient Client::agent(const records::Host& host) const {
  return {host.name(), host.api_address(),
          channel_to_agent(security_, host.name(), host.api_address())};
}

}  // namespace caravan
