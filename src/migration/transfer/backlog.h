#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "base/ids.h"
#include "migration/policy/heat.h"
#include "migration/transfer/number_run.h"

namespace caravan {

// The private pages of one guest that the destination lacks, sorted by heat.
class Backlog {
 public:
  // It starts with room for no page. This makes room for those below `end`, of `pages` in all.
  void grow_to(uint32_t end, uint32_t pages);

  uint32_t size() const { return size_; }
  // How many times a write has put a page here that the destination had, or shared.
  uint64_t rejoined() const { return rejoined_; }
  uint32_t count(int heat) const { return by_heat_[heat].count(); }
  const Bitmap& unwritten() const { return by_heat_[0]; }

  void add_unwritten(PageNumber page) {
    size_ += by_heat_[heat_of(page)].insert(raw(page)) ? 1 : 0;
  }
  // Returns whether it was not in the backlog before.
  bool add_written(PageNumber page);
  bool erase(PageNumber page);
  // Takes up to `most` neighbouring pages of this heat. Successive calls go round the guest in
  // order.
  NumberRun take(int heat, uint32_t most);
  // Makes `take` go on from here.
  void seek(PageNumber page) { cursors_.fill(raw(page)); }

 private:
  int heat_of(PageNumber page) const;

  std::array<Bitmap, kHeats> by_heat_;
  std::array<uint32_t, kHeats> cursors_{};
  std::vector<uint8_t> writes_;
  uint32_t size_ = 0;
  uint64_t rejoined_ = 0;
};

}  // namespace caravan
