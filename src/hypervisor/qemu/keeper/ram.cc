#include "hypervisor/qemu/keeper/ram.h"

#include <linux/userfaultfd.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>

#include <algorithm>

namespace caravan::qemu {
namespace {

// The pages must be in rising order.
std::vector<Run> runs_of(std::span<const PageNumber> pages) {
  std::vector<Run> runs;
  for (const PageNumber page : pages) {
    if (runs.empty() || runs.back().page + runs.back().count != raw(page))
      runs.push_back({.page = raw(page)});
    ++runs.back().count;
  }
  return runs;
}

// Each may leave a gap, which is a mapping too.
void keep_longest(std::vector<Run>& mappings, size_t most) {
  std::ranges::sort(mappings, std::greater(), &Run::count);
  mappings.resize(most / 2);
  std::ranges::sort(mappings, {}, &Run::page);
}

}  // namespace

bool Ram::control(unsigned long request, auto argument) const {
  return ::ioctl(faults_.get(), request, &argument) == 0;
}

Result<Ram> Ram::of(Qemu& qemu, uint32_t pages) {
  ASSIGN_OR_RETURN(const uint64_t address, qemu.order(Order::kFindRam));
  Fd faults(static_cast<int>(::syscall(SYS_pidfd_getfd, qemu.process().get(), kFaultsFd, 0)));
  if (!faults) return os_error("cannot take QEMU's userfaultfd");
  ASSIGN_OR_RETURN(Fd page_map, open_file(fmt::format("/proc/{}/pagemap", qemu.pid()), O_RDONLY));
  Ram ram(qemu, pages, address, std::move(faults), std::move(page_map));
  if (ram.control(UFFDIO_API, uffdio_api{.api = UFFD_API,
                                         .features = UFFD_FEATURE_MINOR_SHMEM |
                                                     UFFD_FEATURE_WP_HUGETLBFS_SHMEM}))
    return ram;
  return os_error("QEMU guests need the userfaultfd of Linux 5.19 or later");
}

bool Ram::lies_over(uint32_t page, uint32_t frame) const {
  const auto after = std::ranges::upper_bound(mappings_, page, {}, &Run::page);
  if (after == mappings_.begin()) return false;
  const Run& mapping = *std::prev(after);
  return page - mapping.page < mapping.count && frame - mapping.frame == page - mapping.page;
}

Status Ram::map(std::span<const Run> shared, uint32_t frames, absl::FunctionRef<void()> meanwhile) {
  RETURN_IF_ERROR(qemu_->order(Order::kMap).status());
  mappings_ = mappings_for(shared, frames);
  if (const uint32_t most = most_mappings(); mappings_.size() > most) keep_longest(mappings_, most);
  RETURN_IF_ERROR(qemu_->order(Order::kMap, mappings_).status());
  RETURN_IF_ERROR(qemu_->seal());
  if (!control(UFFDIO_REGISTER,
               uffdio_register{.range = {address_, pages_ * kPageBytes},
                               .mode = UFFDIO_REGISTER_MODE_MISSING | UFFDIO_REGISTER_MODE_MINOR |
                                       UFFDIO_REGISTER_MODE_WP}))
    return os_error("cannot catch the guest's faults");

  constexpr uint32_t kMostAtOnce = 4096;
  for (const Run& run : shared) {
    if (run.frame != raw(kZeroFrame) && !lies_over(run.page, run.frame)) continue;
    for (uint32_t first = run.page; first < run.page + run.count; first += kMostAtOnce) {
      const uint32_t count = std::min(kMostAtOnce, run.page + run.count - first);
      const uffdio_range range{address_of(first), count * kPageBytes};
      // A frame that has just been given up may be a hole. Whatever is left out faults later.
      run.frame == raw(kZeroFrame) ? control(UFFDIO_ZEROPAGE, uffdio_zeropage{.range = range})
                                   : control(UFFDIO_CONTINUE, uffdio_continue{.range = range});
      if (!protect_run(first, count)) return os_error("cannot protect the guest's memory");
      meanwhile();
    }
  }
  return ok();
}

Status Ram::drop(std::span<const PageNumber> pages) {
  return pages.empty() ? ok() : qemu_->order(Order::kDrop, runs_of(pages)).status();
}

std::optional<Ram::Fault> Ram::next_fault() const {
  for (uffd_msg message{}; ::read(faults_.get(), &message, sizeof message) == sizeof message;) {
    const uint64_t page = (message.arg.pagefault.address - address_) / kPageBytes;
    if (message.event != UFFD_EVENT_PAGEFAULT || page >= pages_) continue;
    return Fault{.page = static_cast<PageNumber>(page),
                 .missing = (message.arg.pagefault.flags & UFFD_PAGEFAULT_FLAG_WP) == 0,
                 .write = (message.arg.pagefault.flags & UFFD_PAGEFAULT_FLAG_WRITE) != 0};
  }
  return std::nullopt;
}

Status Ram::copy_in(PageNumber page, PageView bytes) const {
  if (control(UFFDIO_COPY, uffdio_copy{.dst = address_of(raw(page)),
                                       .src = reinterpret_cast<uint64_t>(bytes.data()),
                                       .len = kPageBytes,
                                       .mode = UFFDIO_COPY_MODE_WP | UFFDIO_COPY_MODE_DONTWAKE}))
    return ok();
  if (errno == EEXIST) return error(Code::kAlreadyExists, "QEMU has kept page {}", raw(page));
  return os_error("cannot give QEMU page {}", raw(page));
}

bool Ram::share_in(PageNumber page, FrameId frame) const {
  constexpr uint64_t kContinueModeWp = 2;  // Debian 12's headers lack it.
  return lies_over(raw(page), raw(frame)) &&
         control(UFFDIO_CONTINUE,
                 uffdio_continue{.range = {address_of(raw(page)), kPageBytes},
                                 .mode = kContinueModeWp | UFFDIO_CONTINUE_MODE_DONTWAKE});
}

void Ram::wake(PageNumber page) const {
  control(UFFDIO_WAKE, uffdio_range{address_of(raw(page)), kPageBytes});
}

void Ram::unprotect(PageNumber page) const {
  control(UFFDIO_WRITEPROTECT, uffdio_writeprotect{.range = {address_of(raw(page)), kPageBytes}});
}

bool Ram::protect_run(uint32_t first, uint32_t count) const {
  if (control(UFFDIO_WRITEPROTECT,
              uffdio_writeprotect{.range = {address_of(first), count * kPageBytes},
                                  .mode = UFFDIO_WRITEPROTECT_MODE_WP}))
    return true;
  // Before 6.4, Linux takes only a range that lies within one mapping.
  return count > 1 && protect_run(first, count / 2) &&
         protect_run(first + count / 2, count - count / 2);
}

Status Ram::protect(std::span<const PageNumber> pages) const {
  for (const Run& run : runs_of(pages)) {
    if (!protect_run(run.page, run.count)) return os_error("cannot protect page {}", run.page);
  }
  return ok();
}

bool Ram::has_own_copy(PageNumber page) const {
  constexpr uint64_t kIsPresent = uint64_t{1} << 63;
  constexpr uint64_t kIsOfFile = uint64_t{1} << 61;
  constexpr uint64_t kIsExclusive = uint64_t{1} << 56;  // Which the kernel's zero page is not.
  uint64_t entry = 0;
  const auto at = static_cast<off_t>(address_of(raw(page)) / kPageBytes * sizeof entry);
  return ::pread(page_map_.get(), &entry, sizeof entry, at) > 0 &&
         (entry & (kIsPresent | kIsOfFile | kIsExclusive)) == (kIsPresent | kIsExclusive);
}

}  // namespace caravan::qemu
