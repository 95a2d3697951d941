#include "agent/drain/punctuality.h"

#include <algorithm>
#include <limits>

#include "agent/disks/vm_disks.h"
#include "base/units.h"
#include "hypervisor/disk/overlay.h"
#include "plan/fate.h"
#include "registry/records/entries.h"

namespace caravan {

void Punctuality::expect(const std::vector<Leg>& waves, const SiteView& site) {
  expected_ = loads_of(waves, group_, site);
}

void Punctuality::observe(Host& host) {
  constexpr Duration kInterval = 250ms;
  if (host.lock.now() < next_look_) return;
  next_look_ = host.lock.now() + kInterval;
  std::map<std::string, VmFolder> folders;
  Locked locked(host.lock);
  for (const auto& [name, vm] : host.hypervisor.vms()) {
    const uint64_t first = first_splits_.try_emplace(name, vm->splits()).first->second;
    grown_bytes_[name] = (vm->splits() - std::min(first, vm->splits())) * kPageBytes;
    growth_bytes_per_s_[name] = vm->splits_per_s() * kPageBytes;
    if (vm->disk() == nullptr) continue;
    disks_[name].base = vm->disk()->base_digest();
    folders.emplace(name, host.disks->folder_of(vm->metadata().id));
  }
  locked.unlock();
  for (const auto& [name, folder] : folders) {
    disks_[name].written_bytes = folder.overlay_bytes();
    disks_[name].base_bytes = disk::stored_bytes(folder.path() / disk::kBaseFile);
  }
}

// A dry run may measure several links, and goes by the slowest.
void Punctuality::follow(const api::Migration& leg, Instant now) {
  if (now <= deadline_)
    moved_in_time_.insert(leg.committed_vms().begin(), leg.committed_vms().end());
  const bool dry_run = order_.options().dry_run();
  if (!dry_run && !leg.guests().empty() && !booted_.contains(leg.id())) {
    boot_of_a_vm_ = std::max(boot_of_a_vm(leg), has_booted(leg) ? Duration() : boot_of_a_vm_);
    if (has_booted(leg)) booted_.insert(leg.id());
  }
  if (dry_run ? leg.state() != api::Migration::FITS : leg.remaining_bytes() == 0) return;
  auto rate = static_cast<double>(leg.rate_bytes_per_s());
  if (leg.bandwidth_bits_per_s() > 0)
    rate = std::min(rate, static_cast<double>(leg.bandwidth_bits_per_s()) / 8);
  if (!dry_run) rate = std::min(rate, rate_lately(leg));
  // A new link takes a moment to show its rate, and the last wave's is the better guess until then.
  if (rate == 0 || (!dry_run && bytes_per_s_ > 0 && leg.seconds() < 1 && rate < bytes_per_s_))
    return;
  bytes_per_s_ = dry_run && bytes_per_s_ > 0 ? std::min(bytes_per_s_, rate) : rate;
  round_trip_ = from_seconds(leg.round_trip_ms() / 1e3);
}

// A wave's own figure is what its link can carry. Hosts that are short of processors reach that
// only in bursts.
double Punctuality::rate_lately(const api::Migration& leg) {
  constexpr double kWindowS = 5;
  auto& sent = sent_[leg.id()];
  const uint64_t bytes = (leg.shared_frames_sent() + leg.private_pages_sent()) * kPageBytes;
  if (bytes > 0) sent.emplace_back(leg.seconds(), bytes);
  while (sent.size() > 1 && sent[1].first < leg.seconds() - kWindowS) sent.pop_front();
  if (sent.empty() || leg.seconds() - sent.front().first < kWindowS / 2)
    return std::numeric_limits<double>::infinity();
  return static_cast<double>(bytes - sent.front().second + 1) /
         (leg.seconds() - sent.front().first);
}

std::vector<WaveLoad> Punctuality::loads(const std::vector<Leg>& admitted,
                                         const api::Drain& status) const {
  if (order_.options().dry_run())
    return loads_of(cut_into_waves(admitted, group_, order_, growth_bytes_per_s_), group_,
                    first_site_);
  std::vector<WaveLoad> waves;
  VmNames due(status.waiting_vms().begin(), status.waiting_vms().end());
  for (const api::Migration& leg : status.legs()) {
    if (is_final(leg)) continue;
    if (leg.guests().empty()) {
      due.insert(leg.vms().begin(), leg.vms().end());
    } else if (leg.state() != api::Migration::SUSPENDED && !leg.in_doubt()) {
      waves.push_back(load_of(leg));
    }
  }
  for (const WaveLoad& wave : expected_) {
    if (!due.contains(wave.vms.back().first)) continue;
    for (auto& [vm, bytes] : waves.emplace_back(wave).vms) {
      if (const auto grown = grown_bytes_.find(vm); grown != grown_bytes_.end())
        bytes += grown->second;
    }
  }
  return waves;
}

void Punctuality::judge(const std::vector<Leg>& admitted, Instant now, bool moves_over,
                        api::Drain& status) {
  const bool dry_run = order_.options().dry_run();
  if (!moves_over && status.saves().empty() && (dry_run || bytes_per_s_ == 0)) return;
  std::vector<WaveLoad> waves = loads(admitted, status);
  add_disks(waves, disks_, group_, first_site_, status);
  for (WaveLoad& wave : waves) {
    wave.bytes_per_s = bytes_per_s_;
    wave.round_trip = round_trip_;
    wave.boot_of_a_vm = boot_of_a_vm_;
  }
  const Duration left = dry_run ? order_.deadline_ms() * 1ms : deadline_ - now;
  VmNames punctual = in_time(waves, left, growth_bytes_per_s_);
  for (const api::Migration& save : status.saves()) {
    const api::Migration::State state = save.state();
    if (state == api::Migration::ADMITTING || verdict_on(save) == Resolution::kRefused ||
        state == api::Migration::ABORTED || from_seconds(save.seconds_left()) > left)
      continue;
    (state == api::Migration::COMMITTED ? moved_in_time_ : punctual)
        .insert(save.vms().begin(), save.vms().end());
  }
  for (const api::Census::Guest& guest : group_.guests()) {
    const std::string& vm = guest.name();
    *(punctual.contains(vm) || moved_in_time_.contains(vm) ? status.add_vms_in_time()
                                                           : status.add_vms_late()) = vm;
  }
}

}  // namespace caravan
