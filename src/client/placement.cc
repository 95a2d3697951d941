#include "client/placement.h"

#include <algorithm>

#include "client/hosts.h"

namespace caravan {
namespace {

std::string site_of(const api::Host& host) {
  const auto label = host.labels().find("site");
  return label != host.labels().end() ? label->second : "";
}

}  // namespace

Result<std::string> choose_destination(const std::vector<api::Host>& hosts,
                                       const std::string& source) {
  const auto self = std::ranges::find(hosts, source, &api::Host::name);
  if (self == hosts.end()) {
    return error(Code::kNotFound, "there is no host {}: see `caravan host list`", source);
  }
  const std::string site = site_of(*self);
  const api::Host* best = nullptr;
  for (const api::Host& host : hosts) {
    if (host.name() == source || host.state() != api::Host::READY || site_of(host) != site)
      continue;
    if (best == nullptr || free_bytes(host) > free_bytes(*best)) best = &host;
  }
  if (best != nullptr) return best->name();
  return error(Code::kFailedPrecondition,
               "{} has no ready neighbour{}: uncordon one, or name a destination with --to", source,
               site.empty() ? "" : " at site " + site);
}

}  // namespace caravan
