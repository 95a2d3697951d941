#pragma once

// A cluster's own certificate authority, kept in a folder:
//
//   ca.crt  ca.key                 the authority
//   operator.crt  operator.key     for the command line
//   operator-NAME/                 a folder for one operator, with ca.crt and a pair like that
//   host-NAME.crt  host-NAME.key   for the agent of that name
//   etcd.crt  etcd.key             for etcd's members, if they are to speak TLS
//
// Each holder needs only ca.crt and its own pair. Only issuing needs ca.key.

#include <filesystem>
#include <set>
#include <span>
#include <string>
#include <string_view>

#include "base/status.h"
#include "security/credentials.h"

namespace caravan {

// Makes the folder if need be, an authority, and an operator's identity. ALREADY_EXISTS rather than
// overwrite any of them.
Status init_authority(const std::filesystem::path& directory);

std::filesystem::path folder_of_operator(const std::filesystem::path& directory,
                                         std::string_view name);

// Those whose certificates are in the folder.
struct Holders {
  std::set<std::string> operators;
  std::set<std::string> hosts;
};
Holders holders_in(const std::filesystem::path& directory);

// etcd tells certificates apart by name alone. So a name must be neither one of etcd's own, nor one
// that the folder has given to the other role.
Status check_distinct(const std::filesystem::path& directory, const Principal& holder);

// These replace an earlier pair, which is how one is renewed. `addresses` are the IP addresses and
// DNS names that appear in etcd's URLs.
Status issue_host_certificate(const std::filesystem::path& directory, std::string_view host);
Status issue_operator_certificate(const std::filesystem::path& directory, std::string_view name);
Status issue_etcd_certificate(const std::filesystem::path& directory,
                              std::span<const std::string> addresses);

}  // namespace caravan
