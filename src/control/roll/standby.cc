#include "control/roll/standby.h"

#include <optional>
#include <thread>
#include <utility>

#include "control/roll/roll.h"
#include "control/roll/roll_store.h"

namespace caravan {
namespace {

constexpr Duration kInterval = 250ms;
// A look that takes this long may have met an outage.
constexpr Duration kSlowLook = LeasedKey::kLife / 2;
// A live runner whose lease has lapsed has a new one within this, once etcd answers it.
constexpr Duration kReclaimTime = 2s;
// After an outage it must first find etcd again, and may have to outwait a claim of its own.
constexpr Duration kTimeAfterOutage = 2 * LeasedKey::kLife;

// A takeover interrupts a hook. So that is worth a wait even without an outage, since a member
// whose disk has stalled may revoke a live runner's lease.
bool has_hook_running(Store& store, const std::string& id) {
  const Result<StoredRoll> stored = read_roll(store, id);
  return !stored.ok() || count_hosts(stored->roll, api::RollHost::SERVICING) > 0;
}

}  // namespace

// A lease that has lapsed in an outage says nothing of its holder.
Result<std::unique_ptr<LeasedKey>> stand_by(Store& store, const std::string& id,
                                            const std::atomic<bool>& leaving, const RollLog& log) {
  std::string announced;
  std::optional<Instant> first_missed;
  Instant not_before;
  for (; !leaving; std::this_thread::sleep_for(kInterval)) {
    const Instant began = Clock::now();
    const Result<api::Roll> head = read_roll_head(store, id);
    const bool silent = absl::IsUnavailable(head.status());
    if (silent || Clock::now() - began > kSlowLook) not_before = Clock::now() + kTimeAfterOutage;
    if (silent) continue;
    RETURN_IF_ERROR(head.status());
    if (is_over(*head)) break;
    if (head->runner_alive()) {
      first_missed.reset();
      if (std::exchange(announced, head->runner()) != head->runner())
        log.say(id, fmt::format("standing by while {} runs it", head->runner()));
      continue;
    }
    if (!head->runner().empty() && began < not_before) continue;
    if (!first_missed) first_missed = Clock::now();
    if (began < *first_missed + kReclaimTime && has_hook_running(store, id)) continue;
    auto lease = acquire_runner_lease(store, id);
    if (lease.ok() && *lease != nullptr) return lease;
  }
  return nullptr;
}

}  // namespace caravan
