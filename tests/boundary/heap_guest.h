#pragma once

#include <array>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "hypervisor/hypervisor.h"

namespace caravan {

// A second kind of guest, as unlike the simulated one as the boundary allows. Its private pages are
// on the heap, it goes on writing for milliseconds after it is told to pause, and its state is
// large. It can be lent only if it boots with kLendable, and even then it cannot see its reads.
class HeapGuest final : public GuestInstance,
                        Execution,
                        GuestMemory,
                        FrameAccount,
                        Output,
                        Lending,
                        RequestQueue {
 public:
  static constexpr const char* kLendable = "lendable";
  static constexpr Duration kPauseTime = 12ms;
  static constexpr size_t kStateBytes = 3 << 20;
  using Bytes = std::array<std::byte, kPageBytes>;

  HeapGuest(Hypervisor& host, const GuestSpec& spec, size_t state_bytes);
  ~HeapGuest() override { release_some(held_); }

  static HeapGuest& of(const Vm& vm) { return dynamic_cast<HeapGuest&>(vm.instance()); }

  // What its process does.
  void launch() { alive_ = true; }
  void notice_time();
  // Stores a value in a page and in its state, and replies. False if it cannot just now.
  bool write(PageNumber page, uint8_t value);
  uint64_t replies() const {
    return replies_;
  }  // Those made on loan, as far as this copy has them.

  Metadata& metadata() override { return metadata_; }
  Provenance& provenance() override { return provenance_; }
  Execution& execution() override { return *this; }
  GuestMemory& memory() override { return *this; }
  FrameAccount& frames() override { return *this; }
  Output& output() override { return *this; }
  Lending* lending() override { return boot_ == kLendable ? this : nullptr; }

 private:
  class Reader;
  class Writer;
  class Staged;

  struct Page {
    FrameId frame = kZeroFrame;
    std::shared_ptr<Bytes> own;  // If the frame is kPrivatePage.
    bool absent = false;
    bool writable = false;
  };

  std::string_view boot() const override { return boot_; }
  bool alive() const override { return alive_; }
  bool booted() const override { return alive_; }
  int pid() const override { return 1; }
  void kill() override { alive_ = false; }
  void ask_for_life(bool) override {}
  bool has_shown_life() const override { return alive_; }
  bool prepared() const override { return true; }
  void enter_service() override {}
  void retire() override {}
  RunState run_state() const override { return run_state_; }
  void pause() override;
  void resume() override { run_state_ = RunState::kRunning; }
  std::string save_state() const override;
  Status load_state(std::string_view state) override;
  uint64_t steps() const override { return steps_; }
  void set_lease(Instant until) override { lease_end_ = until; }
  void set_expiry(Instant at) override { exit_at_ = at; }
  void end_pause_at(Instant) override {}
  void set_dirty_limit(uint64_t limit) override { dirty_limit_ = limit; }
  uint64_t dirty_limit() const override { return dirty_limit_; }
  bool dying() const override { return false; }

  uint32_t pages() const override { return static_cast<uint32_t>(pages_.size()); }
  void identify(PageNumber first, std::span<FrameId> frames) const override;
  uint32_t count_present(PageNumber first, uint32_t most) const override;
  void harvest(absl::FunctionRef<void(PageNumber)> visit) override;
  uint64_t pages_dirtied() const override { return pages_dirtied_; }
  std::unique_ptr<PageReader> read(std::span<const PageNumber> pages) const override;
  void map(PageNumber first, std::span<const FrameId> frames) override;
  Status forget(std::span<const PageNumber> pages, Reservation& reservation) override;
  Result<std::unique_ptr<PageWriter>> install(std::span<const PageNumber> pages,
                                              Reservation& reservation) override;
  Result<FrameId> share(PageNumber) override { return invalid("it cannot be cloned"); }
  bool serve_faults(absl::FunctionRef<bool(PageNumber, Access)> resolve) override;
  void drop_faults() override { fault_.reset(); }
  Grant allow_write(PageNumber page, Access access, Reservation& reservation) override;
  void unprotect(std::span<const PageNumber> pages) override;
  void protect(PageNumber first, uint32_t count) override;

  uint32_t pages_held() const override { return held_; }
  FrameId frame_held(PageNumber page) const override;
  bool release_some(uint32_t most) override;
  // It cannot keep a count up to date, so the host must stand still for a recount.
  uint32_t count_some(References& references, uint32_t most) override;
  bool counted() const override { return counted_; }
  void stop_counting() override { counted_ = false; }

  Endpoint address() const override { return Endpoint::unpack(1); }
  void redirect(Endpoint, Span) override { redirected_ = true; }
  void redirect_now() override {}
  Instant redirects_until() const override { return kNever; }
  void prolong_redirect(Instant) override {}
  void stop_redirecting() override { redirected_ = false; }
  bool redirected() const override { return redirected_; }

  // It replies unasked, with one byte.
  Excerpt lend() override { return {.offset = replies_}; }
  size_t waiting_bytes() const override { return 0; }
  Excerpt requests(uint64_t, size_t) const override { return {}; }
  std::optional<Instant> waiting_since() const override { return std::nullopt; }
  bool is_ready_to_move(Instant) override { return true; }
  Status take_last_replies(const Excerpt&) override { return ok(); }
  void borrow(const Excerpt& replies) override { replies_ = replies.offset; }
  Status take_requests(const Excerpt&) override { return ok(); }
  bool has_replies(uint64_t offset) const override { return replies_ > offset; }
  void set_polled(bool) override {}
  Excerpt replies(uint64_t offset) const override {
    return {offset, std::string(replies_ - offset, '+')};
  }
  std::optional<Excerpt> last_replies(uint64_t offset) const override { return replies(offset); }

  RequestQueue& queue() override { return *this; }
  void begin(uint64_t) override { dirty_.clear(); }
  Checkpoint take_checkpoint() override;
  void end() override {}
  Result<std::unique_ptr<StagedCheckpoint>> stage(std::span<const PageNumber> written,
                                                  std::string_view state, Excerpt replies,
                                                  Reservation& reservation) override;

  Page& at(PageNumber page) { return pages_.at(raw(page)); }
  const Page& at(PageNumber page) const { return pages_.at(raw(page)); }
  PageView bytes_of(PageNumber page) const;
  // Takes one frame's worth of the cap.
  static bool charge(Reservation& from, Reservation& to);
  // The new page must be charged for, or hold a reference, already.
  void replace(PageNumber page, Page with);
  void mark_dirty(PageNumber page) { pages_dirtied_ += dirty_.insert(page).second ? 1 : 0; }

  const Environment& environment_;
  FrameStore& store_;
  const std::string boot_;
  Metadata metadata_{};
  Provenance provenance_{};

  bool alive_ = false;
  RunState run_state_ = RunState::kPaused;
  Instant pauses_at_{};
  Instant lease_end_;
  Instant exit_at_ = kNever;
  std::string state_;
  uint64_t steps_ = 0;

  std::vector<Page> pages_;
  uint32_t held_ = pages();
  Reservation charged_{store_};  // For its private pages.
  bool counted_ = false;
  std::set<PageNumber> dirty_;
  uint64_t pages_dirtied_ = 0;
  uint64_t dirty_limit_ = kUnlimited;
  std::optional<PageNumber> fault_;

  bool redirected_ = false;
  uint64_t replies_ = 0;
};

class HeapBackend final : public Backend {
 public:
  explicit HeapBackend(size_t state_bytes) : state_bytes_(state_bytes) {}
  HeapBackend() = default;

  Result<std::unique_ptr<GuestInstance>> create(Hypervisor& host, const GuestSpec& spec) override {
    return std::make_unique<HeapGuest>(host, spec, state_bytes_);
  }
  Status launch(const std::shared_ptr<Vm>& vm) override {
    HeapGuest::of(*vm).launch();
    return ok();
  }

 private:
  size_t state_bytes_ = HeapGuest::kStateBytes;
};

}  // namespace caravan
