#pragma once

#include <algorithm>
#include <memory>
#include <vector>

#include "base/per_guest.h"
#include "hypervisor/vm.h"
#include "migration/transfer/message.h"

namespace caravan {

inline uint32_t memory_pages(const wire::Offer::Guest& guest) {
  return guest.pages() - guest.disk().pages();
}

inline uint64_t written_blocks(const wire::Offer& offer) {
  uint64_t blocks = 0;
  for (const wire::Offer::Guest& guest : offer.guests()) blocks += guest.disk().written_pages();
  return blocks;
}

// The VMs that move together.
class Group : public PerGuest<std::shared_ptr<Vm>> {
 public:
  static constexpr int kMaxGuests = kMaxMigrating;

  using PerGuest::PerGuest;

  // Guests are lent all or none, since the plan and the commit are the whole group's.
  bool lendable() const {
    return std::ranges::all_of(*this, [](const auto& vm) { return vm->lending() != nullptr; });
  }

  // These turn a peer's numbers into ones that can be trusted.
  Result<GuestIndex> check(uint32_t guest) const {
    if (guest >= size()) return protocol_error("there is no VM {}", guest);
    return GuestIndex{guest};
  }
  Result<GuestIndex> check(const wire::Pages& list) const {
    ASSIGN_OR_RETURN(const GuestIndex guest, check(list.guest()));
    for (const uint32_t page : list.pages()) {
      if (page >= (*this)[guest]->memory().pages())
        return protocol_error("there is no page {}", page);
    }
    return guest;
  }
};

}  // namespace caravan
