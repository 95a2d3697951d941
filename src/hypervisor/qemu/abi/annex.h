#pragma once

// What a QEMU guest's keeper and its agent say to each other, besides the ControlBlock. QEMU itself
// sees neither.

#include <algorithm>
#include <array>
#include <atomic>
#include <span>
#include <string>
#include <string_view>

#include "base/fixed_string.h"
#include "base/units.h"
#include "hypervisor/lines.h"
#include "hypervisor/process/abi/guest_region.h"
#include "hypervisor/qemu/abi/drive_bay.h"

namespace caravan::qemu {

// Where a page's bytes are. A private page always holds a frame, and so counts against the cap, but
// QEMU can write only memory of its own. So on first use the bytes move there, and leave the frame
// hollow.
//
//      kShared ──write──▶ kSplitting ──▶ kSplit ──▶ kInQemu ◀──use── kInFrame
//         ▲                                            │                │
//         ├──────────────── kCopying ◀──── fork ───────┘                │
//         └──────────────────────── fork ───────────────────────────────┘
//
// On loan, the way from kInFrame leads through kTaken. So a frame keeps what was handed over until
// the agent has had it audited, and the guest never waits for that.
//
// The agent makes the steps from kSplit and kTaken and those of a fork, and gives a page that
// arrives to kShared or kInFrame. The keeper makes the rest, inside the gate. A fork's stop can
// lapse, so where both may make a step, it is made by compare-and-swap.
enum class Place : uint8_t {
  kShared,     // In its frame, which QEMU maps copy-on-write.
  kSplitting,  // QEMU has leave to write it, and may still see the shared frame.
  kSplit,      // QEMU has its own copy. The table has yet to trade the shared frame for another.
  kInQemu,
  kInFrame,  // It came from another host, and QEMU has not touched it since.
  kCopying,  // In QEMU, and on its way to its frame. A keeper that runs on takes that back.
  kTaken,    // In QEMU, and its frame is not hollow yet.
};

constexpr bool in_qemu(Place place) { return place != Place::kShared && place != Place::kInFrame; }

inline bool step(std::atomic<Place>& place, Place from, Place to) {
  return place.compare_exchange_strong(from, to);
}

// The latest bytes of a stream that has one writer.
class Scrollback {
 public:
  static constexpr size_t kBytes = 64 * kKiB;

  uint64_t end() const { return end_; }
  void append(std::string_view text) {
    uint64_t end = end_;
    for (const char byte : text) bytes_[end++ % bytes_.size()] = byte;
    end_ = end;
  }
  std::string read(uint64_t& position) const {
    const uint64_t end = end_;
    std::string text;
    for (position = std::clamp(position, end - std::min(end, bytes_.size()), end); position < end;)
      text += bytes_[position++ % bytes_.size()];
    return text;
  }

 private:
  std::atomic<uint64_t> end_;
  std::array<char, kBytes> bytes_;
};

// A guest's state, as it crosses the wire, is this and then what QEMU has saved of its devices.
struct StateHeader {
  static constexpr uint64_t kMagic = 0x3374'6174'7375'6d71;

  uint64_t magic = kMagic;
  uint64_t steps = 0;    // The milliseconds for which it has run.
  uint64_t mac = 0;      // For announcing it where it arrives.
  uint64_t address = 0;  // As in the Annex.
  int64_t epoch_ns = 0;  // The time of day at which its clock read zero.
};

// It starts as zeros.
class Annex {
 public:
  static constexpr size_t kMaxStateBytes = 2 * kMiB;
  static constexpr size_t kMaxLastWordsBytes = 511;

  struct Fixed {
    // Written by the keeper. The address comes first.
    std::atomic<uint64_t> ram_address;
    std::atomic<int> qemu_pid;
    std::atomic<bool> held;  // See Qemu::hold.
    Scrollback printed;
    std::atomic<uint64_t> keys_taken;  // Its position in `typed`.
    std::atomic<uint64_t> address;     // The IP that the guest last gave, as a packed Endpoint.
    std::atomic<uint64_t> loaded;      // The number of the state that QEMU has.
    // It is `loans_abandoned` + 1 while QEMU has been given its frames, and has run no such loan.
    std::atomic<uint64_t> ready_for;
    FixedString<kMaxLastWordsBytes> last_words;

    // Written by the agent. The keeper clears the last two once it has seen to them.
    Scrollback typed;
    // The number of a state that came from outside, for as long as the memory goes with it.
    std::atomic<uint64_t> to_load;
    std::atomic<bool> on_loan;  // Here, from another host.
    // When this grows, a QEMU that has run the guest is thrown away with all of its pages.
    std::atomic<uint64_t> loans_abandoned;
    // From that instant the guest may split so many more pages unpaid. An agent keeps putting it
    // off, so it comes only once that has died or froze, and nobody else takes the host's frames.
    std::atomic<Instant> overdraft_from;
    std::atomic<uint32_t> overdraft_pages;
    // The number of a checkpoint's state, until its places are set.
    std::atomic<uint64_t> applying;
    std::atomic<bool> mapped;        // Every page has been given its frame.
    std::atomic<bool> forked;        // Private pages have become shared.
    std::atomic<bool> sweep_wanted;  // Protect the written pages again, and log them.

    // The thread of QEMU's that an Anchor holds, or 0. The keeper clears it to be rid of that.
    std::atomic<int> anchor;

    DriveBay drive;

    // CpuState names one of these, so that a state is replaced whole or not at all.
    std::array<std::array<char, kMaxStateBytes>, 2> states;
  };

  static size_t bytes_for(uint32_t pages, uint32_t disk_pages = 0) {
    return lines_offset(pages) + pages * sizeof(std::atomic<Lines>) + 4 * log_bytes(disk_pages);
  }
  explicit Annex(const GuestRegion& region)
      : start_(region.annex().data()), pages_(region.pages()), cpu_(region.control().cpu) {}

  Fixed* operator->() const { return reinterpret_cast<Fixed*>(start_); }
  std::atomic<Place>& operator[](PageNumber page) const {
    return reinterpret_cast<std::atomic<Place>*>(start_ + sizeof(Fixed) +
                                                 log_bytes(pages_))[raw(page)];
  }
  // On loan: those that have changed since the page was last in a checkpoint, at least.
  std::atomic<Lines>& lines(PageNumber page) const {
    return reinterpret_cast<std::atomic<Lines>*>(start_ + lines_offset(pages_))[raw(page)];
  }
  // The pages of which QEMU may still see older bytes. It drops those before it runs again.
  DirtyLog replaced() const {
    return {reinterpret_cast<DirtyLog::Word*>(start_ + sizeof(Fixed)), pages_};
  }

  DiskTables disk_tables(uint32_t disk_pages) const;

  // These three belong to whoever has the gate, but the keeper may also read a state that is
  // `to_load`. The state is empty until the guest has run.
  std::string_view state() const {
    return {(*this)->states[cpu_.registers[kSlot]].data(), cpu_.registers[kBytes]};
  }
  // It changes with each state that is stored.
  uint64_t state_number() const { return cpu_.registers[kNumber]; }
  // Gives the CpuState that would make this the guest's state.
  CpuState store(std::string_view state) const;

 private:
  enum Register { kSlot, kBytes, kNumber };

  static size_t log_bytes(uint32_t pages) {
    return DirtyLog::words_for(pages) * sizeof(DirtyLog::Word);
  }
  static size_t lines_offset(uint32_t pages) {
    return sizeof(Fixed) + log_bytes(pages) + (pages * sizeof(std::atomic<Place>) + 7) / 8 * 8;
  }

  std::byte* start_;
  uint32_t pages_;
  const CpuState& cpu_;
};

const std::string& state_when_off();  // See GuestDisk::stay_off.
Status check_state(std::string_view state);
StateHeader header_of(std::string_view state);  // Which has passed that check.

}  // namespace caravan::qemu
