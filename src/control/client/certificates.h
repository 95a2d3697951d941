#pragma once

// How renewals and revocations get from the authority's folder to the agents: by way of etcd, where
// each agent looks every few seconds. A list of revocations is also handed to each agent. Both bear
// the authority's signature, and neither is secret.

#include <filesystem>
#include <span>
#include <string>
#include <vector>

#include "control/client/client.h"
#include "security/authority.h"

namespace caravan {

// Which agents have taken something up.
struct Delivery {
  std::vector<std::string> confirmed;
  std::vector<std::string> unreachable;   // They will once they reach etcd.
  std::vector<std::string> unconfirmed;   // They are alive and have not, or may be unable to.
  std::vector<std::string> longer_lived;  // They keep a certificate that outlasts their renewal.
};

// Adds to the list in `directory` what the one in etcd has.
Status fetch_revocations(const Client& client, const std::filesystem::path& directory);
// These two say whether etcd has changed.
//
// Makes the list in etcd and the one in `directory` the same, each with all that either had. From
// then on every member refuses whom it names.
Result<bool> publish_revocations(const Client& client, const std::filesystem::path& directory);
// Passes over a host for which etcd has a better one, which must be valid now.
Result<bool> publish_renewals(const Client& client, std::span<const Issued> hosts);

// All that the registry lists or awaits.
Result<std::set<std::string>> hosts_of_fleet(const Client& client);
Result<std::vector<std::string>> joined_hosts(const Client& client);  // With tokens.

// A key that is made in the second of a revocation is dated in the next. No revocation that follows
// the command which made it may seem to be earlier than that.
void wait_until_key_is_made(const Certificate& certificate);

// Once they are published. These ask the agents themselves, and wait for them for some seconds at
// most. Every host of the fleet must confirm a list, but for those that are just `revoked`, if no
// person is.
Result<Delivery> deliver_revocations(const Client& client, const std::filesystem::path& directory,
                                     const std::set<Principal>& revoked);
Result<Delivery> deliver_renewals(const Client& client, const std::filesystem::path& directory,
                                  std::span<const Issued> hosts);

}  // namespace caravan
