#include "migration/transfer/words.h"

#include <array>
#include <bit>
#include <cstring>

namespace caravan {
namespace {

using Word = uint64_t;
constexpr size_t kWordsInLine = kLineBytes / sizeof(Word);
constexpr size_t kLinesInPage = kPageBytes / kLineBytes;

Word word_at(PageView page, size_t line, size_t word) {
  Word value = 0;
  std::memcpy(&value, &page[line * kLineBytes + word * sizeof(Word)], sizeof(Word));
  return value;
}

std::optional<size_t> encode(PageView page, Lines lines, const auto& word_differs, std::byte* out) {
  std::array<uint8_t, kLinesInPage> masks;
  std::array<Word, kLinesInPage * kWordsInLine> words;
  size_t mask_count = 0;
  size_t word_count = 0;
  for (Lines left = lines; left != 0; left &= left - 1) {
    const size_t line = std::countr_zero(left);
    unsigned mask = 0;
    for (size_t word = 0; word < kWordsInLine; ++word) {
      words[word_count] = word_at(page, line, word);
      const bool differs = word_differs(line, word);
      word_count += differs ? 1 : 0;
      mask |= (differs ? 1U : 0U) << word;
    }
    masks[mask_count++] = mask;
  }
  const size_t size = sizeof lines + mask_count + word_count * sizeof(Word);
  if (size > kMostDifferenceBytes) return std::nullopt;
  std::memcpy(out, &lines, sizeof lines);
  std::memcpy(out + sizeof lines, masks.data(), mask_count);
  std::memcpy(out + sizeof lines + mask_count, words.data(), word_count * sizeof(Word));
  return size;
}

}  // namespace

bool resembles(PageView page, PageView base) {
  for (const size_t line : {5, 27, 50}) {
    for (size_t word = 0; word < kWordsInLine; ++word) {
      if (word_at(page, line, word) == word_at(base, line, word)) return true;
    }
  }
  return false;
}

std::optional<size_t> encode_words(PageView page, PageView base, std::byte* out) {
  const auto differs = [&](size_t line, size_t word) {
    return word_at(page, line, word) != word_at(base, line, word);
  };
  return encode(page, lines_that_differ(page, base), differs, out);
}

std::optional<size_t> encode_lines(PageView page, Lines lines, std::byte* out) {
  if (lines == kAllLines) return std::nullopt;
  return encode(
      page, lines, [](size_t, size_t) { return true; }, out);
}

bool decode_words(std::span<const std::byte>& bytes, PageView base, MutablePageView page) {
  Lines lines = 0;
  if (bytes.size() < sizeof lines) return false;
  std::memcpy(&lines, bytes.data(), sizeof lines);
  const size_t mask_count = std::popcount(lines);
  if (bytes.size() < sizeof lines + mask_count) return false;
  const std::span masks = bytes.subspan(sizeof lines, mask_count);
  bytes = bytes.subspan(sizeof lines + mask_count);

  std::memcpy(page.data(), base.data(), kPageBytes);
  for (const std::byte mask : masks) {
    const size_t line = std::countr_zero(lines);
    lines &= lines - 1;
    for (auto left = std::to_integer<unsigned>(mask); left != 0; left &= left - 1) {
      if (bytes.size() < sizeof(Word)) return false;
      std::memcpy(&page[line * kLineBytes + std::countr_zero(left) * sizeof(Word)], bytes.data(),
                  sizeof(Word));
      bytes = bytes.subspan(sizeof(Word));
    }
  }
  return true;
}

}  // namespace caravan
