#include "member/token_text.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include "base/random.h"
#include "proto/joining.pb.h"
#include "security/der.h"

namespace caravan::member {
namespace {

constexpr size_t kChecksumDigits = 8;

std::string checksum_of(std::string_view text) {
  return fmt::format("{:08x}", static_cast<uint32_t>(hash_text(text)));
}

Status damaged() { return invalid("the token is cut short or damaged; copy all of it again"); }

}  // namespace

Result<Token> Token::parse(std::string_view text) {
  std::string word(text);
  std::erase_if(word, [](char c) { return !absl::ascii_isgraph(c); });
  if (!word.starts_with(kPrefix))
    return invalid("that is no token: `caravan token create` prints one, which begins {}", kPrefix);
  word.erase(0, kPrefix.size());
  const std::string body = word.substr(0, word.size() - std::min(word.size(), kChecksumDigits));
  std::string bytes;
  joining::Secret secret;
  if (word != body + checksum_of(body) || !absl::WebSafeBase64Unescape(body, &bytes) ||
      !secret.ParseFromString(bytes))
    return damaged();

  const OpenSsl<X509> authority = from_der(secret.authority(), d2i_X509);
  const OpenSsl<X509> certificate = from_der(secret.certificate(), d2i_X509);
  const OpenSsl<EVP_PKEY> key = from_der(secret.key(), d2i_AutoPrivateKey);
  if (!authority || !certificate || !key || !Certificate::parse(to_pem(*authority)).ok())
    return damaged();
  ASSIGN_OR_RETURN(const Certificate says, Certificate::parse(to_pem(*certificate)));
  if (const Status valid = says.check_dates(); !valid.ok())
    return invalid("{}; `caravan token create` makes another", message_of(valid));
  return Token{secret.etcd_urls(), {to_pem(*authority), to_pem(*certificate), to_pem(*key)}};
}

std::string Token::to_string() const {
  joining::Secret secret;
  secret.set_etcd_urls(etcd_urls);
  secret.set_authority(to_der(*parse_certificate(credentials.authority), i2d_X509));
  secret.set_certificate(to_der(*parse_certificate(credentials.certificate), i2d_X509));
  secret.set_key(to_der(*parse_key(credentials.key), i2d_PrivateKey));
  const std::string body = absl::WebSafeBase64Escape(secret.SerializeAsString());
  return std::string(kPrefix) + body + checksum_of(body);
}

}  // namespace caravan::member
