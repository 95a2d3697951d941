#include "hypervisor/simulated/guest/mmu.h"

#include <cstring>

namespace caravan {

const std::byte* Mmu::readable(PageNumber page) {
  const FrameId frame = table_.get(page).frame;
  if (arena_.absent(frame)) return nullptr;
  read_set_.add(page, arena_.read(frame));
  return arena_.read(frame).data();
}

std::byte* Mmu::writable(PageNumber page) {
  const Mapping mapping = table_.get(page);
  if (!mapping.writable || arena_.absent(mapping.frame)) return nullptr;
  read_set_.add(page, arena_.read(mapping.frame));
  return arena_.write(mapping.frame).data();
}

void Mmu::mark_written(PageNumber page) {
  if (dirty_log_.mark(page)) ++pages_dirtied_;
}

bool Mmu::copy(PageNumber page, MutablePageView out) const {
  while (true) {
    const FrameId frame = table_.get(page).frame;
    if (arena_.absent(frame)) return false;
    std::memcpy(out.data(), arena_.read(frame).data(), kPageBytes);
    // Once the page has left a frame, another guest may write there. Reading the mapping again,
    // after the bytes, shows whether they were still ours.
    __sync_synchronize();  // GCC will not build std::atomic_thread_fence for ThreadSanitizer.
    if (table_.get(page).frame != frame) continue;
    read_set_.add(page, out);
    return true;
  }
}

}  // namespace caravan
