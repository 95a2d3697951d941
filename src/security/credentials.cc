#include "security/credentials.h"

#include "base/check.h"
#include "base/file.h"
#include "base/ids.h"
#include "base/number.h"

namespace caravan {
namespace {

namespace fs = std::filesystem;

constexpr const char* kSeeRenewal = "see `caravan certs renew --help`";
constexpr const char* kMendList = "copy ca.crl there again, or run `caravan certs publish`";

Certificate parse_checked(std::string_view pem) {
  const Result<Certificate> certificate = Certificate::parse(pem);
  CHECK(certificate.ok());
  return *certificate;
}

// Only to see whether it has changed. One that cannot be read is left for `load` to explain.
std::string text_of(const fs::path& path) { return read_file(path, kMaxPemBytes).value_or(""); }

Result<Credentials> load(const fs::path& directory, const IdentityFiles& files) {
  const fs::path authority_path = IdentityFiles::of_authority(directory).certificate;
  ASSIGN_OR_RETURN(const OpenSsl<X509> authority, read_certificate(authority_path));
  ASSIGN_OR_RETURN(const Identity identity, read_identity(files));
  if (!signed_by(authority.get(), identity.certificate.get(), identity.signer.get())) {
    return invalid("{} was not signed by the authority in {}", files.certificate.string(),
                   authority_path.string());
  }
  return Credentials{to_pem(*authority), to_pem(*identity.certificate, identity.signer.get()),
                     to_pem(*identity.key)};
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
  keyring->read_revocations(revocations_file(directory));
  return keyring;
}

Result<Security> Keyring::of_person(const fs::path& directory) {
  const auto files = IdentityFiles::of_operator(directory);
  Result<Security> keyring = open(directory, files);
  if (keyring.ok() && !(*keyring)->holder().is_person())
    keyring = belongs_to(files, (*keyring)->holder());
  if (!keyring.ok()) {
    return error(
        keyring.status().code(),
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
  return error(
      keyring.status().code(),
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
  return error(keyring.status().code(),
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
  return news_;
}

Result<Principal> Keyring::vet(std::string_view certificate_pem) const {
  const Result<Certificate> shown = Certificate::parse(certificate_pem);
  if (!shown.ok()) return Status(Code::kPermissionDenied, shown.status().message());
  RETURN_IF_ERROR(admit(*shown));
  return shown->holder;
}

Status Keyring::admit(const Certificate& certificate) const {
  if (const Status valid = certificate.check_dates(); !valid.ok())
    return {Code::kPermissionDenied, valid.message()};
  RETURN_IF_ERROR(check_unrevoked(certificate));
  // Members and commands ask etcd for its list before they do anything else.
  if (holder_.role != Principal::Role::kHost || certificate.holder.role == Principal::Role::kEtcd)
    return ok();
  const MutexLock lock(mutex_);
  for (const auto& [file, why] : unusable_lists_) {
    if (has_list_ || absl::IsPermissionDenied(why)) continue;
    return error(Code::kPermissionDenied, "{} admits nobody until it knows who is revoked: {}; {}",
                 describe(holder_), message_of(why), kMendList);
  }
  return ok();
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
  if (const Status lists = check_lists(); !lists.ok()) warnings.push_back(message_of(lists));
  const MutexLock lock(mutex_);
  if (revocations_.covers(all.front())) warnings.push_back(message_of(revoked(holder_)));
  return warnings;
}

Status Keyring::check_lists() const {
  const MutexLock lock(mutex_);
  if (unusable_lists_.empty()) return ok();
  const Status& why = unusable_lists_.begin()->second;
  return invalid("{} may not know all who are revoked: {}; copy ca.crl there again",
                 describe(holder_), message_of(why));
}

std::string Keyring::term() const {
  const MutexLock lock(mutex_);
  const Certificate& own = own_and_authority_.front();
  return fmt::format("{} {}", own.issued_unix_ms, own.expires_unix_ms);
}

void Keyring::note_etcd(std::string_view certificate_pem, std::string_view term) {
  std::string both = fmt::format("{}{}", certificate_pem, term);
  const MutexLock lock(mutex_);
  if (both == etcd_noted_) return;
  etcd_noted_ = std::move(both);
  Result<Certificate> shown = Certificate::parse(certificate_pem);
  if (!shown.ok() || shown->holder.role != Principal::Role::kEtcd) return;
  const size_t space = term.find(' ');
  shown->issued_unix_ms =
      parse_number<int64_t>(term.substr(0, space)).value_or(shown->issued_unix_ms);
  shown->expires_unix_ms =
      parse_number<int64_t>(term.substr(space + 1)).value_or(shown->expires_unix_ms);
  etcd_ = *shown;
}

Status Keyring::reload() {
  if (directory_.empty()) return ok();
  Status reloaded = reload_identity();
  std::set<fs::path> files = {revocations_file(directory_)};
  {
    const MutexLock lock(mutex_);
    for (const auto& [file, why] : unusable_lists_) files.insert(file);
  }
  for (const fs::path& file : files) read_revocations(file);
  return reloaded;
}

Status Keyring::reload_identity() {
  const std::string text = text_of(IdentityFiles::of_authority(directory_).certificate) +
                           text_of(files_.certificate) + text_of(files_.key);
  if (const MutexLock lock(mutex_);
      text == files_taken_ && own_and_authority_.front().check_dates().ok())
    return ok();

  ASSIGN_OR_RETURN(const Credentials found, load(directory_, files_));
  const Certificate certificate = parse_checked(found.certificate);
  const Certificate authority = parse_checked(found.authority);
  if (certificate.holder != holder_) return belongs_to(files_, certificate.holder);

  const MutexLock lock(mutex_);
  const std::shared_ptr<const Credentials> before = credentials_;
  const bool new_authority = authority.holder != own_and_authority_.back().holder;
  if (found.authority != before->authority) RETURN_IF_ERROR(authority.check_dates());
  // One of the same key that has expired is usual, since renewals come by another way.
  if (found.certificate != before->certificate &&
      (found.key != before->key || !certificate.expired()))
    RETURN_IF_ERROR(certificate.check_dates());
  if (found.key != before->key && !new_authority && revocations_.covers(certificate))
    return invalid("{} has been revoked; issue another, after `caravan certs publish`",
                   files_.certificate.string());
  if (new_authority) {
    lists_.clear();
    revocations_ = {};
    list_taken_.clear();
  }
  take(found);
  take_if_better(before->certificate);
  if (*credentials_ == *before) credentials_ = before;
  files_taken_ = text;
  return ok();
}

void Keyring::read_revocations(const fs::path& file) {
  const Result<std::optional<std::string>> text = Revocations::read(file);
  Status usable = text.ok() ? ok() : invalid("{}", message_of(text.status()));
  // Once the fleet has a new authority, the process's own copy is empty, or is the old one's.
  const bool own_copy = file != revocations_file(directory_);
  if (const auto pem = text.value_or(std::nullopt); pem && !(own_copy && pem->empty())) {
    if (const Status whole = take_lists(*pem); !whole.ok())
      usable = error(whole.code(), "{}: {}", file.string(), message_of(whole));
  }
  const MutexLock lock(mutex_);
  if (usable.ok() || (absl::IsPermissionDenied(usable) && own_copy)) {
    unusable_lists_.erase(file);
  } else {
    unusable_lists_[file] = usable;
  }
}

bool Keyring::offer_revocations(std::string_view pem) {
  const size_t before = count_revocations();
  if (!pem.empty()) take_lists(pem).IgnoreError();
  return count_revocations() != before;
}

Status Keyring::take_lists(std::string_view pem) {
  if (const MutexLock lock(mutex_); !pem.empty() && (pem == revocations_.pem || pem == list_taken_))
    return ok();
  const std::vector<Result<Revocations>> lists =
      Revocations::parse_each(pem, *parse_certificate(credentials()->authority));
  const MutexLock lock(mutex_);
  Status whole;
  for (const Result<Revocations>& offered : lists) {
    whole.Update(offered.status());
    if (!offered.ok()) continue;
    has_list_ = true;
    const bool news = !revocations_.includes(*offered);
    if (!news && (lists_.size() < 2 || !offered->includes(revocations_))) continue;
    std::erase_if(lists_, [&](const Revocations& list) { return offered->includes(list); });
    lists_.push_back(*offered);
    revocations_.add(*offered);
    revocations_.pem.clear();
    for (const Revocations& list : lists_) revocations_.pem += list.pem;
    if (news) ++news_;
  }
  if (whole.ok()) list_taken_ = pem;
  return whole;
}

bool Keyring::offer_certificate(std::string_view pem) {
  const MutexLock lock(mutex_);
  return take_if_better(pem);
}

bool Keyring::take_if_better(std::string_view certificate_pem) {
  if (certificate_pem.empty() || certificate_pem == credentials_->certificate) return false;
  const Result<Certificate> offered = Certificate::parse(certificate_pem);
  const Certificate& own = own_and_authority_.front();
  if (!offered.ok() || offered->holder != holder_ || !offered->check_dates().ok() ||
      (own.check_dates().ok() && offered->expires_unix_ms <= own.expires_unix_ms)) {
    return false;
  }
  const OpenSsl<X509> certificate = parse_certificate(certificate_pem);
  const OpenSsl<X509> signer = parse_signer(certificate_pem);
  if (!is_key_of(*parse_key(credentials_->key), *certificate) ||
      !signed_by(parse_certificate(credentials_->authority).get(), certificate.get(),
                 signer.get())) {
    return false;
  }
  take({credentials_->authority, to_pem(*certificate, signer.get()), credentials_->key});
  return true;
}

void Keyring::take(Credentials credentials) {
  own_and_authority_ = {parse_checked(credentials.certificate),
                        parse_checked(credentials.authority)};
  credentials_ = std::make_shared<const Credentials>(std::move(credentials));
}

}  // namespace caravan
