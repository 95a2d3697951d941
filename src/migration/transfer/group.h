#pragma once

#include <memory>
#include <vector>

#include "hypervisor/vm.h"
#include "migration/transfer/message.h"

namespace caravan {

// Something for each guest of a group.
template <typename T>
class PerGuest : public std::vector<T> {
 public:
  using std::vector<T>::vector;

  T& operator[](GuestIndex guest) { return this->at(raw(guest)); }
  const T& operator[](GuestIndex guest) const { return this->at(raw(guest)); }

  class Indexes {
   public:
    struct Iterator {
      GuestIndex at;
      GuestIndex operator*() const { return at; }
      void operator++() { at = GuestIndex{raw(at) + 1}; }
      bool operator==(const Iterator&) const = default;
    };
    Iterator begin() const { return {GuestIndex{0}}; }
    Iterator end() const { return {GuestIndex{count}}; }
    uint32_t count;
  };
  template <typename Predicate>
  std::vector<GuestIndex> where(Predicate wanted) const {
    std::vector<GuestIndex> found;
    for (const GuestIndex guest : indexes()) {
      if (wanted((*this)[guest])) found.push_back(guest);
    }
    return found;
  }
  std::vector<GuestIndex> all() const {
    return where([](const T&) { return true; });
  }
  Indexes indexes() const { return {static_cast<uint32_t>(this->size())}; }
};

// The VMs that move together.
class Group : public PerGuest<std::shared_ptr<Vm>> {
 public:
  static constexpr int kMaxGuests = 1000;

  using PerGuest::PerGuest;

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
