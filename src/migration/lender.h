#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "migration/participant.h"
#include "migration/transfer/audit.h"
#include "migration/transfer/mismatch.h"

namespace caravan {

// The source's side of the loans. It keeps each lent guest's copy up with the checkpoints that come
// back, so that an abort loses nothing that a client has seen, and it judges the audit.
//
// A checkpoint is applied only if the guest found, in every page that it used, what this copy holds
// there. So damage to the destination's memory does not spread here, and its replies stay held.
class Lender {
 public:
  Lender(Participant& source, const protocol::SourceProtocol& protocol, uint64_t audit_seed)
      : source_(source),
        protocol_(protocol),
        audit_(host_, group_, audit_seed),
        digests_(group_.size()) {}

  // Sets frames aside for checkpoints to be staged in, if there are enough. It releases the lock.
  void prepare();
  void close() { staging_.shrink_to(0); }
  bool can_lend() const { return checkpoint_pages_ > 0; }
  // The largest checkpoint that can be staged.
  uint32_t checkpoint_pages() const { return checkpoint_pages_; }

  void lend(GuestIndex guest) { audit_.begin(guest); }
  // Stages the checkpoints and offers each to the protocol, which may then call `apply_staged`. It
  // releases the lock.
  Status receive(const wire::Checkpoints& checkpoints, const Payload& payload);
  void apply_staged();

  // The destination's half of a guest's audit, and a slice of ours. The latter releases the lock.
  Status receive(GuestIndex guest, const wire::Digests& digests);
  bool audit_some();
  bool audited(GuestIndex guest) const { return digests_[guest].match; }

  uint64_t checkpoint_bytes() const { return checkpoint_bytes_; }
  uint64_t checkpoints_applied() const { return applied_; }
  const std::vector<Mismatch>& mismatches() const { return mismatches_; }
  Audit take_tables() { return std::move(audit_); }

 private:
  struct Staged {
    GuestIndex guest;
    uint64_t number;
    CpuState cpu;
    std::span<const uint32_t> read;
    Digest found;  // In the pages that were read, by the guest.
    Digest held;   // In the same pages, here.
    std::vector<Notes::Redo::Page> pages;
    bool has_frames = true;
  };

  struct Digests {
    std::optional<wire::Digests> theirs;
    bool match = false;
  };

  bool lent(GuestIndex guest) const {
    return protocol::is<protocol::source_loan::Lent>(protocol_.loan(guest));
  }
  Result<Staged> check(const wire::Checkpoints::Checkpoint& checkpoint) const;
  void offer_together(std::vector<Staged> checkpoints, std::span<const std::byte> bytes);
  // Copies the written pages into `frames`, and works out each `held`. It releases the lock.
  void stage(std::span<Staged> checkpoints, const Pins& frames, std::span<const std::byte> bytes);
  void judge(GuestIndex guest);
  void report(const Mismatch& mismatch);

  Participant& source_;
  const protocol::SourceProtocol& protocol_;
  Hypervisor& host_ = source_.host();
  const Group& group_ = source_.group();
  Audit audit_;
  PerGuest<Digests> digests_;
  std::vector<Mismatch> mismatches_;  // The first of each guest.

  Reservation staging_{host_.store()};
  uint32_t checkpoint_pages_ = 0;
  const Staged* on_offer_ = nullptr;
  wire::Applied receipts_;
  uint64_t checkpoint_bytes_ = 0;
  uint64_t applied_ = 0;
};

}  // namespace caravan
