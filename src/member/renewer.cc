#include "member/renewer.h"

#include <utility>

#include "registry/records/keys.h"
#include "security/signer.h"

namespace caravan::member {
namespace {

// As with `caravan certs renew`, a life that was shorter than usual stays so.
Duration next_life(const Certificate& old) {
  return std::min(old.life(), usual_life(Principal::Role::kHost));
}

}  // namespace

bool Renewer::is_ripe(const Certificate& certificate) {
  return certificate.expires_unix_ms - unix_ms() <= next_life(certificate) / 2ms;
}

void Renewer::note(const Certificate& ripe, std::string_view pem) {
  const Duration pause = std::min<Duration>(next_life(ripe) / 20, 1min);
  const MutexLock lock(mutex_);
  Noted& last = hosts_[ripe.holder.name];
  if (last.serial == ripe.serial && Clock::now() < last.at + pause) return;
  if (last.pem.empty()) queue_.push_back(ripe.holder.name);
  last = {std::string(pem), ripe.serial, Clock::now()};
}

Status Renewer::renew_some() {
  constexpr size_t kMostAtOnce = 16;
  std::error_code unknown;
  const bool has_signer = exists(IdentityFiles::of_signer(certs_).certificate, unknown);
  std::vector<std::string> noted;
  {
    const MutexLock lock(mutex_);
    if (!has_signer) {  // One that is brought later then gets to work at once.
      hosts_.clear();
      queue_.clear();
    }
    for (; !queue_.empty() && noted.size() < kMostAtOnce; queue_.pop_front())
      noted.push_back(std::exchange(hosts_[queue_.front()].pem, ""));
  }
  if (noted.empty()) return ok();
  ASSIGN_OR_RETURN(const Signer signer, Signer::read(certs_));
  for (const std::string& pem : noted) RETURN_IF_ERROR(renew(signer, pem));
  return ok();
}

Status Renewer::renew(const Signer& signer, const std::string& pem) {
  const Result<Principal> holder = member_->vet(pem);
  if (!holder.ok() || holder->role != Principal::Role::kHost) return ok();
  ASSIGN_OR_RETURN(const Certificate old, Certificate::parse(pem));
  const KeyRange slot = KeyRange::only(keys::renewal(holder->name));
  const KeyRange record = KeyRange::only(keys::host_record(holder->name));
  ASSIGN_OR_RETURN(const Snapshot found, store_.glance({slot, record}));
  if (!found.has(record.begin)) return ok();  // It has been deleted.

  const OpenSsl<X509> shown = parse_certificate(pem);
  EVP_PKEY& key = *X509_get0_pubkey(shown.get());
  const std::string waiting = found.value_of(slot.begin);
  if (const Result<Certificate> there = Certificate::parse(waiting);
      there.ok() && there->expires_unix_ms > old.expires_unix_ms &&
      is_key_of(key, *parse_certificate(waiting)))
    return ok();
  ASSIGN_OR_RETURN(const std::string renewal,
                   signer.certify_host(holder->name, key, next_life(old), generation_of(old.serial),
                                       old.key_made_unix_s));
  return store_
      .transact({{Condition::not_written_since(slot, found.revision)}, {{slot.begin, renewal}}})
      .status();
}

}  // namespace caravan::member
