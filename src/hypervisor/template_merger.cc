#include "hypervisor/template_merger.h"

#include <algorithm>
#include <cstring>

namespace caravan {
namespace {

// Each is compared byte by byte.
constexpr size_t kMostMergesInSlice = 128;

constexpr Duration kLongestStop = 250ms;

}  // namespace

// A guest stops within a step, unless it has no processor just now. It is not worth waiting for
// then.
bool TemplateMerger::stops_at_once(Vm& vm) {
  if (!vm.paused()) vm.execution().end_pause_at(environment_.now() + kLongestStop);
  constexpr int kMostLooks = 10'000;
  for (int looks = 0; looks < kMostLooks; ++looks) {
    if (vm.stopped()) return true;
  }
  return false;
}

bool TemplateMerger::is_due(const Vm& vm) {
  return vm.pages_merged < vm.memory().memory_pages() && vm.is_idle_resident();
}

void TemplateMerger::take_on(const std::vector<std::shared_ptr<Vm>>& vms) {
  replaced_.remove_if([&](const Replaced& replaced) {
    const std::shared_ptr<Vm> vm = replaced.vm.lock();
    if (!vm || vm->inert()) return true;
    if (!vm->is_idle_resident()) return false;
    const Vm::Stop stop(*vm);
    return stops_at_once(*vm);
  });
  due_.clear();
  const FramesLocked locked(store_);
  if (store_.templates().has_claims()) return due_.assign(vms.begin(), vms.end());
  for (const auto& vm : vms) vm->pages_merged = vm->memory().memory_pages();
}

bool TemplateMerger::merge_some() {
  if (due_.empty()) return false;
  const std::shared_ptr<Vm> vm = due_.front().lock();
  if (!vm || !is_due(*vm) || !merge_slice(vm)) due_.pop_front();
  return true;
}

bool TemplateMerger::merge_slice(const std::shared_ptr<Vm>& guest) {
  Vm& vm = *guest;
  GuestMemory& memory = vm.memory();
  TemplateIndex& index = store_.templates();
  std::vector<PageNumber> pages;
  Pins own(store_);
  Pins indexed(store_);
  uint32_t next = vm.pages_merged;
  const uint32_t end = std::min(next + kSliceEntries, memory.memory_pages());
  while (next < end && pages.size() < kMostMergesInSlice) {
    const FramesLocked locked(store_);
    for (const uint32_t last = std::min(next + kEntriesPerHold, end);
         next < last && pages.size() < kMostMergesInSlice; ++next) {
      const FrameId frame = memory.identify(PageNumber{next});
      if (frame == kPrivatePage) continue;
      index.accept_claim(frame);
      const auto claim = index.origin_or_claim(frame);
      if (!claim || index.origin(frame) || memory.mapped_by_kernel()) continue;
      pages.push_back(PageNumber{next});
      own.add(frame);
      indexed.add(index.entries().at(claim->slot).frames[claim->page]);
    }
  }

  std::vector<size_t> alike;
  for (size_t i = 0; i < pages.size(); ++i) {
    const Arena& arena = store_.arena();
    if (std::memcmp(arena.read(own[i]).data(), arena.read(indexed[i]).data(), kPageBytes) == 0) {
      alike.push_back(i);
    } else {
      const FramesLocked locked(store_);
      index.erase(own[i]);
    }
  }
  if (!alike.empty()) {
    const Vm::Stop stop(vm);
    if (!stops_at_once(vm)) return false;
    // If the stop lapses, the guest finds the same bytes in either frame, and can write to neither.
    for (const size_t i : alike) memory.map(pages[i], indexed[i]);
    if (!vm.stopped()) {
      const FramesLocked locked(store_);
      replaced_.emplace_back(guest, store_).pins.add(own.frames());
    }
    // Its faults are served as it resumes, and a pin would make a write take a new frame.
    own.drop(own.size());
    indexed.drop(indexed.size());
  }
  vm.pages_merged = next;
  return true;
}

}  // namespace caravan
