#include "client/hosts.h"

#include <algorithm>

#include "base/ids.h"
#include "client/parallel.h"

namespace caravan {
namespace {

api::Host from_record(const records::Host& record) {
  api::Host host;
  host.set_name(record.name());
  host.set_state(api::Host::UNREACHABLE);
  host.set_address(record.api_address());
  *host.mutable_labels() = record.labels();
  host.set_memory_cap_bytes(record.memory_cap_bytes());
  return host;
}

api::Host from_agent(const Client& client, const HostEntry& entry) {
  Result<api::Host> host = client.agent(entry.record).get_host();
  if (!host.ok() || host->name() != entry.record.name()) return from_record(entry.record);
  host->set_address(entry.record.api_address());
  host->set_state(!entry.alive     ? api::Host::UNREACHABLE
                  : entry.cordoned ? api::Host::CORDONED
                                   : api::Host::READY);
  return *host;
}

}  // namespace

Result<std::vector<api::Host>> list_hosts(const Client& client) {
  ASSIGN_OR_RETURN(const std::vector<HostEntry> entries, client.registry().hosts());
  // A host that is known to be down must not slow every listing by a timeout.
  return map_in_parallel(entries, [&](const HostEntry& entry) {
    return entry.alive ? from_agent(client, entry) : from_record(entry.record);
  });
}

Result<api::Host> show_host(const Client& client, const std::string& name) {
  ASSIGN_OR_RETURN(const HostEntry entry, client.registry().host(name));
  return from_agent(client, entry);
}

Result<std::vector<api::Template>> list_templates(const Client& client) {
  ASSIGN_OR_RETURN(std::vector<HostEntry> entries, client.registry().hosts());
  std::erase_if(entries, [](const HostEntry& entry) { return !entry.alive; });
  const auto answers = map_in_parallel(
      entries, [&](const HostEntry& entry) { return client.agent(entry.record).list_templates(); });
  std::vector<api::Template> templates;
  for (const auto& answer : answers) {
    if (answer.ok()) templates.insert(templates.end(), answer->begin(), answer->end());
  }
  std::ranges::stable_sort(templates, {}, &api::Template::name);
  return templates;
}

uint64_t free_bytes(const api::Host& host) {
  const uint64_t taken = (host.frames_used() + host.frames_reserved()) * kPageBytes;
  return host.memory_cap_bytes() - std::min(taken, host.memory_cap_bytes());
}

}  // namespace caravan
