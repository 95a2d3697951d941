#pragma once

// The members of a cluster, as --members lists them.

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"

namespace caravan::member {

struct Peer {
  std::string name;
  std::string host;  // An IP address or a DNS name.
  uint16_t port = 0;
  bool tls = true;

  std::string url() const;
};

struct Peers {
  // "one=192.0.2.1:2380,two=https://192.0.2.2:2380", of which `own_name` must be one.
  static Result<Peers> parse(std::string_view list, const std::string& own_name, bool tls);

  std::vector<Peer> all() const;  // By name.
  std::string to_string() const;  // As etcd takes it.
  // The id that etcd gives a cluster which these form with this token.
  uint64_t cluster_id(const std::string& token) const;

  Peer self;
  std::vector<Peer> others;
};

}  // namespace caravan::member
