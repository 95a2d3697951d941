#include "plan/leg_ids.h"

#include <absl/strings/numbers.h>

#include "base/ids.h"

namespace caravan {
namespace {

// An id has 48 bits. The step changes all digits, so that a short beginning still names one leg.
constexpr int kUnusedBits = 16;
constexpr uint64_t kStep = 0x9e3779b97f4b;
constexpr uint64_t kInverse = 0x393dee219263;
static_assert((kStep * kInverse) << kUnusedBits == uint64_t{1} << kUnusedBits);
// So another migration passes for a leg once in 2^32.
constexpr uint64_t kMostLegs = 1 << 16;

std::optional<uint64_t> bits_of(const std::string& id) {
  uint64_t bits = 0;
  if (!id.starts_with("m-") || !absl::SimpleHexAtoi(id.substr(2), &bits)) return std::nullopt;
  return bits;
}

}  // namespace

std::string leg_id(const std::string& order, uint32_t number) {
  return migration_id((bits_of(order).value_or(0) + number * kStep) << kUnusedBits);
}

std::optional<uint32_t> leg_number(const std::string& order, const std::string& id) {
  const uint64_t distance = bits_of(id).value_or(0) - bits_of(order).value_or(0);
  const uint64_t number = (distance * kInverse) << kUnusedBits >> kUnusedBits;
  if (number >= kMostLegs || leg_id(order, number) != id) return std::nullopt;
  return number;
}

}  // namespace caravan
