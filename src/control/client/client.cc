#include "control/client/client.h"

#include <map>
#include <utility>

#include "base/mutex.h"
#include "control/client/direct.h"
#include "control/client/persons_store.h"
#include "control/client/read_ahead.h"
#include "registry/records/access.h"
#include "registry/recovery/generation.h"
#include "registry/store/etcd_store.h"
#include "security/grpc_security.h"

namespace caravan {

class Client::Channels {
 public:
  std::shared_ptr<grpc::Channel> to(const Security& security, const std::string& host,
                                    const std::string& address) {
    MutexLock lock(mutex_);
    const auto latest = security ? security->credentials() : nullptr;
    if (std::exchange(credentials_, latest) != latest) in_use_.clear();
    // Only a handshake checks the agent's certificate.
    const std::string revoked = security ? security->revocations().pem : "";
    if (std::exchange(revoked_, revoked) != revoked) in_use_.clear();
    if (auto known = find(host, address)) return known;

    lock.unlock();  // Making one takes milliseconds, and a roll has a thousand threads here.
    std::shared_ptr<grpc::Channel> made = channel_to_agent(security, host, address);
    lock.lock();
    if (credentials_ != latest || revoked_ != revoked) return made;
    if (auto known = find(host, address)) return known;
    std::erase_if(in_use_, [](const auto& entry) { return entry.second.expired(); });
    in_use_[{host, address}] = made;
    return made;
  }

 private:
  // One that has failed would refuse calls until its next try, though the agent may be back.
  std::shared_ptr<grpc::Channel> find(const std::string& host, const std::string& address)
      REQUIRES(mutex_) {
    std::shared_ptr<grpc::Channel> known = in_use_[{host, address}].lock();
    return known && known->GetState(false) != GRPC_CHANNEL_TRANSIENT_FAILURE ? known : nullptr;
  }

  Mutex mutex_;
  std::shared_ptr<const Credentials> credentials_ GUARDED_BY(mutex_);
  std::string revoked_ GUARDED_BY(mutex_);
  std::map<std::pair<std::string, std::string>, std::weak_ptr<grpc::Channel>> in_use_
      GUARDED_BY(mutex_);
};

class Client::Unrecorded {
 public:
  std::vector<api::Event> take() {
    const MutexLock lock(mutex_);
    return std::exchange(events_, {});
  }

  void keep(const std::vector<api::Event>& events) {
    const MutexLock lock(mutex_);
    events_.insert(events_.end(), events.begin(), events.end());
  }

 private:
  Mutex mutex_;
  std::vector<api::Event> events_ GUARDED_BY(mutex_);
};

Client::Client(std::shared_ptr<Store> store, Security security, OrdersSent sent)
    : store_(std::move(store)),
      registry_(std::make_shared<Registry>(store_)),
      security_(std::move(security)),
      channels_(std::make_shared<Channels>()),
      unrecorded_(std::make_shared<Unrecorded>()),
      sent_(std::move(sent)) {}

Result<Client> Client::connect(const Settings& settings) {
  if (!settings.agent.empty()) {
    ASSIGN_OR_RETURN(Security identity, identity_for_agent(settings));
    Client client(store_without_members(), std::move(identity));
    client.direct_address_ = settings.agent;
    return client;
  }
  Security security;
  if (!settings.insecure) {
    ASSIGN_OR_RETURN(security, Keyring::of_person(settings.certs));
  }
  ASSIGN_OR_RETURN(auto store, connect_to_etcd(settings.etcd_urls, security));
  auto sent = std::make_shared<std::atomic<bool>>();
  store = with_receipts(std::move(store), sent);
  if (security) store = store_for_person(std::move(store), security);
  return Client(std::move(store), std::move(security), std::move(sent));
}

Client Client::reading_ahead(std::vector<KeyRange> ranges) const {
  Client ahead = *this;
  ahead.store_ = read_ahead(store_, std::move(ranges));
  ahead.registry_ = std::make_shared<Registry>(ahead.store_);
  return ahead;
}

std::string Client::operator_name() const {
  return security_ ? security_->holder().name : kAnonymous;
}

Status Client::record(const std::vector<Deed>& deeds) const {
  std::vector<api::Event> events = unrecorded_->take();
  for (const Deed& deed : deeds) events.push_back(event_of(operator_name(), deed));
  for (const auto batch : batches_of<api::Event>(events, kMostEventsAtOnce)) {
    const Status recorded = record_events(*store_, batch);
    if (absl::IsUnavailable(recorded)) unrecorded_->keep(events);  // Twice is read as once.
    RETURN_IF_ERROR(recorded);
  }
  return ok();
}

Result<HostEntry> Client::host(const std::string& name) const {
  Result<HostEntry> entry = registry_->host(name);
  if (!absl::IsNotFound(entry.status())) return entry;
  RETURN_IF_ERROR(check_nobody_awaited(*store_, fmt::format("tell whether host {} exists", name)));
  return registry_->host(name);  // It may only just have spoken.
}

Result<AgentClient> Client::agent(const std::string& host) const {
  if (is_direct()) return agent(host, direct_address_).directly();
  ASSIGN_OR_RETURN(const HostEntry entry, this->host(host));
  return agent(host, entry.record.api_address(), entry.record.version());
}

AgentClient Client::agent(const std::string& host, const std::string& address,
                          const std::string& version) const {
  return {host, address, channels_->to(security_, host, address), version, security_, sent_};
}

AgentClient Client::direct_agent() const {
  const auto channel = channels_->to(security_, kAnyHost, direct_address_);
  return AgentClient(direct_address_, direct_address_, channel, "", security_, sent_).directly();
}

}  // namespace caravan
