#pragma once

#include <array>
#include <atomic>
#include <cstdint>

#include "base/endpoint.h"

namespace caravan {

// An Endpoint in shared memory, with one writer at a time. A reader never waits, not even for a
// writer that has died halfway. Zeros are the default Endpoint.
class SharedEndpoint {
 public:
  void store(Endpoint endpoint) {
    Words words = {endpoint.pack()};
    endpoint.ipv6().copy(reinterpret_cast<char*>(&words[1]), kIpv6Bytes);
    for (size_t i = 0; i < words.size(); ++i) copies_[(stores_ + 1) % 2][i] = words[i];
    ++stores_;
  }

  Endpoint load() const {
    while (true) {
      const uint64_t stores = stores_;
      Words words;
      for (size_t i = 0; i < words.size(); ++i) words[i] = copies_[stores % 2][i];
      if (stores != stores_) continue;
      const bool ipv6 = words[0] >= kIpv6;
      return Endpoint::unpack(words[0],
                              {reinterpret_cast<const char*>(&words[1]), ipv6 ? kIpv6Bytes : 0});
    }
  }

  // For a field of one word. An IPv4 address is packed into it, and an IPv6 one is kept here. A
  // guest of 0.1.0 reads the latter as 0.0.0.0:0, where its clients find nobody.
  uint64_t word_for(Endpoint endpoint) {
    if (!endpoint.is_ipv6()) return endpoint.pack();
    store(endpoint);
    return kIpv6;
  }
  Endpoint named_by(uint64_t word) const { return word == kIpv6 ? load() : Endpoint::unpack(word); }

 private:
  using Words = std::array<uint64_t, 3>;
  static constexpr size_t kIpv6Bytes = 16;
  static constexpr uint64_t kIpv6 = uint64_t{1} << 48;  // Above every packed IPv4 address.

  std::atomic<uint64_t> stores_ = 0;
  std::array<std::array<std::atomic<uint64_t>, 3>, 2> copies_{};
};

}  // namespace caravan
