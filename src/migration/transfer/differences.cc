#include "migration/transfer/differences.h"

#include <zstd.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "base/check.h"
#include "base/random.h"

namespace caravan {
namespace {

// What is packed starts with a hash of the whole, as it was before anything was subtracted.
constexpr size_t kHashBytes = sizeof(uint64_t);

void flip(std::span<char> bytes, std::string_view by) {
  const size_t size = std::min(bytes.size(), by.size());
  size_t at = 0;
  for (std::array<uint64_t, 2> words{}; at + sizeof words[0] <= size; at += sizeof words[0]) {
    std::memcpy(&words[0], &bytes[at], sizeof words[0]);
    std::memcpy(&words[1], &by[at], sizeof words[1]);
    words[0] ^= words[1];
    std::memcpy(&bytes[at], &words[0], sizeof words[0]);
  }
}

}  // namespace

void Differences::subtract(std::span<const PageNumber> pages, std::span<char> whole) const {
  for (size_t i = 0; i < pages.size(); ++i) {
    if (const auto known = pages_.find(pages[i]); known != pages_.end())
      flip(whole.subspan(i * kPageBytes, kPageBytes), known->second);
  }
  flip(whole.subspan(pages.size() * kPageBytes), state_);
}

void Differences::remember(std::span<const PageNumber> pages, std::string_view whole) {
  for (size_t i = 0; i < pages.size(); ++i) {
    if (pages_.insert_or_assign(pages[i], whole.substr(i * kPageBytes, kPageBytes)).second)
      oldest_first_.push_back(pages[i]);
    if (pages_.size() <= kRememberedPages) continue;
    pages_.erase(oldest_first_.front());
    oldest_first_.pop_front();
  }
  state_ = whole.substr(pages.size() * kPageBytes);
}

std::string Differences::pack(std::span<const PageNumber> pages, std::string_view state,
                              std::span<const std::byte> bytes) {
  std::string whole(reinterpret_cast<const char*>(bytes.data()), bytes.size());
  whole += state;
  std::string difference = whole;
  subtract(pages, difference);
  remember(pages, whole);

  std::string packed(kHashBytes + ZSTD_compressBound(whole.size()), '\0');
  const uint64_t hash = hash_text(whole);
  std::memcpy(packed.data(), &hash, kHashBytes);
  const size_t size = ZSTD_compress(&packed[kHashBytes], packed.size() - kHashBytes,
                                    difference.data(), difference.size(), /*compressionLevel=*/1);
  CHECK(ZSTD_isError(size) == 0);
  packed.resize(kHashBytes + size);
  return packed;
}

std::optional<Differences::Checkpoint> Differences::unpack(std::span<const PageNumber> pages,
                                                           std::string_view packed) {
  uint64_t hash = 0;
  packed.remove_prefix(packed.copy(reinterpret_cast<char*>(&hash), kHashBytes));
  const size_t page_bytes = pages.size() * kPageBytes;
  // The codes for "unknown" and "malformed" are huge.
  const unsigned long long size = ZSTD_getFrameContentSize(packed.data(), packed.size());
  if (size < page_bytes || size > page_bytes + kMostStateBytes) return std::nullopt;
  std::string whole(size, '\0');
  if (ZSTD_decompress(whole.data(), size, packed.data(), packed.size()) != size)
    return std::nullopt;
  subtract(pages, whole);
  if (hash_text(whole) != hash) return std::nullopt;
  remember(pages, whole);
  whole.resize(page_bytes);
  return Checkpoint{state_, std::move(whole)};
}

}  // namespace caravan
