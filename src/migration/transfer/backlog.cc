#include "migration/transfer/backlog.h"

#include <bit>

namespace caravan {

void Backlog::grow_to(uint32_t end, uint32_t pages) {
  writes_.reserve(pages);
  writes_.resize(end);
  for (Bitmap& bitmap : by_heat_) {
    bitmap.reserve(pages);
    bitmap.grow_to(end);
  }
}

int Backlog::heat_of(PageNumber page) const { return std::bit_width(writes_[raw(page)]); }

bool Backlog::add_written(PageNumber page) {
  const bool fresh = !erase(page);
  if (heat_of(page) < kHeats - 1) ++writes_[raw(page)];
  add_unwritten(page);
  if (fresh) ++rejoined_;
  return fresh;
}

bool Backlog::erase(PageNumber page) {
  if (!by_heat_[heat_of(page)].erase(raw(page))) return false;
  --size_;
  return true;
}

NumberRun Backlog::take(int heat, uint32_t most) {
  const NumberRun pages = take_run(by_heat_[heat], cursors_[heat], most);
  if (!pages.empty()) cursors_[heat] = pages.last() + 1;
  size_ -= pages.count();
  return pages;
}

}  // namespace caravan
