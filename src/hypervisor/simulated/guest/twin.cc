#include "hypervisor/simulated/guest/twin.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cmath>
#include <cstring>

#include "base/file.h"
#include "base/random.h"
#include "hypervisor/simulated/guest/workload.h"

namespace caravan {

Origin Origin::generated(uint32_t pages, uint64_t seed, double zero_fraction) {
  return {pages, [=](uint32_t page, MutablePageView out) {
            generate_template_page(seed, zero_fraction, page, out);
          }};
}

Result<Origin> Origin::from_file(const std::string& path) {
  ASSIGN_OR_RETURN(const Fd file, open_file(path, O_RDONLY));
  const auto size = static_cast<size_t>(::lseek(file.get(), 0, SEEK_END));
  const size_t pages = size / kPageBytes;
  if (size % kPageBytes != 0 || pages < kMinGuestPages || pages > kMaxGuestPages) {
    return invalid("{} is not a file of {} to {} whole pages", path, kMinGuestPages,
                   kMaxGuestPages);
  }
  void* const start = ::mmap(nullptr, size, PROT_READ, MAP_SHARED, file.get(), 0);
  if (start == MAP_FAILED) return os_error("cannot map {}", path);
  const std::shared_ptr<std::byte> bytes(static_cast<std::byte*>(start),
                                         [size](void* mapping) { ::munmap(mapping, size); });
  return Origin{static_cast<uint32_t>(pages), [bytes](uint32_t page, MutablePageView out) {
                  std::memcpy(out.data(), bytes.get() + page * kPageBytes, kPageBytes);
                }};
}

Twin::Twin(const WorkloadSpec& spec, Origin origin, uint64_t steps, uint32_t index, uint32_t count)
    : origin_(std::move(origin)), pool_(merged_pool(spec, pages(), count)), written_(pages()) {
  const MergedPages merged = merged_pages(spec, pages(), index, count);
  for (size_t i = 0; i < merged.pages.size(); ++i) pool_frames_[merged.pages[i]] = merged.frames[i];

  const Workload workload(spec, pages());
  CpuState cpu;
  while (workload.pages_to_prepare(cpu) > 0) workload.prepare(cpu, *this);
  while (cpu.steps < steps && !std::isinf(workload.next_step_time(cpu))) {
    current_step_ = cpu.steps + 1;
    workload.step(cpu, *this);
  }
}

PageView Twin::read(PageNumber page) {
  if (const auto& written = written_[raw(page)]) return written->bytes;
  load_original(page, scratch_);
  return scratch_;
}

ReplayedPage Twin::describe(PageNumber page) {
  const auto& written = written_[raw(page)];
  return {.digest = hash_bytes(read(page)),
          .first_write = written ? written->first_write : ReplayedPage::kNeverWritten};
}

std::byte* Twin::writable(PageNumber page) {
  auto& written = written_[raw(page)];
  if (!written) {
    written = std::make_unique_for_overwrite<WrittenPage>();
    written->first_write = current_step_;
    load_original(page, written->bytes);
  }
  return written->bytes.data();
}

void Twin::load_original(PageNumber page, MutablePageView out) const {
  const auto merged = pool_frames_.find(raw(page));
  if (merged == pool_frames_.end()) return origin_.load(raw(page), out);
  const uint64_t bits = mix(pool_.seed, merged->second);
  if (pool_.from_origin) return origin_.load(to_range(bits, pages()), out);
  fill_with_noise(out, bits);
}

}  // namespace caravan
