#include "agent/daemon/hook_claims.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <utility>

#include "agent/daemon/native_folder.h"
#include "base/ids.h"

namespace caravan {
namespace {

constexpr size_t kMostKept = 1000;

}  // namespace

HookClaims::HookClaims(const AgentOptions& options)
    : folder_(options.state_dir / "hooks"), file_(options.name) {}

Result<api::HookClaim> HookClaims::claim(const api::HookClaim& wanted) {
  RETURN_IF_ERROR(check_name("roll", wanted.roll()));
  const MutexLock lock(mutex_);
  if (!std::exchange(loaded_, true)) load();
  const auto earlier = std::ranges::find(claims_, wanted.roll(), &api::HookClaim::roll);
  api::HookClaim standing = wanted;
  if (earlier != claims_.end()) {
    if (earlier->turn() >= wanted.turn()) standing = *earlier;
    claims_.erase(earlier);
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
  std::string roll;
  uint32_t turn = 0;
  for (uint64_t claimant = 0; claims_.size() < kMostKept && lines >> roll >> turn >> claimant;) {
    if (!check_name("roll", roll).ok()) continue;
    api::HookClaim& claim = claims_.emplace_back();
    claim.set_roll(roll);
    claim.set_turn(turn);
    claim.set_claimant(claimant);
  }
}

void HookClaims::save() {
  std::string text;
  for (const api::HookClaim& claim : claims_)
    text += fmt::format("{} {} {}\n", claim.roll(), claim.turn(), claim.claimant());
  const std::array whole = {Folder::Extent{0, std::as_bytes(std::span(text))}};
  if (const Status saved = NativeFolder(folder_).write(file_, text.size(), whole); !saved.ok())
    spdlog::warn("the next agent will not know that a roll's hook has run: {}", message_of(saved));
}

}  // namespace caravan
