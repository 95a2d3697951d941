#include "security/credentials.h"

#include <absl/strings/str_split.h>

#include "base/check.h"
#include "base/file.h"
#include "base/ids.h"

namespace caravan {
namespace {

namespace fs = std::filesystem;

constexpr const char* kSeeRenewal = "see `caravan certs renew --help`";

Certificate parse_checked(std::string_view pem) {
  const Result<Certificate> certificate = Certificate::parse(pem);
  CHECK(certificate.ok());
  return *certificate;
}

std::string text_of(const fs::path& path) {
  return read_file(path, Revocations::kMaxBytes).value_or("");
}

Result<Credentials> load(const fs::path& directory, const IdentityFiles& files) {
  const fs::path authority_path = IdentityFiles::of_authority(directory).certificate;
  ASSIGN_OR_RETURN(const OpenSsl<X509> authority, read_certificate(authority_path));
  ASSIGN_OR_RETURN(const Identity identity, read_identity(files));
  if (!signed_by(authority.get(), identity.certificate.get())) {
    return invalid("{} was not signed by the authority in {}", files.certificate.string(),
                   authority_path.string());
  }
  return Credentials{to_pem(*authority), to_pem(*identity.certificate), to_pem(*identity.key)};
}

Status belongs_to(const IdentityFiles& files, const Principal& holder) {
  return invalid("{} belongs to {}", files.certificate.string(), describe(holder));
}

Status revoked(const Principal& holder) {
  return error(Code::kPermissionDenied, "the certificate of {} has been revoked", describe(holder));
}

}  // namespace

Keyring::Keyring(const Credentials& credentials)
    : holder_(parse_checked(credentials.certificate).holder) {
  take(credentials);
}

Result<Security> Keyring::open(const fs::path& directory, const IdentityFiles& files) {
  ASSIGN_OR_RETURN(const Credentials credentials, load(directory, files));
  const auto keyring = std::make_shared<Keyring>(credentials);
  keyring->directory_ = directory;
  keyring->files_ = files;
  keyring->offer_revocations(text_of(revocations_file(directory)));
  return keyring;
}

Result<Security> Keyring::of_person(const fs::path& directory) {
  const auto files = IdentityFiles::of_operator(directory);
  Result<Security> keyring = open(directory, files);
  if (keyring.ok() && !(*keyring)->holder().is_person())
    keyring = belongs_to(files, (*keyring)->holder());
  if (!keyring.ok()) {
    return invalid(
        "no usable operator's certificate: {}; point --certs at the folder that `caravan certs "
        "init` made",
        message_of(keyring.status()));
  }
  for (const Certificate& certificate : (*keyring)->certificates()) {
    if (const Status valid = certificate.check_dates(); !valid.ok())
      return invalid("{}; {}", message_of(valid), kSeeRenewal);
  }
  return keyring;
}

Result<Security> Keyring::of_host(const fs::path& directory, std::string_view host) {
  RETURN_IF_ERROR(check_name("host", host));
  const auto files = IdentityFiles::of_host(directory, host);
  Result<Security> keyring = open(directory, files);
  if (keyring.ok() && (*keyring)->holder() != Principal{Principal::Role::kHost, std::string(host)})
    keyring = belongs_to(files, (*keyring)->holder());
  if (keyring.ok()) return keyring;
  return invalid(
      "no usable certificate for host '{0}': {1}; make one with `caravan certs issue {2} --host "
      "{0}`",
      host, message_of(keyring.status()), directory.string());
}

Result<Security> Keyring::of_member(const fs::path& directory) {
  const auto files = IdentityFiles::of_etcd(directory);
  Result<Security> keyring = open(directory, files);
  if (keyring.ok() && (*keyring)->holder().role != Principal::Role::kEtcd)
    keyring = belongs_to(files, (*keyring)->holder());
  if (keyring.ok()) return keyring;
  return invalid(
      "no usable certificate for a member: {}; make one with `caravan certs issue {} "
      "--etcd-address IP,...`",
      message_of(keyring.status()), directory.string());
}

std::shared_ptr<const Credentials> Keyring::credentials() const {
  const MutexLock lock(mutex_);
  return credentials_;
}

Revocations Keyring::revocations() const {
  const MutexLock lock(mutex_);
  return revocations_;
}

size_t Keyring::count_revocations() const {
  const MutexLock lock(mutex_);
  return revocations_.serials.size() + revocations_.lineages.size();
}

Result<Principal> Keyring::vet(std::string_view certificate_pem) const {
  const Result<Certificate> shown = Certificate::parse(certificate_pem);
  const Status valid = shown.ok() ? shown->check_dates() : shown.status();
  if (!valid.ok()) return error(Code::kPermissionDenied, "{}", message_of(valid));
  RETURN_IF_ERROR(check_unrevoked(*shown));
  return shown->holder;
}

Status Keyring::check_unrevoked(const Certificate& certificate) const {
  const MutexLock lock(mutex_);
  return revocations_.covers(certificate) ? revoked(certificate.holder) : ok();
}

std::vector<Certificate> Keyring::certificates() const {
  const MutexLock lock(mutex_);
  std::vector<Certificate> all = own_and_authority_;
  if (etcd_) all.push_back(*etcd_);
  return all;
}

std::vector<std::string> Keyring::warnings() const {
  const std::vector<Certificate> all = certificates();
  std::vector<std::string> warnings;
  for (const Certificate& certificate : all) {
    if (const std::string warning = certificate.warning(); !warning.empty())
      warnings.push_back(fmt::format("{}; {}", warning, kSeeRenewal));
  }
  const MutexLock lock(mutex_);
  if (revocations_.covers(all.front())) warnings.push_back(message_of(revoked(holder_)));
  return warnings;
}

void Keyring::note_etcd(std::string_view certificate_pem) {
  const MutexLock lock(mutex_);
  if (certificate_pem == etcd_pem_) return;
  etcd_pem_ = certificate_pem;
  const Result<Certificate> shown = Certificate::parse(certificate_pem);
  if (shown.ok() && shown->holder.role == Principal::Role::kEtcd) etcd_ = *shown;
}

Status Keyring::reload() {
  if (directory_.empty()) return ok();
  const std::string list = text_of(revocations_file(directory_));
  const std::string text = text_of(IdentityFiles::of_authority(directory_).certificate) +
                           text_of(files_.certificate) + text_of(files_.key) + list;
  if (const MutexLock lock(mutex_); text == files_taken_) return ok();

  offer_revocations(list);
  ASSIGN_OR_RETURN(const Credentials found, load(directory_, files_));
  const Certificate certificate = parse_checked(found.certificate);
  if (certificate.holder != holder_) return belongs_to(files_, certificate.holder);

  const MutexLock lock(mutex_);
  const std::shared_ptr<const Credentials> before = credentials_;
  if (found.key != before->key) RETURN_IF_ERROR(certificate.check_dates());
  take(found);
  take_if_later(before->certificate);  // It may be a renewal that came by another way.
  if (*credentials_ == *before) credentials_ = before;
  files_taken_ = text;
  return ok();
}

bool Keyring::offer_revocations(std::string_view pem) {
  constexpr int kMostLists = 64;  // Each costs the check of a signature.
  constexpr const char* kBegin = "-----BEGIN";
  if (const MutexLock lock(mutex_); pem.empty() || pem == revocations_.pem) return false;
  const OpenSsl<X509> authority = parse_certificate(credentials()->authority);
  const std::vector<std::string> texts =
      absl::StrSplit(std::string(pem), absl::MaxSplits(kBegin, kMostLists));
  bool news = false;
  for (const std::string& text : texts) {
    const Result<Revocations> offered = Revocations::parse(kBegin + text, *authority);
    const MutexLock lock(mutex_);
    if (!offered.ok() || revocations_.includes(*offered)) continue;
    std::erase_if(lists_, [&](const Revocations& list) { return offered->includes(list); });
    lists_.push_back(*offered);
    revocations_.add(*offered);
    revocations_.pem.clear();
    for (const Revocations& list : lists_) revocations_.pem += list.pem;
    news = true;
  }
  return news;
}

bool Keyring::offer_certificate(std::string_view pem) {
  const MutexLock lock(mutex_);
  return take_if_later(pem);
}

bool Keyring::take_if_later(std::string_view certificate_pem) {
  if (certificate_pem.empty() || certificate_pem == credentials_->certificate) return false;
  const Result<Certificate> offered = Certificate::parse(certificate_pem);
  if (!offered.ok() || offered->holder != holder_ ||
      offered->expires_unix_ms <= own_and_authority_.front().expires_unix_ms) {
    return false;
  }
  const OpenSsl<X509> certificate = parse_certificate(certificate_pem);
  if (!is_key_of(*parse_key(credentials_->key), *certificate) ||
      !signed_by(parse_certificate(credentials_->authority).get(), certificate.get())) {
    return false;
  }
  take({credentials_->authority, to_pem(*certificate), credentials_->key});
  return true;
}

void Keyring::take(Credentials credentials) {
  own_and_authority_ = {parse_checked(credentials.certificate),
                        parse_checked(credentials.authority)};
  credentials_ = std::make_shared<const Credentials>(std::move(credentials));
}

}  // namespace caravan
