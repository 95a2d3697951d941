#include "client/client.h"

#include "base/check.h"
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

std::string Client::operator_name() const {
  if (!security_) return kAnonymous;
  const Result<Principal> self = principal_of(security_->certificate);
  CHECK(self.ok());
  return self->name;
}

Result<AgentClient> Client::agent(const std::string& host) const {
  ASSIGN_OR_RETURN(const HostEntry entry, registry_->host(host));
  return agent(host, entry.record.api_address());
}

AgentClient Client::agent(const std::string& host, const std::string& address) const {
  return {host, address, channel_to_agent(security_, host, address)};
}

}  // namespace caravan
