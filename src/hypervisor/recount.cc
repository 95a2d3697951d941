#include "hypervisor/recount.h"

#include <algorithm>

namespace caravan {

Recount::Findings Recount::of(Hypervisor& host) {
  Recount recount(host.store());
  while (recount.count_some(host)) continue;
  return recount.findings();
}

bool Recount::count_some(const Hypervisor& host) {
  const std::vector<std::shared_ptr<Vm>> copies = host.copies();
  const FramesLocked locked(store_);
  for (const auto& vm : copies) {
    if (vm->frames().counted()) continue;
    findings_.wrong += vm->frames().count_some(references_, kSliceEntries);
    return true;
  }
  const uint32_t last = std::min(judged_ + kSliceEntries, store_.capacity());
  while (judged_ < last) judge(FrameId{++judged_});
  if (judged_ < store_.capacity()) return true;
  finish(host);
  return false;
}

void Recount::judge(FrameId frame) {
  const auto origin = store_.templates().origin(frame);
  const bool held = origin && store_.templates().held(origin->slot);
  const uint32_t references = references_[frame] + (held ? 1 : 0);
  if (references != store_.references(frame)) ++findings_.wrong;
  const bool free = store_.free_list().contains(frame);
  if (references > 0 && free) ++findings_.wrong;
  if (references == 0 && !free) ++(store_.pinned(frame) ? only_pinned_ : findings_.leaked);
}

void Recount::finish(const Hypervisor& host) {
  for (const auto& vm : host.copies()) vm->frames().stop_counting();
  const uint64_t used = store_.used();
  if (used + store_.free_list().size() != store_.capacity()) ++findings_.wrong;
  findings_.mapped = used - std::min(used, findings_.leaked + only_pinned_);
}

}  // namespace caravan
