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
#include <span>
#include <string>
#include <string_view>

#include "base/status.h"

namespace caravan {

// Makes the folder if need be, an authority, and an operator's identity. ALREADY_EXISTS rather than
// overwrite any of them.
Status init_authority(const std::filesystem::path& directory);

std::filesystem::path folder_of_operator(const std::filesystem::path& directory,
                                         std::string_view name);

// These replace an earlier pair, which is how one is renewed. `addresses` are the IP addresses and
// DNS names that appear in etcd's URLs.
Status issue_host_certificate(const std::filesystem::path& directory, std::string_view host);
Status issue_operator_certificate(const std::filesystem::path& directory, std::string_view name);
Status issue_etcd_certificate(const std::filesystem::path& directory,
                              std::span<const std::string> addresses);

}  // namespace caravan
