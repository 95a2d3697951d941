#include "registry/records/clones.h"

#include <absl/strings/str_replace.h>

#include "base/endpoint.h"
#include "registry/records/access.h"
#include "registry/records/keys.h"

namespace caravan {
namespace {

// It has the network of the last agent that called from its own address.
std::string direct_key(const std::string& host) { return keys::host(host) + "direct"; }

std::string ip_of(std::string_view address) {
  const Result<Endpoint> endpoint = Endpoint::parse(address);
  return endpoint.ok() ? endpoint->ip() : "";
}

std::string ip_of_peer(std::string_view peer) {
  const std::string address(peer.substr(peer.find(':') + 1));
  return ip_of(absl::StrReplaceAll(address, {{"%5B", "["}, {"%5D", "]"}}));
}

}  // namespace

Status check_not_a_clone(Store& store, const records::Host& agent, std::string_view peer) {
  const std::string& host = agent.name();
  const std::string ip = ip_of(agent.api_address());
  if (ip == ip_of_peer(peer)) return ok();
  const KeyRange vms = KeyRange::under(keys::vm_on(host));
  ASSIGN_OR_RETURN(const Store::Reply now,
                   store.transact({.reads = {{KeyRange::only(keys::host_record(host))},
                                             {KeyRange::only(direct_key(host))},
                                             {vms, 1}}}));
  const Result<HostEntry> last = host_in(now, host);
  if (!last.ok() || now.within(vms).empty() || ip_of(last->record.api_address()) != ip ||
      last->record.network() == agent.network() ||
      !now.has(direct_key(host), last->record.network()))
    return ok();
  return error(Code::kFailedPrecondition,
               "host '{0}' called from {1}, and this machine calls from {2}, so it may be a clone "
               "of one whose VMs still run; choose another name, or if that machine is gone or is "
               "this one, run `caravan host delete --force {0}`",
               host, ip, ip_of_peer(peer));
}

Status note_origin(Store& store, const records::Host& agent, std::string_view peer) {
  if (ip_of(agent.api_address()) != ip_of_peer(peer)) return ok();
  return store.transact({.writes = {{direct_key(agent.name()), agent.network()}}}).status();
}

}  // namespace caravan
