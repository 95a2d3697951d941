#pragma once

// etcd reads the list of revocations only at a handshake, and then goes by the certificate's common
// name. So each generation of a holder's certificates has its own: "ada", "ada#1", "ada#2". A user
// that has been deleted from etcd then never comes back, and nor do its open connections.

#include <cstdint>
#include <string>
#include <string_view>

#include "security/certificate.h"

namespace caravan {

struct EtcdUser {
  static constexpr char kGenerationMark = '#';  // No holder's name has it.

  // For a new certificate.
  static EtcdUser of(const Principal& holder, uint32_t generation);
  // As a certificate has it, which must be sound. Earlier releases gave every generation one name.
  static EtcdUser in(std::string_view certificate_pem);

  Principal holder;
  std::string name;

  auto operator<=>(const EtcdUser&) const = default;
};

}  // namespace caravan
