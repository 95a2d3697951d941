#pragma once

#include <atomic>
#include <cstdint>

namespace caravan {

// What a guest must be inside of to touch its memory or its CPU state.
//
// A guest works in short batches and sleeps outside the gate, so the agent can nearly always stop
// it with one atomic instruction and no round trip between processes. A guest that is outside is
// between two steps, and so its memory and CPU state are consistent.
//
// If a method whose name ends in `_and_ring` returns true, the caller must ring the other side's
// Doorbell.
class Gate {
 public:
  // The guest's side. After a failed entry, it is rung when the gate opens.
  [[nodiscard]] bool try_enter() {
    const auto bars = [](uint32_t state) { return (state & (kClosed | kOwed)) == kClosed; };
    uint32_t state = state_.load();
    while (!state_.compare_exchange_weak(state, state | (bars(state) ? kWaiting : kInside))) {
    }
    return !bars(state);
  }
  bool owes_writes() const { return (state_.load() & kOwed) != 0; }
  // Inside the gate. If it did owe any, it must make them before it leaves.
  bool take_owed_writes() { return owes_writes() && (state_.fetch_and(~kOwed) & kOwed) != 0; }
  bool closing() const { return (state_.load(std::memory_order_relaxed) & kClosed) != 0; }
  [[nodiscard]] bool leave_and_ring() { return (state_.fetch_and(~kInside) & kClosed) != 0; }
  bool may_lapse() const { return (state_.load() & kMayLapse) != 0; }
  // Opens it, if the agent still allows that.
  void lapse() {
    uint32_t state = state_.load();
    while ((state & kMayLapse) != 0 && !state_.compare_exchange_weak(state, state & kBusy)) {
    }
  }

  // The agent's side. If the guest is inside when the gate closes, it rings once it has left.
  void close() {
    state_.fetch_and(~kMayLapse);
    state_.fetch_or(kClosed);
  }
  void allow_lapse() { state_.fetch_or(kMayLapse); }  // Until it is next closed or opened.
  // While it is open. The guest has been given pages ahead of its writes, and is not stopped until
  // it has made them. So a stopped guest still shares every page that it has not written, but one.
  void expect_writes() { state_.fetch_or(kOwed); }
  bool stopped() const { return (state_.load() & (kClosed | kBusy)) == kClosed; }
  [[nodiscard]] bool open_and_ring() { return (state_.fetch_and(kBusy) & kWaiting) != 0; }

 private:
  static constexpr uint32_t kInside = 1;
  static constexpr uint32_t kClosed = 2;
  static constexpr uint32_t kWaiting = 4;
  static constexpr uint32_t kMayLapse = 8;
  static constexpr uint32_t kOwed = 16;
  static constexpr uint32_t kBusy = kInside | kOwed;

  std::atomic<uint32_t> state_ = kClosed;
};

}  // namespace caravan
