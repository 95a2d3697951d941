#include "hypervisor/process/lending.h"

#include <algorithm>

#include "base/check.h"

namespace caravan {

class RedoLending::Staged final : public StagedCheckpoint {
 public:
  Staged(RedoLending& lending, std::string_view state, Excerpt replies)
      : lending_(lending), state_(state), replies_(std::move(replies)), frames_(lending.store_) {}

  bool add(PageNumber page, Reservation& reservation) REQUIRES(frames_lock) {
    const std::optional<FrameId> frame = frames_.add_new(reservation);
    if (frame) pages_.push_back({page, *frame});
    return frame.has_value();
  }

  void fill(std::span<const std::byte> bytes) override {
    lending_.store_.arena().copy_in(frames_.frames(), bytes);
  }
  void apply() override {
    lending_.apply(lending_.prepare(state_), pages_, replies_);
    lending_.applied();
  }

 private:
  RedoLending& lending_;
  const std::string state_;
  const Excerpt replies_;
  Pins frames_;
  std::vector<RedoLog::Page> pages_;
};

void RedoLending::begin(uint64_t seed) {
  // An earlier loan may have left something in these.
  region_.dirty_log().harvest([](PageNumber) {});
  region_.read_set().take([](PageNumber) {});
  region_.control().hash_seed = seed;
  region_.control().tracks_reads = true;
}

void RedoLending::end() {
  queue_.end();
  region_.control().tracks_reads = false;
}

Checkpoint RedoLending::take_checkpoint() {
  Checkpoint checkpoint{.state = execution_.save_state()};
  const ReadSet read_set = region_.read_set();
  region_.dirty_log().harvest([&](PageNumber page) {
    checkpoint.written.push_back(page);
    // A write fault marks a page too, and the guest may not have touched it yet.
    read_set.add(page, store_.arena().read(space_.at(page).frame));
  });
  Checkpoint::Reads& reads = checkpoint.reads.emplace();
  reads.found = read_set.take([&](PageNumber page) { reads.pages.push_back(page); });
  return checkpoint;
}

Result<std::unique_ptr<StagedCheckpoint>> RedoLending::stage(std::span<const PageNumber> written,
                                                             std::string_view state,
                                                             Excerpt replies,
                                                             Reservation& reservation) {
  CHECK(written.size() <= kMaxCheckpointPages);
  RETURN_IF_ERROR(check(state));
  RETURN_IF_ERROR(queue_.check_replies(replies));
  auto staged = std::make_unique<Staged>(*this, state, std::move(replies));
  const FramesLocked locked(store_);
  for (const PageNumber page : written) {
    if (!staged->add(page, reservation)) return out_of_frames();
  }
  return staged;
}

Status RedoLending::check(std::string_view state) const {
  return ProcessExecution::parse_state(state).status();
}

CpuState RedoLending::prepare(std::string_view state) {
  return ProcessExecution::parse_state(state).value();
}

void RedoLending::apply(const CpuState& cpu, std::span<const RedoLog::Page> pages,
                        const Excerpt& replies) {
  queue_.write_replies(replies);
  RedoLog& redo = AgentArea::of(region_).redo;
  redo.cpu = cpu;
  redo.count = static_cast<uint32_t>(pages.size());
  std::ranges::copy(pages, redo.pages.begin());
  const FramesLocked locked(store_);
  redo.pending = true;
  for (const auto& [page, frame] : pages) space_.map(page, {frame, true});
  execution_.set_cpu(cpu);
  ProcessQueue::publish_replies(*region_.queue());
  redo.pending = false;
  if (!replies.bytes.empty()) execution_.ring();
}

void RedoLending::redo_checkpoint(const GuestRegion& region) {
  RedoLog& redo = AgentArea::of(region).redo;
  if (!redo.pending) return;
  for (const auto& [page, frame] : std::span(redo.pages).first(redo.count)) {
    region.page_table().set(page, {frame, true});
  }
  region.control().cpu = redo.cpu;
  region.control().steps = redo.cpu.steps;
  if (region.queue() != nullptr) ProcessQueue::publish_replies(*region.queue());
  redo.pending = false;
}

}  // namespace caravan
