#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/socket.h"
#include "base/units.h"
#include "member/peers.h"
#include "security/credentials.h"

namespace caravan::member {

struct Options {
  static constexpr uint64_t kMostQuotaBytes = 64 * kGiB;

  std::string registry_url() const;  // As other members and `status` find it.
  std::string peer_ip() const;       // Where its peer port listens.

  Peers peers;
  Endpoint listen;
  std::filesystem::path data_dir;
  uint64_t quota_bytes = 4 * kGiB;
  std::optional<Endpoint> http;
  std::filesystem::path certs;
  Security security;
};

// Fails unless the members' certificate names this member's addresses.
Status check_certificate(const Options& options);

// What etcd needs at its first start, beyond what it then keeps in its log.
struct FirstStart {
  std::string members;
  std::string token;  // Empty if it joins a cluster that exists.
};

// It must run in the folder of its socket.
std::vector<std::string> etcd_command(const Options& options, const FirstStart& first);

}  // namespace caravan::member
