#include "base/random.h"

#include <sys/random.h>
#include <xxhash.h>
#if defined(__x86_64__)
#include <xxh_x86dispatch.h>  // Picks the widest vectors that this processor has.
#endif

#include <cstring>

#include "base/insist.h"

namespace caravan {

uint64_t hash_bytes(std::span<const std::byte> bytes, uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

void fill_with_noise(std::span<std::byte> bytes, uint64_t seed) {
  const size_t words = bytes.size() / sizeof(uint64_t);
  for (size_t i = 0; i < words; ++i) {
    const uint64_t word = mix(seed, i);
    std::memcpy(&bytes[i * sizeof word], &word, sizeof word);
  }
  if (const auto tail = bytes.subspan(words * sizeof(uint64_t)); !tail.empty()) {
    const uint64_t word = mix(seed, words);
    std::memcpy(tail.data(), &word, tail.size());
  }
}

void generate_template_page(uint64_t seed, double zero_fraction, uint32_t page,
                            std::span<std::byte> out) {
  if (to_fraction(mix(~seed, page)) < zero_fraction) {
    std::memset(out.data(), 0, out.size());
  } else {
    fill_with_noise(out, mix(seed, page));
  }
}

uint64_t fresh_seed() {
  uint64_t seed = 0;
  insist("get random bytes", [&] { return ::getrandom(&seed, sizeof seed, 0) == sizeof seed; });
  return seed;
}

}  // namespace caravan
