#include "agent/daemon/notice_reader.h"

#include <spdlog/spdlog.h>

#include "base/file.h"
#include "base/threads.h"
#include "base/units.h"

namespace caravan {
namespace {

constexpr Duration kReminderInterval = 24h;

// A copy of a renewal that cannot be read is tried again for as long as it is needed.
std::string text_of(const std::filesystem::path& file) {
  return read_file(file, kMaxPemBytes).value_or("");
}

Status keep(const std::filesystem::path& file, const std::string& pem) {
  RETURN_IF_ERROR(make_folder(file.parent_path()));
  return replace_file(file, pem, 0644);
}

}  // namespace

NoticeReader::NoticeReader(const AgentOptions& options, EventLog& events)
    : options_(options), events_(events) {
  const Security& keyring = options.security;
  if (!keyring) return;
  for (const auto& copy : copies_of_renewal()) keyring->offer_certificate(text_of(copy));
  keyring->read_revocations(copy_with(".crl"));
  serial_ = keyring->certificates().front().serial;
  check_certificates();
  reader_ = own_thread([this] {
    ::pthread_setname_np(::pthread_self(), "notices");
    while (wakeup_.wait(Keyring::kLookInterval)) check_certificates();
  });
}

void NoticeReader::hear(const calls::Notices& notices) {
  cordoned_ = notices.cordoned();
  const Security& keyring = options_.security;
  if (!keyring) return;
  const bool renewed = keyring->offer_certificate(notices.renewal());
  if (keyring->offer_revocations(notices.revocations()) || renewed) wakeup_.signal();
}

Result<bool> NoticeReader::take_revocations(const std::string& pem) {
  const Security& keyring = options_.security;
  if (!keyring || pem.size() > Revocations::kMaxBytes)
    return invalid("it is no list that this agent can take");
  const size_t before = keyring->count_revocations();
  if (const Status whole = keyring->take_lists(pem); !whole.ok())
    return invalid("{}", message_of(whole));
  return keyring->count_revocations() != before;
}

Status NoticeReader::keep_revocations() {
  const MutexLock lock(keeping_);
  const Revocations revoked = options_.security->revocations();
  if (revocations_kept_ == revoked.pem) return ok();
  RETURN_IF_ERROR(keep(copy_with(".crl"), revoked.pem));
  revocations_kept_ = revoked.pem;
  spdlog::info("now refuses {} revoked certificates", revoked.count());
  return ok();
}

void NoticeReader::check_certificates() {
  Keyring& keyring = *options_.security;
  const Status reloaded = keyring.reload();
  if (!keyring.certificates().front().warning().empty()) {
    for (const auto& copy : copies_of_renewal()) keyring.offer_certificate(text_of(copy));
  }
  const Certificate own = keyring.certificates().front();
  if (std::exchange(serial_, own.serial) != own.serial) {
    const std::string what = "its certificate now lasts until " + format_utc(own.expires_unix_ms);
    spdlog::info("{}", what);
    events_.note({"certificate-taken", what});
  }

  std::vector<std::string> warnings = keyring.warnings();
  if (!reloaded.ok()) warnings.push_back("keeps its old certificate: " + message_of(reloaded));
  if (!keep_revocations().ok())
    warnings.push_back(fmt::format("cannot write {}; the next agent will need etcd's copy",
                                   copy_with(".crl").string()));
  if (const Status kept = keep_renewal(); !kept.ok()) {
    warnings.push_back(message_of(kept) +
                       "; copy its renewed certificate to its folder of certificates");
  }
  if (Clock::now() >= next_reminder_) warned_.clear();
  if (warned_.empty()) next_reminder_ = Clock::now() + kReminderInterval;
  for (const std::string& warning : warnings) {
    if (warned_.contains(warning)) continue;
    spdlog::warn("{}", warning);
    events_.note({"certificate-warning", warning});
  }
  warned_ = {warnings.begin(), warnings.end()};
}

Status NoticeReader::keep_renewal() const {
  const std::string pem = options_.security->credentials()->certificate;
  const auto installed = IdentityFiles::of_host(options_.certs, options_.name).certificate;
  if (Certificate::parse(text_of(installed)).value_or(Certificate()).serial == serial_) return ok();
  Status kept;
  for (const auto& copy : copies_of_renewal()) {
    if (text_of(copy) != pem && !keep(copy, pem).ok())
      kept.Update(invalid("cannot write {}", copy.string()));
  }
  return kept;
}

std::vector<std::filesystem::path> NoticeReader::copies_of_renewal() const {
  std::vector copies = {copy_with(".crt")};
  if (!options_.certs.empty())
    copies.push_back(IdentityFiles::of_host(options_.certs / "renewed", options_.name).certificate);
  return copies;
}

std::filesystem::path NoticeReader::copy_with(const std::string& suffix) const {
  return options_.state_dir / (options_.name + suffix);
}

}  // namespace caravan
