#include "security/revocations.h"

#include <openssl/err.h>

#include <algorithm>
#include <ctime>

#include "base/check.h"
#include "base/clock.h"

namespace caravan {

Result<Revocations> Revocations::parse(std::string_view pem, const X509& authority) {
  const OpenSsl<X509_CRL> list = parse_revocation_list(pem);
  if (!list || X509_CRL_verify(list.get(), X509_get0_pubkey(&authority)) != 1) {
    ERR_clear_error();
    return invalid("it is not a list of revocations that the authority has signed");
  }
  Revocations revocations{to_pem(*list)};
  const auto* const entries = X509_CRL_get_REVOKED(list.get());
  for (int i = 0; i < sk_X509_REVOKED_num(entries); ++i) {
    const X509_REVOKED* const entry = sk_X509_REVOKED_value(entries, i);
    const std::string serial = to_hex(*X509_REVOKED_get0_serialNumber(entry));
    (is_lineage(serial) ? revocations.lineages : revocations.serials).insert(serial);
    std::tm date{};
    if (ASN1_TIME_to_tm(X509_REVOKED_get0_revocationDate(entry), &date) == 1)
      revocations.dates[serial] = ::timegm(&date);
  }
  return revocations;
}

Revocations Revocations::sign(const std::set<std::string>& entries, const Identity& authority,
                              const Dates& earlier) {
  const OpenSsl<X509_CRL> list(X509_CRL_new());
  const OpenSsl<ASN1_STRING> now(X509_gmtime_adj(nullptr, 0));
  X509_CRL_set_version(list.get(), X509_CRL_VERSION_2);
  X509_CRL_set_issuer_name(list.get(), X509_get_subject_name(authority.certificate.get()));
  X509_CRL_set1_lastUpdate(list.get(), now.get());
  X509_CRL_set1_nextUpdate(list.get(), X509_get0_notAfter(authority.certificate.get()));
  Revocations made;
  for (const std::string& serial : entries) {
    (is_lineage(serial) ? made.lineages : made.serials).insert(serial);
    X509_REVOKED* const entry = X509_REVOKED_new();  // The list takes it over.
    X509_REVOKED_set_serialNumber(entry, from_hex(serial).get());
    made.dates[serial] = earlier.contains(serial) ? earlier.at(serial) : unix_ms() / 1000;
    const OpenSsl<ASN1_STRING> date(ASN1_TIME_set(nullptr, made.dates[serial]));
    X509_REVOKED_set_revocationDate(entry, date.get());
    CHECK(X509_CRL_add0_revoked(list.get(), entry) == 1);
  }
  CHECK(X509_CRL_sign(list.get(), authority.key.get(), EVP_sha256()) > 0);
  made.pem = to_pem(*list);
  return made;
}

void Revocations::add(const Revocations& other) {
  serials.insert(other.serials.begin(), other.serials.end());
  lineages.insert(other.lineages.begin(), other.lineages.end());
  for (const auto& [entry, date] : other.dates) {
    int64_t& known = dates.emplace(entry, date).first->second;
    known = std::min(known, date);
  }
}

std::optional<int64_t> Revocations::revoked_by_unix_ms(const Certificate& certificate) const {
  if (!covers(certificate)) return std::nullopt;
  const auto date =
      dates.find(lineages.contains(certificate.lineage) ? certificate.lineage : certificate.serial);
  return date == dates.end() ? 0 : (date->second + 1) * 1000;
}

std::set<std::string> Revocations::entries() const {
  std::set<std::string> all = serials;
  all.insert(lineages.begin(), lineages.end());
  return all;
}

bool Revocations::includes(const Revocations& other) const {
  return std::ranges::includes(serials, other.serials) &&
         std::ranges::includes(lineages, other.lineages);
}

uint32_t Revocations::generation_for(const Principal& holder) const {
  uint32_t generation = 0;
  while (lineages.contains(lineage_of(holder, generation))) ++generation;
  return generation;
}

}  // namespace caravan
