#pragma once

#include <cstdint>
#include <vector>

#include "base/ids.h"

namespace caravan {

// The guests of one migration. With the longest names, its record still fits one write to etcd.
inline constexpr size_t kMaxMigrating = 4096;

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

}  // namespace caravan
