#include "hypervisor/qemu/keeper/disk_gate.h"

#include <algorithm>
#include <cstring>
#include <thread>

namespace caravan::qemu {
namespace {

Status put_off() { return error(Code::kUnavailable, "the guest is stopping"); }

// The agent's ring is for the keeper's other thread.
Status wait_until(absl::FunctionRef<bool()> done, const std::stop_token& closing) {
  for (Duration nap = 20us; !done(); nap = std::min<Duration>(nap * 5 / 4, 1ms)) {
    if (closing.stop_requested()) return put_off();
    std::this_thread::sleep_for(nap);
  }
  return ok();
}

}  // namespace

DiskGate::DiskGate(const GuestRegion& region, const Doorbell& agent, disk::Overlay& overlay)
    : control_(region.control()),
      annex_(region),
      agent_(agent),
      overlay_(overlay),
      tables_(annex_.disk_tables(overlay.bytes() / kPageBytes)) {}

Status DiskGate::each_slice(uint64_t offset, size_t bytes,
                            absl::FunctionRef<Status(const Slice&)> visit) const {
  if (offset > overlay_.bytes() || bytes > overlay_.bytes() - offset)
    return invalid("that is past the disk's end");
  for (uint64_t next = offset, end = 0; next < offset + bytes; next = end) {
    const auto first_block = static_cast<uint32_t>(next / kPageBytes);
    end = std::min(offset + bytes, (first_block + FaultLine::kMaxPages) * kPageBytes);
    RETURN_IF_ERROR(visit({next, next - offset, end - next, first_block,
                           static_cast<uint32_t>((end + kPageBytes - 1) / kPageBytes)}));
  }
  return ok();
}

// A guest whose loan has ended in a commit has all of its blocks, and has passed its audit.
Status DiskGate::fault(const Slice& slice, Access access, const std::stop_token& closing) {
  FaultLine& line = annex_->drive.faults;
  for (uint32_t block = slice.first_block; block < slice.end_block; ++block)
    line.pages[block - slice.first_block] = PageNumber{block};
  line.access = access;
  line.count = slice.end_block - slice.first_block;
  agent_.ring();
  return wait_until([&] { return line.count == 0 || !annex_->on_loan; }, closing);
}

Status DiskGate::read(uint64_t offset, std::span<std::byte> to, const std::stop_token& closing) {
  RETURN_IF_ERROR(each_slice(offset, to.size(), [&](const Slice& slice) {
    for (uint32_t block = slice.first_block; block < slice.end_block; ++block) {
      while (tables_.absent.contains(block)) {
        // A new QEMU looks for a partition table, and can do without one.
        if (phase_ == Phase::kStopped || !annex_->on_loan) return invalid("it has yet to come");
        RETURN_IF_ERROR(fault(slice, Access::kRead, closing));
      }
    }
    return ok();
  }));
  return overlay_.read(offset, to);
}

bool DiskGate::at_limit() const {
  const Instant lapses_at = control_.limit_lapses_at;
  return control_.pages_dirtied >= control_.dirty_limit &&
         (annex_->on_loan || lapses_at == Instant{} || Clock::now() < lapses_at);
}

Status DiskGate::write(uint64_t offset, std::span<const std::byte> from,
                       const std::stop_token& closing) {
  return each_slice(offset, from.size(), [&](const Slice& slice) {
    return write_slice(slice, from.subspan(slice.at, slice.bytes), closing);
  });
}

Status DiskGate::write_slice(const Slice& slice, std::span<const std::byte> from,
                             const std::stop_token& closing) {
  if (at_limit()) agent_.ring();
  RETURN_IF_ERROR(wait_until([&] { return phase_ != Phase::kRunning || !at_limit(); }, closing));
  if (phase_ != Phase::kRunning) return put_off();
  if (annex_->on_loan) {
    // So the audit finds the blocks in the kernel's cache, and a request that no checkpoint could
    // hold gets further each time that it is repeated.
    found_.resize(slice.bytes);
    RETURN_IF_ERROR(read(slice.offset, found_, closing));
    if (std::memcmp(found_.data(), from.data(), slice.bytes) == 0) return ok();
    RETURN_IF_ERROR(fault(slice, Access::kWrite, closing));
  }
  Status written = overlay_.write(slice.offset, from);  // Even a failure may have changed some.
  for (uint32_t block = slice.first_block; block < slice.end_block; ++block) {
    if (tables_.dirty.mark(PageNumber{block})) ++control_.pages_dirtied;
  }
  return written;
}

Status DiskGate::flush(const std::stop_token& closing) {
  if (annex_->drive.provisional) return ok();
  if (!overlay_.has_a_name()) return error(Code::kResourceExhausted, "its file has been removed");
  const auto ends_in_time = [&] {
    while (phase_ == Phase::kRunning && !closing.stop_requested()) {
      if (!flushed_.valid() || flushed_.wait_for(1ms) == std::future_status::ready) return true;
    }
    return false;
  };
  if (!ends_in_time()) return put_off();
  flushed_ = std::async(std::launch::async, [this] { return overlay_.flush().ok(); });
  if (!ends_in_time()) return put_off();
  return flushed_.get() ? ok() : error(Code::kDataLoss, "a flush has failed");
}

}  // namespace caravan::qemu
