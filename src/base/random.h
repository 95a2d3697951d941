#pragma once

// Seeded randomness that comes out the same on every host, and hashing.

#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>

namespace caravan {

// A bijection on 64 bits in which every input bit reaches every output bit (SplitMix64's).
constexpr uint64_t mix(uint64_t x) {
  x = (x ^ (x >> 30)) * 0xbf58476d1ce4e5b9;
  x = (x ^ (x >> 27)) * 0x94d049bb133111eb;
  return x ^ (x >> 31);
}

// The `n`th number of the stream that `seed` names.
constexpr uint64_t mix(uint64_t seed, uint64_t n) {
  return mix(mix(seed) + (n + 1) * 0x9e3779b97f4a7c15);
}

// Random bits as a number in [0, 1), or in [0, bound).
constexpr double to_fraction(uint64_t bits) { return static_cast<double>(bits >> 11) * 0x1p-53; }
constexpr uint64_t to_range(uint64_t bits, uint64_t bound) {
  return static_cast<uint64_t>(static_cast<__uint128_t>(bits) * bound >> 64);
}

uint64_t hash_bytes(std::span<const std::byte> bytes, uint64_t seed = 0);
inline uint64_t hash_text(std::string_view text, uint64_t seed = 0) {
  return hash_bytes(std::as_bytes(std::span(text)), seed);
}

// Fills `bytes` with incompressible noise that depends only on `seed`.
void fill_with_noise(std::span<std::byte> bytes, uint64_t seed);

// Page `page` of the generated template that `seed` names: noise, or else zeros.
void generate_template_page(uint64_t seed, double zero_fraction, uint32_t page,
                            std::span<std::byte> out);

// From the operating system: different every time.
uint64_t fresh_seed();

}  // namespace caravan
