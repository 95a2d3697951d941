#include "security/certificate.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>
#include <openssl/sha.h>

#include <algorithm>
#include <array>

#include "base/check.h"
#include "base/ids.h"
#include "base/units.h"
#include "security/x509.h"

namespace caravan {
namespace {

using Role = Principal::Role;

constexpr std::array<std::string_view, 6> kRoleNames = {"authority", "etcd", "operator",
                                                        "viewer",    "host", "token"};

constexpr size_t kRandomDigits = 16;
constexpr size_t kLineageDigits = 39;

// Empty unless the subject has exactly one such field.
std::string subject_field(const X509& certificate, int nid) {
  const X509_NAME* const subject = X509_get_subject_name(&certificate);
  const int index = X509_NAME_get_index_by_NID(subject, nid, -1);
  if (index < 0 || X509_NAME_get_index_by_NID(subject, nid, index) >= 0) return "";
  const ASN1_STRING* const value = X509_NAME_ENTRY_get_data(X509_NAME_get_entry(subject, index));
  return {reinterpret_cast<const char*>(ASN1_STRING_get0_data(value)),
          static_cast<size_t>(ASN1_STRING_length(value))};
}

Result<int64_t> when_key_was_made(const X509& certificate) {
  const OpenSsl<PKEY_USAGE_PERIOD> period(static_cast<PKEY_USAGE_PERIOD*>(
      X509_get_ext_d2i(&certificate, NID_private_key_usage_period, nullptr, nullptr)));
  return to_unix_s(period ? period->notBefore : nullptr);
}

}  // namespace

std::string_view name_of(Role role) { return kRoleNames.at(raw(role)); }

std::string describe(const Principal& principal) {
  if (principal.role == Role::kAuthority) return "the authority";
  if (principal.role == Role::kEtcd) return "etcd";
  return fmt::format("{} '{}'", name_of(principal.role), principal.name);
}

std::string describe(const std::set<Principal>& principals) {
  std::string text;
  for (const Principal& one : principals) text += (text.empty() ? "" : ", ") + describe(one);
  return text;
}

std::vector<std::string> hosts_among(const std::set<Principal>& principals) {
  std::vector<std::string> hosts;
  for (const Principal& one : principals) {
    if (one.role == Role::kHost) hosts.push_back(one.name);
  }
  return hosts;
}

Status needs_an_operator(const Principal& caller) {
  return error(Code::kPermissionDenied,
               "this needs an operator's certificate, and the one shown belongs to {}",
               describe(caller));
}

Duration usual_life(Role role) {
  if (role == Role::kAuthority) return 10 * 365 * 24h;
  return role == Role::kHost || role == Role::kEtcd ? 365 * 24h : 90 * 24h;
}

uint32_t generation_of(std::string_view serial) {
  serial.remove_suffix(std::min(serial.size(), kRandomDigits));
  uint32_t generation = 0;
  return absl::SimpleHexAtoi(std::string(serial), &generation) ? generation : 0;
}

std::string lineage_of(const Principal& holder, uint32_t generation) {
  const std::string text = fmt::format("{} {} {}", name_of(holder.role), generation, holder.name);
  std::array<unsigned char, SHA256_DIGEST_LENGTH> hash{};
  SHA256(reinterpret_cast<const unsigned char*>(text.data()), text.size(), hash.data());
  return fmt::format("1{:02x}", fmt::join(hash, "")).substr(0, kLineageDigits);
}

bool is_lineage(std::string_view serial) { return serial.size() == kLineageDigits; }

Result<Certificate> Certificate::parse(std::string_view pem) {
  const OpenSsl<X509> parsed = parse_certificate(pem);
  if (!parsed) return invalid("it is not a PEM certificate");
  const auto* const role =
      std::ranges::find(kRoleNames, subject_field(*parsed, NID_organizationalUnitName));
  // Release 0.1.0 wrote "ada#1" for a name that had been revoked before.
  const std::string common_name = subject_field(*parsed, NID_commonName);
  const std::string name = common_name.substr(0, common_name.find('#'));
  if (role == kRoleNames.end() || name.empty())
    return invalid("it does not give its holder's role and name");
  ASSIGN_OR_RETURN(const int64_t start, to_unix_s(X509_get0_notBefore(parsed.get())));
  ASSIGN_OR_RETURN(const int64_t end, to_unix_s(X509_get0_notAfter(parsed.get())));
  const Principal holder{static_cast<Role>(role - kRoleNames.begin()), name};
  const std::string serial = to_hex(*X509_get0_serialNumber(parsed.get()));
  const int64_t issued = start + kClockSkew / 1s;
  return Certificate{.holder = holder,
                     .serial = serial,
                     .issued_unix_ms = issued * 1000,
                     .expires_unix_ms = end * 1000,
                     .lineage = lineage_of(holder, generation_of(serial)),
                     .key_made_unix_s = when_key_was_made(*parsed).value_or(issued)};
}

bool Certificate::due() const {
  constexpr int64_t kNoticeMs = 30 * 24h / 1ms;
  return expires_unix_ms - unix_ms() <= std::min(kNoticeMs, (expires_unix_ms - issued_unix_ms) / 3);
}

Status Certificate::check_dates() const {
  if (expired()) {
    return invalid("the certificate of {} expired at {}", describe(holder),
                   format_utc(expires_unix_ms));
  }
  if (const int64_t start = issued_unix_ms - kClockSkew / 1ms; unix_ms() < start) {
    return invalid(
        "the certificate of {} is not valid until {}, so this machine's clock may be wrong",
        describe(holder), format_utc(start));
  }
  return ok();
}

std::string Certificate::warning() const {
  if (const Status valid = check_dates(); !valid.ok() || !due()) return message_of(valid);
  return fmt::format("the certificate of {} expires at {}", describe(holder),
                     format_utc(expires_unix_ms));
}

}  // namespace caravan
