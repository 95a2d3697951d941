#include "security/revocations.h"

#include <absl/strings/str_split.h>
#include <openssl/err.h>
#include <openssl/x509v3.h>

#include <algorithm>

#include "base/check.h"
#include "base/clock.h"
#include "base/file.h"

namespace caravan {
namespace {

// The reason that an entry gives if its date is a cutoff.
constexpr int kCutoffReason = CRL_REASON_PRIVILEGE_WITHDRAWN;

bool is_cutoff(const X509_REVOKED* entry) {
  const OpenSsl<ASN1_STRING> reason(static_cast<ASN1_ENUMERATED*>(
      X509_REVOKED_get_ext_d2i(entry, NID_crl_reason, nullptr, nullptr)));
  return reason && ASN1_ENUMERATED_get(reason.get()) == kCutoffReason;
}

Result<Revocations> parse_one(std::string_view pem, const X509& authority) {
  const OpenSsl<X509_CRL> list = parse_revocation_list(pem);
  if (!list) return invalid("it is cut short, or is not a list of revocations in PEM");
  if (X509_CRL_verify(list.get(), X509_get0_pubkey(&authority)) != 1) {
    ERR_clear_error();
    const bool damaged =
        X509_NAME_cmp(X509_CRL_get_issuer(list.get()), X509_get_subject_name(&authority)) == 0;
    return error(damaged ? Code::kInvalidArgument : Code::kPermissionDenied,
                 "it is not a list of revocations that the authority has signed");
  }
  Revocations revocations{to_pem(*list)};
  const auto* const entries = X509_CRL_get_REVOKED(list.get());
  for (int i = 0; i < sk_X509_REVOKED_num(entries); ++i) {
    const X509_REVOKED* const entry = sk_X509_REVOKED_value(entries, i);
    const std::string serial = to_hex(*X509_REVOKED_get0_serialNumber(entry));
    const int64_t date = to_unix_s(X509_REVOKED_get0_revocationDate(entry)).value_or(0);
    (is_lineage(serial) ? revocations.lineages : revocations.serials)[serial] = date;
    if (is_cutoff(entry)) revocations.cutoffs[serial] = date;
  }
  return revocations;
}

void append(X509_CRL& list, const std::string& serial, int64_t unix_s, bool cutoff) {
  X509_REVOKED* const entry = X509_REVOKED_new();  // The list takes it over.
  X509_REVOKED_set_serialNumber(entry, from_hex(serial).get());
  const OpenSsl<ASN1_STRING> date(ASN1_TIME_set(nullptr, unix_s));
  X509_REVOKED_set_revocationDate(entry, date.get());
  if (cutoff) {
    const OpenSsl<ASN1_STRING> reason(ASN1_ENUMERATED_new());
    ASN1_ENUMERATED_set(reason.get(), kCutoffReason);
    CHECK(X509_REVOKED_add1_ext_i2d(entry, NID_crl_reason, reason.get(), 0, 0) == 1);
  }
  CHECK(X509_CRL_add0_revoked(&list, entry) == 1);
}

}  // namespace

std::vector<Result<Revocations>> Revocations::parse_each(std::string_view pem,
                                                         const X509& authority) {
  constexpr int kMostLists = 64;  // Each costs the check of a signature.
  constexpr const char* kBegin = "-----BEGIN";
  const std::vector<std::string> texts =
      absl::StrSplit(std::string(pem), absl::MaxSplits(kBegin, kMostLists));
  std::vector<Result<Revocations>> lists;
  for (size_t i = texts.size() > 1 ? 1 : 0; i < texts.size(); ++i)
    lists.push_back(parse_one(kBegin + texts[i], authority));
  return lists;
}

Result<std::optional<std::string>> Revocations::read(const std::filesystem::path& file) {
  // Release 0.1.0 wrote lists of any length.
  for (size_t most = 64 << 10; most <= 256 << 20; most *= 4) {
    Result<std::string> text = read_file(file, most);
    std::error_code unknown;
    const int cause = errno_of(text.status());
    if ((cause == ENOENT || cause == ENOTDIR) && !is_symlink(file, unknown)) return std::nullopt;
    RETURN_IF_ERROR(text.status());
    if (text->size() < most) return *std::move(text);
  }
  return invalid("{} is too long for a list of revocations", file.string());
}

void Revocations::add(const Revocations& other) {
  serials.insert(other.serials.begin(), other.serials.end());
  lineages.insert(other.lineages.begin(), other.lineages.end());
  for (const auto& [lineage, date] : other.cutoffs) {
    int64_t& known = cutoffs[lineage];
    known = std::max(known, date);
  }
}

void Revocations::revoke(const Principal& holder, uint32_t generation) {
  const int64_t now = unix_ms() / 1000;
  for (uint32_t past = 0; past <= generation; ++past)
    lineages.emplace(lineage_of(holder, past), now);
  add({.cutoffs = {{lineage_of(holder, generation), now}}});
}

void Revocations::sign(const Identity& authority) {
  const OpenSsl<X509_CRL> list(X509_CRL_new());
  const OpenSsl<ASN1_STRING> now(X509_gmtime_adj(nullptr, 0));
  X509_CRL_set_version(list.get(), X509_CRL_VERSION_2);
  X509_CRL_set_issuer_name(list.get(), X509_get_subject_name(authority.certificate.get()));
  X509_CRL_set1_lastUpdate(list.get(), now.get());
  X509_CRL_set1_nextUpdate(list.get(), X509_get0_notAfter(authority.certificate.get()));
  for (const auto& [serial, date] : serials) append(*list, serial, date, false);
  for (const auto& [lineage, date] : lineages) {
    const bool cutoff = cutoffs.contains(lineage);
    append(*list, lineage, cutoff ? cutoffs.at(lineage) : date, cutoff);
  }
  CHECK(X509_CRL_sign(list.get(), authority.key.get(), EVP_sha256()) > 0);
  pem = to_pem(*list);
}

bool Revocations::includes(const Revocations& other) const {
  const auto reaches = [&](const Dates::value_type& theirs) {
    const auto ours = cutoffs.find(theirs.first);
    return ours != cutoffs.end() && ours->second >= theirs.second;
  };
  return std::ranges::includes(serials, other.serials, serials.value_comp()) &&
         std::ranges::includes(lineages, other.lineages, lineages.value_comp()) &&
         std::ranges::all_of(other.cutoffs, reaches);
}

bool Revocations::covers(const Certificate& certificate) const {
  if (serials.contains(certificate.serial) || lineages.contains(certificate.lineage)) return true;
  return generation_of(certificate.serial) > 0 &&
         certificate.key_made_unix_s <= cutoff_for(certificate.holder);
}

uint32_t Revocations::generation_for(const Principal& holder) const {
  uint32_t generation = 0;
  while (lineages.contains(lineage_of(holder, generation))) ++generation;
  return generation;
}

int64_t Revocations::cutoff_for(const Principal& holder) const {
  int64_t latest = 0;
  for (uint32_t generation = 0;; ++generation) {
    const std::string lineage = lineage_of(holder, generation);
    if (!lineages.contains(lineage)) return latest;
    if (cutoffs.contains(lineage)) latest = std::max(latest, cutoffs.at(lineage));
  }
}

}  // namespace caravan
