#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <string_view>

#include "base/status.h"

namespace caravan {

// Who a certificate says that its holder is.
struct Principal {
  enum class Role { kOperator, kHost };
  Role role;
  std::string name;

  bool operator==(const Principal&) const = default;
};

std::string describe(const Principal& principal);  // "host 'a'"

// An identity, and the authority that peers' identities must come from. All three are PEM text.
struct Credentials {
  std::string authority;
  std::string certificate;
  std::string key;
};

// Plain text, asked for with --insecure, is the absence of credentials.
using Security = std::optional<Credentials>;
inline constexpr const char* kAnonymous = "anonymous";  // Every operator's name, without them.

// These fail, saying what to do, unless the files in `directory` are a current identity of the
// right role and name, signed by the authority beside them and matching their key.
Result<Credentials> load_operator_credentials(const std::filesystem::path& directory);
Result<Credentials> load_host_credentials(const std::filesystem::path& directory,
                                          std::string_view host);

// Reads a peer's certificate, which TLS has already verified.
Result<Principal> principal_of(std::string_view certificate_pem);

}  // namespace caravan
