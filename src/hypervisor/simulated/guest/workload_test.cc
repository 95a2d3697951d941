// Each workload key of scenarios/README.md, seen from the memory's side.

#include "hypervisor/simulated/guest/workload.h"

#include <gtest/gtest.h>

#include <cmath>
#include <map>
#include <numeric>
#include <set>

#include "base/random.h"
#include "hypervisor/simulated/guest/twin.h"

namespace caravan {
namespace {

constexpr uint32_t kPages = 2000;
using Pages = std::vector<uint32_t>;

// A prepared workload on flat memory, which records the accesses of its steps.
class Trace final : public Memory {
 public:
  explicit Trace(const WorkloadSpec& spec) : workload_(spec, kPages) {
    fill_with_noise(bytes, 1);
    while (workload_.pages_to_prepare(cpu_) > 0) workload_.prepare(cpu_, *this);
    private_pages.insert(writes.begin(), writes.end());
  }

  Trace& step(int steps) {
    reads.clear();
    writes.clear();
    while (steps-- > 0) workload_.step(cpu_, *this);
    return *this;
  }

  Pages writes_to_shared_pages() const {
    Pages pages = writes;
    std::erase_if(pages, [&](uint32_t page) { return private_pages.contains(page); });
    return pages;
  }

  const std::byte* readable(PageNumber page) override {
    reads.push_back(raw(page));
    return writable(page);
  }
  std::byte* writable(PageNumber page) override { return &bytes.at(raw(page) * kPageBytes); }
  void mark_written(PageNumber page) override { writes.push_back(raw(page)); }

  std::vector<std::byte> bytes{kPages * kPageBytes};
  std::set<uint32_t> private_pages;
  Pages reads;
  Pages writes;

 private:
  Workload workload_;
  CpuState cpu_;
};

size_t distinct(const Pages& pages) { return std::set(pages.begin(), pages.end()).size(); }

// Pairs of accesses and page, hottest first.
std::vector<std::pair<int, uint32_t>> by_heat(const Pages& pages) {
  std::map<uint32_t, int> counts;
  for (const uint32_t page : pages) ++counts[page];
  std::vector<std::pair<int, uint32_t>> heat;
  for (const auto& [page, count] : counts) heat.emplace_back(count, page);
  std::ranges::sort(heat, std::greater());
  return heat;
}

size_t differences(std::span<const std::byte> a, std::span<const std::byte> b) {
  return std::inner_product(a.begin(), a.end(), b.begin(), 0UL, std::plus(), std::not_equal_to());
}

TEST(Workload, MixesReadsAndWritesByRateAndLeavesClientPagesAlone) {
  Trace trace({.zipf = 0});
  trace.step(110'000);
  EXPECT_EQ(trace.writes.size(), 10'000);
  EXPECT_EQ(distinct(trace.reads), kPages - kClientPages);
  EXPECT_EQ(std::ranges::min(trace.reads), kClientPages);
  EXPECT_GE(std::ranges::min(trace.writes), kClientPages);
}

TEST(Workload, SplitsFreshPagesUntilTheLimitAndThenWritesThoseAgain) {
  Trace trace({.reads_per_s = 0, .cow_fraction = 0.25, .split_limit = 0.1});
  const Pages fresh = trace.step(800).writes_to_shared_pages();
  EXPECT_EQ(fresh.size(), 200);
  EXPECT_EQ(distinct(fresh), 200);

  Pages later = trace.step(4000).writes_to_shared_pages();
  EXPECT_EQ(later.size(), 1000);
  later.insert(later.end(), fresh.begin(), fresh.end());
  EXPECT_EQ(distinct(later), 200);
}

TEST(Workload, WritesWhereItCanWhenAKindOfPageIsMissing) {
  EXPECT_EQ(distinct(Trace({.private_fraction = 0, .reads_per_s = 0}).step(99).writes), 99);
  EXPECT_EQ(Trace({.private_fraction = 1, .reads_per_s = 0}).step(99).writes.size(), 99);
  EXPECT_EQ(Trace({.private_fraction = 0, .split_limit = 0}).step(99).writes.size(), 0);
}

TEST(Workload, WritesStayInTheWorkingSet) {
  Trace trace({.reads_per_s = 0, .cow_fraction = 0, .working_set = 0.1, .zipf = 0});
  EXPECT_EQ(distinct(trace.step(5000).writes), 80);
  EXPECT_EQ(trace.writes_to_shared_pages().size(), 0);
}

TEST(Workload, HotPagesFollowZipfAndAreScattered) {
  constexpr int kReads = 500'000;
  const auto heat = by_heat(Trace({.writes_per_s = 0, .zipf = 0.99}).step(kReads).reads);
  double all = 0;
  for (uint32_t rank = 1; rank <= kPages - kClientPages; ++rank) all += std::pow(rank, -0.99);
  for (const int rank : {1, 2, 10, 100}) {
    const double expected = kReads * std::pow(rank, -0.99) / all;
    EXPECT_NEAR(heat[rank - 1].first, expected, 4 * std::sqrt(expected) + 0.03 * expected);
  }
  std::set<uint32_t> tenths;
  for (int rank = 0; rank < 100; ++rank) tenths.insert(heat[rank].second / (kPages / 10));
  EXPECT_EQ(tenths.size(), 10);
}

TEST(Workload, HotPagesDriftOnTheStepClock) {
  Trace trace({.writes_per_s = 1000, .reads_per_s = 1000, .drift_s = 2});
  const auto hottest_of_a_second = [&] {
    trace.step(2000);
    return std::pair(by_heat(trace.reads)[0].second, by_heat(trace.writes)[0].second);
  };
  const auto first = hottest_of_a_second();
  EXPECT_EQ(hottest_of_a_second(), first);
  const auto third = hottest_of_a_second();
  EXPECT_NE(third.first, first.first);
  EXPECT_NE(third.second, first.second);
}

TEST(Workload, ASetReadsInLockstepOnlyIfAskedWhateverItsBursts) {
  for (const bool lockstep : {false, true}) {
    const auto reads_of = [&](const char* name) {
      Trace trace(
          {.name = name, .drift_s = 0.1, .lockstep_reads = lockstep, .burst = {0.2, 0.1, 8}});
      trace.step(5000).reads.resize(3000);
      return trace.reads;
    };
    EXPECT_EQ(reads_of("a-0") == reads_of("a-1"), lockstep);
  }
}

TEST(Workload, AWriteChangesWriteBytes) {
  for (const uint64_t bytes : {1, 7, 100, 4096}) {
    for (const bool file : {false, true}) {
      Trace trace({.file_content = file, .reads_per_s = 0, .write_bytes = bytes});
      const std::vector<std::byte> before = trace.bytes;
      const size_t changed = differences(before, trace.step(1).bytes);
      EXPECT_LE(changed, bytes);
      EXPECT_GT(changed, 0.95 * bytes);
    }
  }
}

TEST(Workload, ALostWriteNeverHealsAndAStaleReadShows) {
  for (const bool file : {false, true}) {
    for (const bool by_read : {false, true}) {
      const WorkloadSpec spec{.file_content = file, .reads_per_s = by_read ? 500.0 : 0};
      Trace right(spec);
      Trace wrong(spec);
      const Trace ahead = Trace(spec).step(1);
      // Spoils the first access. The read's page is put right at once; the write is undone.
      const PageNumber page{by_read ? ahead.reads[0] : ahead.writes[0]};
      const auto restore = [&] {
        std::copy_n(right.writable(page), kPageBytes, wrong.writable(page));
      };
      if (by_read) std::fill_n(wrong.writable(page), kPageBytes, std::byte{0});
      wrong.step(1);
      restore();
      right.step(1);
      EXPECT_GT(differences(right.step(20'000).bytes, wrong.step(20'000).bytes), 0);
    }
  }
}

TEST(Workload, FileContentStaysFileContentAndNoiseDoesNot) {
  const Origin letters{
      kPages, [](uint32_t, MutablePageView out) { std::ranges::fill(out, std::byte{'a'}); }};
  for (const bool file : {false, true}) {
    Twin twin({.file_content = file, .merged_fraction = 0.1}, letters, 50'000);
    std::vector<uint64_t> digests;
    for (uint32_t number = 0; number < kPages; ++number) {
      const PageNumber page{number};
      if (twin.describe(page).first_write == ReplayedPage::kNeverWritten) continue;
      digests.push_back(twin.describe(page).digest);
      const auto letters_left = std::ranges::count(twin.read(page), std::byte{'a'});
      ASSERT_TRUE(file ? letters_left >= 4088 : letters_left < 64) << letters_left;
    }
    EXPECT_EQ(std::set(digests.begin(), digests.end()).size(), 800 + 227);
  }
}

}  // namespace
}  // namespace caravan
