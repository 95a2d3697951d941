#include "sim/members.h"

#include "registry/records/entries.h"
#include "registry/records/keys.h"

namespace caravan::sim {

Members::Members(Scheduler& scheduler, Chronicle& chronicle, std::shared_ptr<Store> store,
                 std::function<void()> keep_time)
    : scheduler_(scheduler),
      chronicle_(chronicle),
      store_(std::move(store)),
      keep_time_(std::move(keep_time)) {
  for (size_t member = 0; member < kCount; ++member) {
    members_.at(member) = start();
    scheduler_.spawn([this, member] { run(member); });
  }
}

std::shared_ptr<Presence> Members::start() {
  const DriftingClock clock{.start = Instant(++started_ * 1h)};
  return std::make_shared<Presence>(store_, started_,
                                    [this, clock] { return clock.at(scheduler_.now()); });
}

void Members::restart_all() {
  for (auto& member : members_) member = start();
  answered_.clear();
  restarted_at_ = scheduler_.now();
}

Result<calls::Answer> Members::hear(const std::string& host, const calls::Request& request,
                                    const Presence::Answerer& afresh) {
  size_t& preferred = preferred_[host];
  if (scheduler_.dice().chance(0.1)) preferred = (preferred + 1) % kCount;
  if (preferred == away_) preferred = (preferred + 1) % kCount;
  const Time came_at = scheduler_.now();
  const std::shared_ptr<Presence> member = members_.at(preferred);  // It may restart meanwhile.
  Result<calls::Answer> answer = member->hear(host, request, afresh);
  if (answer.ok() && answer->has_synced() && came_at > restarted_at_)
    answered_[host] = std::max(answered_[host], came_at);
  return answer;
}

void Members::run(size_t member) {
  Dice& dice = scheduler_.dice();
  while (true) {
    keep_time_();
    members_.at(member)->tick().IgnoreError();
    check();
    scheduler_.sleep(Presence::kTickInterval);
    if (!fail || away_ || !dice.chance(0.02)) continue;
    away_ = member;
    scheduler_.sleep(dice.scale(500ms, 12s));
    if (dice.chance(0.5)) members_.at(member) = start();
    away_.reset();
  }
}

// A member may answer from a memory that is up to 2 s old.
void Members::check() {
  for (const auto& [host, at] : answered_) {
    const std::string key = keys::alive(host);
    if (scheduler_.now() - at < kLongestSilence - 2s &&
        !store_->glance({KeyRange::only(key)})->has(key))
      chronicle_.violation("{} is given up, though its heartbeat has just been answered", host);
  }
}

}  // namespace caravan::sim
