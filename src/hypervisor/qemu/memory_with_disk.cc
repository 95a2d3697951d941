#include "hypervisor/qemu/memory_with_disk.h"

#include <algorithm>

namespace caravan::qemu {
namespace {

template <typename Batch>
struct Part {
  std::unique_ptr<Batch> batch;
  size_t first;
  size_t count;
};

struct Readers final : PageReader {
  void visit(absl::FunctionRef<void(size_t, PageView)> see) const override {
    for (const auto& part : parts)
      part.batch->visit([&](size_t i, PageView page) { see(part.first + i, page); });
  }
  bool failed() const override {
    return std::ranges::any_of(parts, [](const auto& part) { return part.batch->failed(); });
  }

  std::vector<Part<PageReader>> parts;
};

struct Writers final : PageWriter {
  void fill(std::span<const std::byte> bytes) override {
    for (const auto& part : parts)
      part.batch->fill(bytes.subspan(part.first * kPageBytes, part.count * kPageBytes));
  }
  void publish() override {
    for (const auto& part : parts) part.batch->publish();
  }

  std::vector<Part<PageWriter>> parts;
};

}  // namespace

std::vector<MemoryWithDisk::Pages> MemoryWithDisk::parts_of(Pages pages) const {
  std::vector<Pages> parts;
  for (; !pages.empty(); pages = pages.subspan(parts.back().size())) {
    const auto differs = [&](PageNumber page) { return is_block(page) != is_block(pages[0]); };
    parts.emplace_back(pages.begin(), std::ranges::find_if(pages, differs));
  }
  return parts;
}

DiskPages::Blocks MemoryWithDisk::blocks_of(Pages pages) const {
  DiskPages::Blocks blocks;
  blocks.reserve(pages.size());
  for (const PageNumber page : pages) blocks.push_back(raw(page) - first_block_);
  return blocks;
}

void MemoryWithDisk::identify(PageNumber first, std::span<FrameId> frames) const {
  const size_t count = in_memory(first, frames.size());
  memory_.identify(first, frames.first(count));
  const DiskTables& tables = disk_.tables();
  uint64_t word = 0;
  for (size_t i = count; i < frames.size(); ++i) {
    const size_t block = raw(first) + i - first_block_;
    if (const size_t at = block / 64; i == count || block % 64 == 0)
      word = tables.own.words()[at] | tables.absent.words()[at] | tables.logged.words()[at];
    frames[i] = (word >> block % 64 & 1) != 0 ? kPrivatePage : kZeroFrame;
  }
}

uint32_t MemoryWithDisk::count_present(PageNumber first, uint32_t most) const {
  auto count = static_cast<uint32_t>(in_memory(first, most));
  if (const uint32_t present = memory_.count_present(first, count); present < count) return present;
  while (count < most && !disk_.tables().absent.contains(raw(first) + count - first_block_))
    ++count;
  return count;
}

void MemoryWithDisk::harvest(absl::FunctionRef<void(PageNumber)> visit) {
  memory_.harvest(visit);
  disk_.tables().dirty.harvest(
      [&](PageNumber block) { visit(PageNumber{first_block_ + raw(block)}); });
}

std::unique_ptr<PageReader> MemoryWithDisk::read(Pages pages) const {
  return read(pages, /*written=*/false);
}

std::unique_ptr<PageReader> MemoryWithDisk::read_written(Pages pages) const {
  return read(pages, /*written=*/true);
}

std::unique_ptr<PageReader> MemoryWithDisk::read(Pages pages, bool written) const {
  auto readers = std::make_unique<Readers>();
  for (size_t first = 0; const Pages part : parts_of(pages)) {
    readers->parts.push_back({is_block(part[0]) ? disk_.read(blocks_of(part))
                              : written         ? memory_.read_written(part)
                                                : memory_.read(part),
                              first, part.size()});
    first += part.size();
  }
  return readers;
}

// A new disk has no block of its own.
void MemoryWithDisk::map(PageNumber first, std::span<const FrameId> frames) {
  if (const size_t count = in_memory(first, frames.size())) memory_.map(first, frames.first(count));
}

Status MemoryWithDisk::forget(Pages pages, Reservation& reservation) {
  for (const Pages part : parts_of(pages)) {
    if (is_block(part[0])) {
      disk_.forget(blocks_of(part));
    } else {
      RETURN_IF_ERROR(memory_.forget(part, reservation));
    }
  }
  return ok();
}

Result<std::unique_ptr<PageWriter>> MemoryWithDisk::install(Pages pages, Reservation& reservation) {
  auto writers = std::make_unique<Writers>();
  for (size_t first = 0; const Pages part : parts_of(pages)) {
    ASSIGN_OR_RETURN(std::unique_ptr<PageWriter> writer, is_block(part[0])
                                                             ? disk_.install(blocks_of(part))
                                                             : memory_.install(part, reservation));
    writers->parts.push_back({std::move(writer), first, part.size()});
    first += part.size();
  }
  return writers;
}

// Every block is offered, so that all that are absent are asked for at once.
bool MemoryWithDisk::serve_faults(absl::FunctionRef<bool(PageNumber, Access)> resolve) {
  FaultLine& line = disk_.bay().faults;
  const uint32_t count = std::min(line.count.load(), FaultLine::kMaxPages);
  bool served = true;
  for (const PageNumber block : std::span(line.pages).first(count))
    served &= resolve(PageNumber{first_block_ + raw(block)}, line.access);
  if (served && count > 0) line.count = 0;
  return memory_.serve_faults(resolve) && served;
}

void MemoryWithDisk::drop_faults() {
  memory_.drop_faults();
  disk_.bay().faults.count = 0;
}

GuestMemory::Grant MemoryWithDisk::allow_write(PageNumber page, Access access,
                                               Reservation& reservation) {
  return is_block(page) ? Grant::kInPlace : memory_.allow_write(page, access, reservation);
}

}  // namespace caravan::qemu
