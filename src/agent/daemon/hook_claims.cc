#include "agent/daemon/hook_claims.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <sstream>
#include <utility>

#include "agent/daemon/native_folder.h"
#include "base/clock.h"
#include "base/file.h"
#include "base/ids.h"

namespace caravan {
namespace {

constexpr size_t kMostKept = 1000;
// It names the roll whose hook runs, and when the list was begun. An earlier release passes over
// it.
constexpr const char* kLastLine = "~";

}  // namespace

HookClaims::HookClaims(const AgentOptions& options)
    : folder_(options.state_dir / "hooks"), file_(options.name) {}

void HookClaims::open() {
  const MutexLock lock(mutex_);
  load();
  if (kept_since_unix_ms_ != 0 || !claims_.empty()) return;
  kept_since_unix_ms_ = unix_ms();
  // It need not be durable: the next agent would only begin the list again.
  std::error_code failure;
  if (make_folder(folder_).ok() && !std::filesystem::is_other(folder_ / file_, failure))
    std::ofstream(folder_ / file_) << text();
}

Result<api::HookClaim> HookClaims::claim(const api::HookClaim& wanted) {
  RETURN_IF_ERROR(check_name("roll", wanted.roll()));
  const MutexLock lock(mutex_);
  for (const api::HookClaim& other : claims_) {
    if (wanted.running() && other.running() && other.roll() != wanted.roll()) return other;
  }
  api::HookClaim standing = wanted;
  standing.clear_roll_age_ms();
  const auto earlier = std::ranges::find(claims_, wanted.roll(), &api::HookClaim::roll);
  if (earlier != claims_.end()) {
    if (earlier->turn() >= wanted.turn()) standing = *earlier;
    // Only its claimant begins a hook, but whoever sees the host return knows that it has ended.
    if (earlier->turn() == wanted.turn() &&
        (earlier->claimant() == wanted.claimant() || !wanted.running()))
      standing.set_running(wanted.running());
    claims_.erase(earlier);
  } else if (wanted.roll_age_ms() != 0 &&
             std::cmp_less(unix_ms() - kept_since_unix_ms_, wanted.roll_age_ms())) {
    standing.clear_claimant();
    standing.clear_running();
  }
  claims_.push_back(standing);
  if (claims_.size() > kMostKept) claims_.erase(claims_.begin());
  save();  // Even if nothing is new, since a hook may have wiped the folder.
  return standing;
}

void HookClaims::load() {
  std::error_code failure;
  if (!std::filesystem::is_regular_file(folder_ / file_, failure)) return;
  std::ifstream lines(folder_ / file_);
  for (std::string line; claims_.size() <= kMostKept && std::getline(lines, line);) {
    std::istringstream words(line);
    std::string roll;
    uint32_t turn = 0;
    uint64_t claimant = 0;
    if (words >> roll && roll == kLastLine) {
      std::string running;
      words >> running >> kept_since_unix_ms_;
      for (api::HookClaim& claim : claims_) claim.set_running(claim.roll() == running);
    } else if (words >> turn >> claimant && check_name("roll", roll).ok()) {
      api::HookClaim& claim = claims_.emplace_back();
      claim.set_roll(roll);
      claim.set_turn(turn);
      claim.set_claimant(claimant);
    }
  }
}

std::string HookClaims::text() const {
  std::string text;
  std::string running = "~";
  for (const api::HookClaim& claim : claims_) {
    text += fmt::format("{} {} {}\n", claim.roll(), claim.turn(), claim.claimant());
    if (claim.running()) running = claim.roll();
  }
  return text + fmt::format("{} {} {}\n", kLastLine, running, kept_since_unix_ms_);
}

void HookClaims::save() {
  const std::string all = text();
  const std::array whole = {Folder::Extent{0, std::as_bytes(std::span(all))}};
  if (const Status saved = NativeFolder(folder_).write(file_, all.size(), whole); !saved.ok())
    spdlog::warn("the next agent will not know that a roll's hook has run: {}", message_of(saved));
}

}  // namespace caravan
