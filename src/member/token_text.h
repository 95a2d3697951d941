#pragma once

// A token for joining is an identity of its own, with a role that can do nothing else. So a member
// still answers no stranger, the token ends with its certificate, and its holder knows the
// authority before it trusts a member.

#include <string>
#include <string_view>

#include "security/credentials.h"

namespace caravan::member {

struct Token {
  static constexpr std::string_view kPrefix = "caravan-token-";

  // It may have been wrapped, or saved with a byte order mark. Fails if it has expired.
  static Result<Token> parse(std::string_view text);
  std::string to_string() const;  // One word, which no shell needs quoted.

  std::string etcd_urls;
  Credentials credentials;
};

}  // namespace caravan::member
