#include "sim/life.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <cstring>

namespace caravan::sim {
namespace {

Life::Word first_word(PageView page) {
  Life::Word word = 0;
  std::memcpy(&word, page.data(), sizeof word);
  return word;
}

Origin snapshot(const Copy& copy) {
  const uint32_t pages = copy.region().pages();
  const auto bytes = std::make_shared<std::vector<std::byte>>();
  for (uint32_t page = 0; page < pages; ++page) {
    const PageView view = copy.arena().read(copy.frame(page));
    bytes->insert(bytes->end(), view.begin(), view.end());
  }
  return {pages, [bytes](uint32_t page, MutablePageView out) {
            std::memcpy(out.data(), &(*bytes)[page * kPageBytes], kPageBytes);
          }};
}

}  // namespace

void Life::begin(const Copy& first) {
  if (!origin) origin = snapshot(first);
  write_faults.resize(origin->pages);
  std::array<std::byte, kPageBytes> bytes{};
  for (uint32_t page = 0; page < kClientPages; ++page) {
    origin->load(page, bytes);
    possible[page] = {first_word(bytes)};
  }
}

std::string Life::find_difference(const Copy& copy) const {
  const uint64_t steps_taken = copy.control().cpu.steps;
  Twin twin(spec, *origin, steps_taken, index, count);
  for (uint32_t page = 0; page < twin.pages(); ++page) {
    if (copy.arena().absent(copy.frame(page))) continue;
    const PageView actual = copy.arena().read(copy.frame(page));
    const size_t from = page < kClientPages ? sizeof(Word) : 0;
    if (from > 0 && std::ranges::count(possible[page], first_word(actual)) == 0) {
      return fmt::format("client page {} holds {:#x}, but its clients know it to hold {:#x}", page,
                         first_word(actual), fmt::join(possible[page], " or "));
    }
    if (std::memcmp(&actual[from], &twin.read(PageNumber{page})[from], kPageBytes - from) != 0) {
      return fmt::format("page {} is not what its twin has after {} steps", page, steps_taken);
    }
  }
  return "";
}

Copy* Life::copy_that_is(Standing standing) const {
  const auto found = std::ranges::find_if(copies, [&](Copy* copy) { return copy->is(standing); });
  return found == copies.end() ? nullptr : *found;
}

bool Life::whole_on(const Machine& machine, Time time) const {
  return std::ranges::any_of(holdings, [&](const Holding& holding) {
    return &holding.copy->machine() == &machine && holding.whole_since &&
           *holding.whole_since <= time && (!holding.until || time < *holding.until);
  });
}

bool Life::free_since(Time time) const {
  return last_free_at >= time || std::ranges::any_of(copies, &Copy::may_execute);
}

Copy& Life::latest_on(const Machine& machine) const {
  const auto found = std::find_if(copies.rbegin(), copies.rend(),
                                  [&](Copy* copy) { return &copy->machine() == &machine; });
  CHECK(found != copies.rend());
  return **found;
}

}  // namespace caravan::sim
