#include "agent/migrations/late_redirects.h"

#include <algorithm>

#include "agent/migrations/settlement.h"

namespace caravan {
namespace {

constexpr Duration kRetryInterval = 500ms;

bool has_moved_unannounced(const Vm& vm, Instant now) {
  return vm.is<copy_state::Gone>() && vm.runnable() &&
         vm.output().redirects_until() < now + kRedirectFor;
}

bool confirms(const HostRegistry::Located& located, const records::Vm& moved) {
  const auto now = std::ranges::find(located.vms, moved.uid(), &records::Vm::uid);
  return located.complete && now != located.vms.end() && now->host() == moved.host() &&
         now->epoch() == moved.epoch() && std::ranges::count(located.doubted, now->name()) == 0;
}

}  // namespace

bool LateRedirects::renew() {
  Locked locked(host_.lock);
  const Instant asked_at = host_.lock.now();
  std::erase_if(copies_, [&](const auto& vm) {
    return !awaits_outcome(*vm) && !has_moved_unannounced(*vm, asked_at);
  });
  std::vector<records::Vm> moved;
  for (const auto& vm : copies_) {
    const auto entry = std::ranges::find(record_.vms(), raw(vm->metadata().id), &records::Vm::uid);
    if (awaits_outcome(*vm) || entry == record_.vms().end()) continue;
    moved.push_back(*entry);
    moved.back().set_host(record_.status().destination());
    moved.back().set_epoch(entry->epoch() + 1);
  }
  if (moved.empty()) return true;

  locked.unlock();
  const Result<HostRegistry::Located> located = host_.registry.locate_after_loss(moved);
  if (absl::IsUnavailable(located.status())) return false;
  locked.lock();
  for (const records::Vm& vm : moved) {
    const auto copy = std::ranges::find(copies_, vm.uid(),
                                        [](const auto& each) { return raw(each->metadata().id); });
    if (located.ok() && confirms(*located, vm))
      (*copy)->output().prolong_redirect(asked_at + kRedirectFor);
    copies_.erase(copy);
  }
  return true;
}

void LateRedirects::finish() {
  for (Duration waited{}; !renew() && waited < kRedirectFor; waited += kRetryInterval)
    host_.platform.sleep(kRetryInterval);
  const Locked locked(host_.lock);
  copies_.clear();
}

}  // namespace caravan
