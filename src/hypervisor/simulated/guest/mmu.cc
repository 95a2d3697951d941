#include "hypervisor/simulated/guest/mmu.h"

#include <cstring>
#include <optional>
#include <utility>

namespace caravan {

const std::byte* Mmu::readable(PageNumber page) {
  const FrameId frame = table_.get(page).frame;
  if (arena_.absent(frame)) return nullptr;
  if (!read_set_.kept()) return arena_.read(frame).data();
  copy_page(arena_.read(frame), last_read_.data());
  note_use(page, last_read_);
  return last_read_.data();
}

std::byte* Mmu::writable(PageNumber page) {
  const Mapping mapping = table_.get(page);
  if (!mapping.writable || arena_.absent(mapping.frame)) return nullptr;
  note_use(page, arena_.read(mapping.frame));
  if (read_set_.kept()) copy_page(arena_.read(mapping.frame), before_write_.data());
  return arena_.write(mapping.frame).data();
}

void Mmu::mark_written(PageNumber page) {
  if (read_set_.kept())
    line_log_[page] |= lines_that_differ(before_write_, arena_.read(table_.get(page).frame));
  if (dirty_log_.mark(page)) ++pages_dirtied_;
  unwritten_.erase(raw(page));
}

void Mmu::note_use(PageNumber page, PageView bytes) {
  if (!unwritten_.empty() && (!read_set_.kept() || read_set_.empty())) unwritten_.clear();
  if (const std::optional<uint64_t> first = read_set_.add(page, bytes)) {
    unwritten_[raw(page)] = *first;
  } else if (const auto earlier = unwritten_.find(raw(page)); earlier != unwritten_.end()) {
    const uint64_t found = read_set_.hash(bytes);
    if (std::exchange(earlier->second, found) != found) read_set_.add_change(page, found);
  }
}

bool Mmu::copy(PageNumber page, MutablePageView out) {
  while (true) {
    const FrameId frame = table_.get(page).frame;
    if (arena_.absent(frame)) return false;
    std::memcpy(out.data(), arena_.read(frame).data(), kPageBytes);
    // Once the page has left a frame, another guest may write there. Reading the mapping again,
    // after the bytes, shows whether they were still ours.
    __sync_synchronize();  // GCC will not build std::atomic_thread_fence for ThreadSanitizer.
    if (table_.get(page).frame != frame) continue;
    note_use(page, out);
    return true;
  }
}

}  // namespace caravan
