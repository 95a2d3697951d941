#include "agent/daemon/notice_reader.h"

#include <spdlog/spdlog.h>

#include "base/file.h"
#include "base/units.h"

namespace caravan {
namespace {

constexpr Duration kReminderInterval = 24h;

}  // namespace

NoticeReader::NoticeReader(const AgentOptions& options, Registry& registry, EventLog& events)
    : options_(options), registry_(registry), events_(events) {
  if (const Security& keyring = options.security) {
    keyring->offer_certificate(read_file(copy_with(".crt"), Revocations::kMaxBytes).value_or(""));
    keyring->offer_revocations(read_file(copy_with(".crl"), Revocations::kMaxBytes).value_or(""));
    serial_ = keyring->certificates().front().serial;
    check_certificates();
  }
  reader_ = std::jthread([this] {
    ::pthread_setname_np(::pthread_self(), "notices");
    while (ending_.wait(Keyring::kLookInterval)) look().IgnoreError();
  });
}

Status NoticeReader::look() {
  const MutexLock lock(mutex_);
  const Security& keyring = options_.security;
  if (keyring)
    check_certificates();  // First, since etcd may refuse the certificate that is in use.
  ASSIGN_OR_RETURN(const Notices notices, registry_.notices_for(options_.name));
  cordoned_ = notices.cordoned;
  if (!keyring) return ok();

  if (keyring->offer_certificate(notices.renewal))
    keep(".crt", keyring->credentials()->certificate);
  keyring->offer_revocations(notices.revocations);
  keep_revocations();
  check_certificates();
  return ok();
}

Status NoticeReader::take_revocations(const std::string& pem) {
  const Security& keyring = options_.security;
  if (!keyring || pem.size() > Revocations::kMaxBytes)
    return invalid("it is no list that this agent can take");
  ASSIGN_OR_RETURN(const Revocations list,
                   Revocations::parse(pem, *parse_certificate(keyring->credentials()->authority)));
  keyring->offer_revocations(list.pem);
  keep_revocations();
  return ok();
}

void NoticeReader::keep_revocations() {
  const MutexLock lock(keeping_);
  const Revocations revoked = options_.security->revocations();
  if (std::exchange(revocations_kept_, revoked.pem) == revoked.pem) return;
  keep(".crl", revoked.pem);
  spdlog::info("now refuses {} revoked certificates", revoked.serials.size());
}

void NoticeReader::check_certificates() {
  Keyring& keyring = *options_.security;
  const Status reloaded = keyring.reload();
  const Certificate own = keyring.certificates().front();
  if (std::exchange(serial_, own.serial) != own.serial) {
    const std::string what = "its certificate now lasts until " + format_utc(own.expires_unix_ms);
    spdlog::info("{}", what);
    events_.note({"certificate-taken", what});
  }

  std::vector<std::string> warnings = keyring.warnings();
  if (!reloaded.ok()) warnings.push_back("keeps its old certificate: " + message_of(reloaded));
  if (Clock::now() >= next_reminder_) warned_.clear();
  if (warned_.empty()) next_reminder_ = Clock::now() + kReminderInterval;
  for (const std::string& warning : warnings) {
    if (warned_.contains(warning)) continue;
    spdlog::warn("{}", warning);
    events_.note({"certificate-warning", warning});
  }
  warned_ = {warnings.begin(), warnings.end()};
}

void NoticeReader::keep(const std::string& suffix, const std::string& pem) const {
  Status kept = make_folder(options_.state_dir);
  kept.Update(replace_file(copy_with(suffix), pem, 0644));
  if (!kept.ok()) spdlog::warn("{}; the next agent will need etcd's copy", message_of(kept));
}

std::filesystem::path NoticeReader::copy_with(const std::string& suffix) const {
  return options_.state_dir / (options_.name + suffix);
}

}  // namespace caravan
