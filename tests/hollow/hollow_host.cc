#include "hollow/hollow_host.h"

#include <poll.h>

#include "base/threads.h"
#include "registry/calls/hosts_service.h"

namespace caravan::hollow {

HollowHost::HollowHost(AgentOptions options, uint32_t vms, uint32_t pages)
    : options_(std::move(options)) {
  start_agent().populate(vms, pages);
}

bool HollowHost::is_well() const {
  return !restarting_ && agent_.load()->is_well() &&
         beating_since_.load() > Clock::now() - kAliveInterval;
}

Result<calls::Answer> HollowHost::call(const calls::Request& request) {
  MutexLock lock(mutex_);
  const HostRegistry::Channel latest = connection_;
  lock.unlock();
  return latest(request);
}

Agent& HollowHost::start_agent() {
  const std::string& name = options_.name;
  {
    const MutexLock lock(mutex_);
    connection_ = connect_as_host(options_.etcd_urls, options_.security, hash_text(name)).value();
  }
  const records::Memo memo =
      registries_.empty() ? records::Memo() : registries_.back().membership().memo();
  HostRegistry& registry = registries_.emplace_back(name, channel_);
  registry.membership().take_over(memo, {});

  records::Host record;
  record.set_name(name);
  record.set_version(CARAVAN_VERSION);
  record.set_api_address(Endpoint::of_socket(api_listener_).to_string());
  record.set_data_address(Endpoint::of_socket(data_listener_).to_string());
  record.set_memory_cap_bytes(options_.memory_bytes);
  record.mutable_labels()->insert(options_.labels.begin(), options_.labels.end());
  Result<Incarnation> self;
  insist([&] {
    // An agent looks at what the last one recorded.
    const Status looked = registry.host(name).status();
    return absl::IsUnavailable(looked) ? looked : (self = registry.register_host(record)).status();
  });
  Host host{platform_, lock_, hypervisor_, registry, *self, options_.labels, {}, options_.security};
  Agent& agent = agents_.emplace_back(options_, std::move(host), disk_, tls_, due_);
  agent.catch_up();
  agent_ = &agent;
  return agent;
}

void HollowHost::beat_if_due(Instant now) {
  if (now < due_.load() || beating_since_.load() != kNever) return;
  due_ = kNever;
  beating_since_ = now;
  start_thread([this] {
    if (restarting_ && !serving_) {
      start_agent();
      restarting_ = false;
    }
    Instant unhastened = kNever;
    due_.compare_exchange_strong(unhastened, agent_.load()->beat());
    beating_since_ = kNever;
  });
}

void HollowHost::note_caller() {
  if (serving_.exchange(true)) return;
  start_thread([this] {
    agent_.load()->serve(api_listener_, data_listener_, channel_);
    serving_ = false;
    if (wait_for(api_listener_.get(), POLLIN, 0s) || wait_for(data_listener_.get(), POLLIN, 0s))
      note_caller();
  });
}

void HollowHost::restart() {
  restarting_ = true;
  due_ = Instant();
}

}  // namespace caravan::hollow
