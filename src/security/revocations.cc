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

// An entry's reason says whether its date is a cutoff, and whether it closes its block too.
constexpr long kCutoffReason = CRL_REASON_PRIVILEGE_WITHDRAWN;
constexpr long kClosingReason = CRL_REASON_CESSATION_OF_OPERATION;
constexpr uint32_t kBlock = 1024;

long reason_of(const X509_REVOKED* entry) {
  const OpenSsl<ASN1_STRING> reason(static_cast<ASN1_ENUMERATED*>(
      X509_REVOKED_get_ext_d2i(entry, NID_crl_reason, nullptr, nullptr)));
  return reason ? ASN1_ENUMERATED_get(reason.get()) : CRL_REASON_NONE;
}

// How far a list has revoked one name.
struct Reach {
  Reach(const Revocations& list, const Principal& holder) {
    for (bool closed = false;;) {
      const std::string lineage = lineage_of(holder, next_generation);
      if (list.lineages.contains(lineage)) {
        if (list.cutoffs.contains(lineage)) cutoff = std::max(cutoff, list.cutoffs.at(lineage));
        closed |= list.closers.contains(lineage);
        ++next_generation;
      } else if (std::exchange(closed, false)) {
        next_generation = (next_generation + kBlock - 1) / kBlock * kBlock;
      } else {
        break;
      }
    }
  }

  uint32_t next_generation = 0;
  int64_t cutoff = 0;
};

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
    const long reason = reason_of(entry);
    if (reason == kCutoffReason || reason == kClosingReason) revocations.cutoffs[serial] = date;
    if (reason == kClosingReason) revocations.closers.insert(serial);
  }
  return revocations;
}

void append(X509_CRL& list, const std::string& serial, int64_t unix_s, long why) {
  X509_REVOKED* const entry = X509_REVOKED_new();  // The list takes it over.
  X509_REVOKED_set_serialNumber(entry, from_hex(serial).get());
  const OpenSsl<ASN1_STRING> date(ASN1_TIME_set(nullptr, unix_s));
  X509_REVOKED_set_revocationDate(entry, date.get());
  if (why != CRL_REASON_NONE) {
    const OpenSsl<ASN1_STRING> reason(ASN1_ENUMERATED_new());
    ASN1_ENUMERATED_set(reason.get(), why);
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
  closers.insert(other.closers.begin(), other.closers.end());
  for (const auto& [lineage, date] : other.cutoffs) {
    int64_t& known = cutoffs[lineage];
    known = std::max(known, date);
  }
}

void Revocations::revoke(const Principal& holder, uint32_t generation, bool closes) {
  const int64_t now = unix_ms() / 1000;
  for (uint32_t next = 0; (next = generation_for(holder)) <= generation;) {
    const std::string lineage = lineage_of(holder, next);
    lineages[lineage] = cutoffs[lineage] = now;
    if (next / kBlock < generation / kBlock || (closes && next == generation))
      closers.insert(lineage);
  }
}

void Revocations::sign(const Identity& authority) {
  const OpenSsl<X509_CRL> list(X509_CRL_new());
  const OpenSsl<ASN1_STRING> now(X509_gmtime_adj(nullptr, 0));
  X509_CRL_set_version(list.get(), X509_CRL_VERSION_2);
  X509_CRL_set_issuer_name(list.get(), X509_get_subject_name(authority.certificate.get()));
  X509_CRL_set1_lastUpdate(list.get(), now.get());
  X509_CRL_set1_nextUpdate(list.get(), X509_get0_notAfter(authority.certificate.get()));
  for (const auto& [serial, date] : serials) append(*list, serial, date, CRL_REASON_NONE);
  for (const auto& [lineage, date] : lineages) {
    const bool cutoff = cutoffs.contains(lineage);
    const long why = closers.contains(lineage) ? kClosingReason : kCutoffReason;
    append(*list, lineage, cutoff ? cutoffs.at(lineage) : date, cutoff ? why : CRL_REASON_NONE);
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
         std::ranges::includes(closers, other.closers) &&
         std::ranges::all_of(other.cutoffs, reaches);
}

bool Revocations::covers(const Certificate& certificate) const {
  if (serials.contains(certificate.serial) || lineages.contains(certificate.lineage)) return true;
  const uint32_t generation = generation_of(certificate.serial);
  if (generation == 0) return false;  // Every revocation lists that one.
  const Reach reach(*this, certificate.holder);
  return generation < reach.next_generation || certificate.key_made_unix_s <= reach.cutoff;
}

uint32_t Revocations::generation_for(const Principal& holder) const {
  return Reach(*this, holder).next_generation;
}

int64_t Revocations::cutoff_for(const Principal& holder) const {
  return Reach(*this, holder).cutoff;
}

}  // namespace caravan
