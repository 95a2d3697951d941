#include "migration/transfer/share_turns.h"

#include <algorithm>
#include <array>
#include <bit>
#include <map>

namespace caravan {
namespace {

using Word = ShareSet::Word;

// The order's time grows with the draws, and all but a guest's largest few are crumbs.
constexpr size_t kMostDraws = 8;

Bitmap numbers_of(std::span<const wire::Offer::Template> templates, uint32_t numbers) {
  Bitmap found(numbers);
  for (const wire::Offer::Template& range : templates) {
    for (uint32_t page = 0; page < range.pages(); ++page) found.insert(range.first_share() + page);
  }
  return found;
}

std::vector<policy::Sharing::Draw> largest_draws(const std::map<uint32_t, uint64_t>& by_pool) {
  std::vector<policy::Sharing::Draw> draws;
  for (const auto& [pool, frames] : by_pool) draws.push_back({pool, frames});
  std::ranges::stable_sort(draws, std::greater(), &policy::Sharing::Draw::frames);
  draws.resize(std::min(draws.size(), kMostDraws));
  return draws;
}

}  // namespace

void ShareSet::sort() {
  std::ranges::sort(words_, {}, &Word::index);
  std::vector<Word> merged;
  for (const Word& word : words_) {
    if (merged.empty() || merged.back().index != word.index) merged.push_back({word.index});
    merged.back().bits |= word.bits;
  }
  words_ = std::move(merged);
}

// Each guest has two pools, of the shares that it is the first to map: a template's, and others.
policy::Sharing ShareTurns::sharing(const Bitmap& unsent,
                                    std::span<const wire::Offer::Template> templates) const {
  struct Part {
    uint32_t pool;
    uint64_t bits;
  };
  const Bitmap of_templates = numbers_of(templates, unsent.size());
  std::vector<std::vector<Part>> parts(unsent.size() / 64 + 1);
  policy::Sharing sharing;
  for (const Turn& turn : turns_) {
    const auto own_pool = static_cast<uint32_t>(sharing.pools.size());
    sharing.pools.insert(sharing.pools.end(), {{.is_template = true}, {.is_template = false}});
    std::map<uint32_t, uint64_t> drawn;
    for (const auto& [index, mapped] : turn.all) {
      uint64_t fresh = mapped & unsent.word(index);
      for (const Part& part : parts[index]) fresh &= ~part.bits;
      for (const Part& part : std::array{Part{own_pool, fresh & of_templates.word(index)},
                                         Part{own_pool + 1, fresh & ~of_templates.word(index)}}) {
        if (part.bits != 0) parts[index].push_back(part);
      }
      for (const Part& part : parts[index]) {
        if (const int frames = std::popcount(mapped & part.bits)) drawn[part.pool] += frames;
      }
    }
    sharing.guests.push_back({.draws = largest_draws(drawn)});
  }
  return sharing;
}

void ShareTurns::assign(std::span<const GuestIndex> order, const Bitmap& unsent) {
  std::vector<uint64_t> given(unsent.size() / 64 + 1);
  for (const GuestIndex guest : order) {
    std::vector<Word> own;
    for (const auto& [index, mapped] : turns_[guest].all) {
      const uint64_t fresh = mapped & unsent.word(index) & ~given[index];
      if (fresh != 0) own.push_back({index, fresh});
      given[index] |= fresh;
    }
    turns_[guest].all = std::move(own);
  }
}

void ShareTurns::rewind(const Bitmap& unsent) {
  for (Turn& turn : turns_) {
    turn.left.clear();
    turn.count = 0;
    for (const auto& [index, own] : turn.all) {
      const uint64_t bits = own & unsent.word(index);
      if (bits != 0) turn.left.push_back({index, bits});
      turn.count += std::popcount(bits);
    }
    std::ranges::reverse(turn.left);
  }
}

std::optional<ShareId> ShareTurns::take(GuestIndex guest) {
  Turn& turn = turns_[guest];
  if (turn.left.empty()) return std::nullopt;
  Word& word = turn.left.back();
  const ShareId share{word.index * 64 + std::countr_zero(word.bits)};
  if ((word.bits &= word.bits - 1) == 0) turn.left.pop_back();
  --turn.count;
  return share;
}

}  // namespace caravan
