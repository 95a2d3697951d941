#include "hypervisor/process/lending.h"

#include <algorithm>

#include "base/check.h"

namespace caravan {

class RedoLending::Staged final : public StagedCheckpoint {
 public:
  Staged(RedoLending& lending, std::string_view state)
      : lending_(lending), state_(state), frames_(lending.store_) {}

  bool add(PageNumber page, Reservation& reservation) REQUIRES(frames_lock) {
    const std::optional<FrameId> frame = frames_.add_new(reservation);
    if (frame) pages_.push_back({page, *frame});
    return frame.has_value();
  }

  void fill(std::span<const std::byte> bytes) override {
    lending_.store_.arena().copy_in(frames_.frames(), bytes);
  }
  void apply() override { lending_.apply(state_, pages_); }

 private:
  RedoLending& lending_;
  const std::string state_;
  Pins frames_;
  std::vector<RedoLog::Page> pages_;
};

void RedoLending::begin(uint64_t /*seed*/) {
  region_.dirty_log().harvest([](PageNumber) {});  // An earlier loan may have left something.
}

Checkpoint RedoLending::take_checkpoint() {
  Checkpoint checkpoint{.state = execution_.save_state()};
  region_.dirty_log().harvest([&](PageNumber page) { checkpoint.written.push_back(page); });
  return checkpoint;
}

Result<std::unique_ptr<StagedCheckpoint>> RedoLending::stage(std::span<const PageNumber> written,
                                                             std::string_view state,
                                                             Reservation& reservation) {
  CHECK(written.size() <= kMaxCheckpointPages);
  RETURN_IF_ERROR(execution_.check_state(state));
  auto staged = std::make_unique<Staged>(*this, state);
  const FramesLocked locked(store_);
  for (const PageNumber page : written) {
    if (!staged->add(page, reservation)) return out_of_frames();
  }
  return staged;
}

void RedoLending::apply(std::string_view state, std::span<const RedoLog::Page> pages) {
  RedoLog& redo = AgentArea::of(region_).redo;
  redo.cpu = execution_.store_state(state);
  redo.count = static_cast<uint32_t>(pages.size());
  std::ranges::copy(pages, redo.pages.begin());
  const FramesLocked locked(store_);
  redo.pending = true;
  for (const auto& [page, frame] : pages) {
    memory_.address_space().map(page, {frame, true});
    memory_.note_replaced(page);
  }
  execution_.set_cpu(redo.cpu);
  redo.pending = false;
}

void RedoLending::redo_checkpoint() {
  RedoLog& redo = AgentArea::of(region_).redo;
  if (!redo.pending) return;
  for (const auto& [page, frame] : std::span(redo.pages).first(redo.count)) {
    region_.page_table().set(page, {frame, true});
    memory_.note_replaced(page);
  }
  execution_.set_cpu(redo.cpu);
  redo.pending = false;
}

}  // namespace caravan
