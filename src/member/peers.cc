#include "member/peers.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <endian.h>
#include <openssl/sha.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <set>

#include "base/endpoint.h"

namespace caravan::member {
namespace {

Result<Peer> parse_peer(const std::string& text, bool tls) {
  const std::pair<std::string, std::string> parts = absl::StrSplit(text, absl::MaxSplits('=', 1));
  const std::string name(absl::StripAsciiWhitespace(parts.first));
  absl::string_view address = absl::StripSuffix(absl::StripAsciiWhitespace(parts.second), "/");
  absl::ConsumePrefix(&address, tls ? "https://" : "http://");
  if (absl::StartsWith(address, tls ? "http://" : "https://")) {
    return invalid("--members: '{}' {}", text,
                   tls ? "is plain text, which needs --insecure" : "does not go with --insecure");
  }
  const Result<HostPort> place = HostPort::parse(std::string(address));
  if (name.empty() || !place.ok() || place->port == 0)
    return invalid("--members: '{}' is not NAME=IP:PORT, as in one=192.0.2.1:2380", text);
  return Peer{name, place->host, place->port, tls};
}

uint64_t etcd_id_of(const std::string& bytes) {
  std::array<unsigned char, SHA_DIGEST_LENGTH> digest{};
  ::SHA1(reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size(), digest.data());
  uint64_t first = 0;
  std::memcpy(&first, digest.data(), sizeof first);
  return be64toh(first);
}

}  // namespace

std::string Peer::url() const {
  return (tls ? "https://" : "http://") + HostPort{host, port}.to_string();
}

Result<Peers> Peers::parse(std::string_view list, const std::string& own_name, bool tls) {
  Peers peers;
  std::set<std::string> seen;
  const std::string text(list);
  for (const absl::string_view item : absl::StrSplit(text, ',', absl::SkipWhitespace())) {
    ASSIGN_OR_RETURN(const Peer peer,
                     parse_peer(std::string(absl::StripAsciiWhitespace(item)), tls));
    for (const std::string& part : {peer.name, peer.url()}) {
      if (!seen.insert(part).second) return invalid("--members has {} twice", part);
    }
    (peer.name == own_name ? peers.self : peers.others.emplace_back()) = peer;
  }
  if (peers.self.name.empty())
    return invalid("--members must list this member too, and has none called '{}'", own_name);
  return peers;
}

std::vector<Peer> Peers::all() const {
  std::vector<Peer> peers = others;
  peers.push_back(self);
  std::ranges::sort(peers, {}, &Peer::name);
  return peers;
}

std::string Peers::to_string() const {
  std::vector<std::string> items;
  for (const Peer& peer : all()) items.push_back(peer.name + "=" + peer.url());
  return absl::StrJoin(items, ",");
}

uint64_t Peers::cluster_id(const std::string& token) const {
  std::set<uint64_t> ids;
  for (const Peer& peer : all()) ids.insert(etcd_id_of(peer.url() + token));
  std::string bytes;
  for (const uint64_t id : ids) {
    const uint64_t big_endian = htobe64(id);
    bytes.append(reinterpret_cast<const char*>(&big_endian), sizeof big_endian);
  }
  return etcd_id_of(bytes);
}

}  // namespace caravan::member
