#include "hypervisor/simulated/guest/workload.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>
#include <limits>
#include <span>

#include "base/random.h"

namespace caravan {
namespace {

// What the workload keeps in CpuState::registers.
enum Register { kPagesPrepared, kReads, kWrites, kSplits, kReadDigest };

constexpr size_t kReadBytes = 64;

uint32_t working_pages(const WorkloadSpec& spec, const Layout& layout) {
  const auto pages = static_cast<uint32_t>(std::lround(spec.working_set * layout.private_pages()));
  return std::max(pages, 1U);
}

// Adding loses nothing: bytes that differed before still differ after.
void add_noise(std::span<std::byte> bytes, uint64_t seed) {
  size_t at = 0;
  for (uint64_t word = 0; at + sizeof word <= bytes.size(); at += sizeof word) {
    std::memcpy(&word, &bytes[at], sizeof word);
    word += mix(seed, at);
    std::memcpy(&bytes[at], &word, sizeof word);
  }
  for (; at < bytes.size(); ++at) {
    const uint64_t addend = 1 + to_range(mix(seed, at), 255);
    bytes[at] = static_cast<std::byte>(std::to_integer<uint64_t>(bytes[at]) + addend);
  }
}

// They are evenly spread, as the marks that a collector leaves.
void change_words(MutablePageView page, size_t bytes, uint64_t seed) {
  constexpr size_t kWordBytes = 8;
  constexpr size_t kWords = kPageBytes / kWordBytes;
  const size_t words = (bytes + kWordBytes - 1) / kWordBytes;
  for (size_t i = 0; i < words; ++i) {
    const size_t word = (seed % kWords + i * kWords / words) % kWords;
    add_noise(page.subspan(word * kWordBytes, std::min(kWordBytes, bytes - i * kWordBytes)),
              mix(seed, i));
  }
}

// Real bytes, made unique by one word of `stamp`. They must be longer than that word.
void copy_and_stamp(std::span<std::byte> bytes, const std::byte* from, uint64_t stamp) {
  std::memcpy(bytes.data(), from, bytes.size());
  std::memcpy(&bytes[to_range(mix(stamp), bytes.size() - sizeof stamp)], &stamp, sizeof stamp);
}

}  // namespace

Workload::Workload(const WorkloadSpec& spec, uint32_t pages)
    : spec_(spec),
      layout_(spec, pages),
      clock_(spec),
      prepare_seed_(hash_text("prepare", spec.guest_seed())),
      read_seed_(hash_text("reads", spec.lockstep_reads ? spec.set_seed() : spec.guest_seed())),
      write_seed_(hash_text("writes", spec.guest_seed())),
      read_ranks_(layout_.workload_pages(), spec.zipf),
      write_ranks_(working_pages(spec, layout_), spec.zipf) {}

uint32_t Workload::pages_to_prepare(const CpuState& cpu) const {
  const uint64_t all = layout_.private_pages();
  return all - std::min(cpu.registers[kPagesPrepared], all);
}

PageNumber Workload::page_to_prepare(const CpuState& cpu, uint32_t ahead) const {
  return layout_.private_page(cpu.registers[kPagesPrepared] + ahead);
}

std::optional<Fault> Workload::prepare(CpuState& cpu, Memory& memory) const {
  const PageNumber page = page_to_prepare(cpu, 0);
  std::byte* const bytes = memory.writable(page);
  const bool whole = spec_.private_bytes == kPageBytes;
  if (bytes == nullptr) return Fault{whole ? Access::kReplace : Access::kWrite, page};

  const uint64_t bits = mix(prepare_seed_, raw(page));
  if (!whole) {
    change_words(MutablePageView(bytes, kPageBytes), spec_.private_bytes, bits);
  } else if (const std::optional<PageNumber> source = page_to_copy(cpu, bits)) {
    const std::byte* const from = memory.readable(*source);
    if (from == nullptr) return Fault{Access::kRead, *source};
    copy_and_stamp({bytes, kPageBytes}, from, bits);
  } else {
    fill_with_noise({bytes, kPageBytes}, bits);
  }
  memory.mark_written(page);
  ++cpu.registers[kPagesPrepared];
  return std::nullopt;
}

double Workload::last_step_time(const CpuState& cpu) const {
  const uint64_t reads = cpu.registers[kReads];
  const uint64_t writes = cpu.registers[kWrites];
  return std::max(reads == 0 ? 0 : clock_.read_time(reads),
                  writes == 0 ? 0 : clock_.write_time(writes));
}

double Workload::next_step_time(const CpuState& cpu) const {
  if (spec_.max_steps != 0 && cpu.steps >= spec_.max_steps) {
    return std::numeric_limits<double>::infinity();
  }
  return std::min(clock_.read_time(cpu.registers[kReads] + 1),
                  clock_.write_time(cpu.registers[kWrites] + 1));
}

std::optional<Fault> Workload::step(CpuState& cpu, Memory& memory) const {
  const double read_time = clock_.read_time(cpu.registers[kReads] + 1);
  const double write_time = clock_.write_time(cpu.registers[kWrites] + 1);
  const std::optional<Fault> fault =
      read_time <= write_time ? read(cpu, memory, read_time) : write(cpu, memory, write_time);
  if (!fault) ++cpu.steps;
  return fault;
}

std::optional<Fault> Workload::read(CpuState& cpu, Memory& memory, double time) const {
  const uint64_t bits = mix(read_seed_, cpu.registers[kReads]);
  const uint64_t place =
      scatter(layout_.workload_pages(), read_seed_, time)(read_ranks_.draw(bits));
  const PageNumber page{static_cast<uint32_t>(kClientPages + place)};
  const std::byte* const bytes = memory.readable(page);
  if (bytes == nullptr) return Fault{Access::kRead, page};

  const size_t offset = bits % (kPageBytes / kReadBytes) * kReadBytes;
  cpu.registers[kReadDigest] = hash_bytes({bytes + offset, kReadBytes}, cpu.registers[kReadDigest]);
  ++cpu.registers[kReads];
  return std::nullopt;
}

Workload::Target Workload::next_target(const CpuState& cpu, double time) const {
  const uint64_t bits = mix(write_seed_, cpu.registers[kWrites]);
  const uint32_t splittable = layout_.splittable_pages();
  if (splittable > 0 && aims_at_shared_page(cpu.registers[kWrites])) {
    const bool splits = cpu.registers[kSplits] < splittable;
    return {layout_.shared_page(splits ? cpu.registers[kSplits] : to_range(bits, splittable)),
            splits};
  }
  if (layout_.private_pages() == 0) return {};
  return {layout_.private_page(
      scatter(layout_.private_pages(), write_seed_, time)(write_ranks_.draw(bits)))};
}

std::optional<Fault> Workload::write(CpuState& cpu, Memory& memory, double time) const {
  const auto [page, splits] = next_target(cpu, time);
  if (page) {
    const uint64_t bits = mix(write_seed_, cpu.registers[kWrites]);
    if (const std::optional<Fault> fault = change(cpu, memory, *page, bits)) return fault;
  }
  cpu.registers[kSplits] += splits ? 1 : 0;
  ++cpu.registers[kWrites];
  return std::nullopt;
}

Workload::Outlook Workload::look_ahead(CpuState cpu, double time, size_t most_steps,
                                       size_t most_writes) const {
  Outlook outlook;
  for (;
       most_steps > 0 && outlook.pages_written.size() < most_writes && next_step_time(cpu) <= time;
       --most_steps, ++cpu.steps) {
    const double write_time = clock_.write_time(cpu.registers[kWrites] + 1);
    if (clock_.read_time(cpu.registers[kReads] + 1) <= write_time) {
      ++cpu.registers[kReads];
      continue;
    }
    const auto [page, splits] = next_target(cpu, write_time);
    if (page) outlook.pages_written.push_back(*page);
    outlook.last_write = cpu.steps + 1;
    cpu.registers[kSplits] += splits ? 1 : 0;
    ++cpu.registers[kWrites];
  }
  return outlook;
}

std::optional<Fault> Workload::change(const CpuState& cpu, Memory& memory, PageNumber page,
                                      uint64_t bits) const {
  std::byte* const start = memory.writable(page);
  if (start == nullptr) return Fault{Access::kWrite, page};
  const size_t offset = to_range(mix(bits, 0), kPageBytes - spec_.write_bytes + 1);
  const std::span<std::byte> bytes(start + offset, spec_.write_bytes);

  uint64_t salt = mix(bits, cpu.registers[kReadDigest]);
  std::optional<PageNumber> source;
  if (spec_.file_content && bytes.size() > sizeof salt) {
    salt = hash_bytes({start, kPageBytes}, salt);
    source = page_to_copy(cpu, salt);
  }
  if (source) {
    const std::byte* const from = memory.readable(*source);
    if (from == nullptr) return Fault{Access::kRead, *source};
    copy_and_stamp(bytes, from + offset, salt);
  } else {
    add_noise(bytes, salt);
  }
  memory.mark_written(page);
  return std::nullopt;
}

// These writes are evenly spaced, so that their share is exact over any stretch.
bool Workload::aims_at_shared_page(uint64_t write) const {
  const auto among_first = [&](uint64_t writes) {
    return static_cast<uint64_t>(static_cast<double>(writes) * spec_.cow_fraction);
  };
  return layout_.private_pages() == 0 || among_first(write + 1) > among_first(write);
}

// The content file may not be on the guest's next host, but its bytes are in the pages that the
// guest has not written. The next page to be split is left out, because it may be the target.
std::optional<PageNumber> Workload::page_to_copy(const CpuState& cpu, uint64_t bits) const {
  const uint64_t first = cpu.registers[kSplits] + 1;
  if (!spec_.file_content || first >= layout_.shared_pages()) return std::nullopt;
  return layout_.shared_page(first + to_range(bits, layout_.shared_pages() - first));
}

Permutation Workload::scatter(uint32_t size, uint64_t seed, double time) const {
  const double drifts = spec_.drift_s == 0 ? 0 : std::floor(time / spec_.drift_s);
  return {size, mix(~seed, std::bit_cast<uint64_t>(drifts))};
}

}  // namespace caravan
