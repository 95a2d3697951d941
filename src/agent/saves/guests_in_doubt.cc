#include "agent/saves/guests_in_doubt.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "base/batches.h"

namespace caravan {
namespace {

// Gives the uids of those that the registry would still resume from a file of an earlier epoch.
Result<std::set<uint64_t>> outdate_files(HostRegistry& registry,
                                         const std::vector<records::Vm>& vms) {
  std::vector<records::Vm> earlier = vms;
  for (records::Vm& vm : earlier) vm.set_epoch(vm.epoch() - 1);
  for (const auto some : batches_of<records::Vm>(earlier, kMaxGroup))
    RETURN_IF_ERROR(registry.spend_saves(some).status());
  // One that is further behind learns its epoch from the host's inventory.
  ASSIGN_OR_RETURN(const std::vector<records::Vm> found, registry.locate(vms));
  std::set<uint64_t> behind;
  for (const records::Vm& record : found) {
    const auto vm = std::ranges::find(vms, record.uid(), &records::Vm::uid);
    if (vm != vms.end() && record.epoch() < vm->epoch()) behind.insert(record.uid());
  }
  return behind;
}

}  // namespace

void GuestsInDoubt::add(const std::shared_ptr<Vm>& vm) {
  vm->metadata().epoch = Epoch{raw(vm->metadata().epoch) + 1};
  vm->activity = Activity::kResuming;
  guests_.push_back(vm);
  spdlog::error("VM {} is {}", vm->name(), kWhy);
}

void GuestsInDoubt::release(const std::shared_ptr<Vm>& vm) {
  if (std::erase(guests_, vm) == 0) return;
  vm->activity = Activity::kNone;
  vm->take_residence();
  spdlog::info("VM {} is no longer stopped for a failed save", vm->name());
}

void GuestsInDoubt::tell_registry() {
  const Guests guests = guests_;
  if (guests.empty()) return;
  std::vector<records::Vm> records;
  for (const auto& vm : guests) records.push_back(host_.record_of(*vm));
  Result<std::set<uint64_t>> behind;
  host_.lock.unlocked([&] { behind = outdate_files(host_.registry, records); });
  for (size_t i = 0; behind.ok() && i < guests.size(); ++i) {
    // It may have been forced to run meanwhile, and be in doubt again.
    const bool same = raw(guests[i]->metadata().epoch) == records[i].epoch();
    if (same && !behind->contains(records[i].uid())) release(guests[i]);
  }
}

void GuestsInDoubt::describe(api::VmList& list) const {
  for (api::Vm& described : *list.mutable_vms()) {
    if (std::ranges::count(guests_, described.name(), &Vm::name) == 0) continue;
    described.set_state(api::Vm::UNKNOWN);
    described.set_note(fmt::format("it is {}", kWhy));
    described.set_has_save(true);
  }
}

}  // namespace caravan
