#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "base/meters.h"
#include "migration/participant.h"
#include "migration/policy/situation.h"
#include "migration/transfer/audit.h"
#include "migration/transfer/mismatch.h"
#include "migration/transfer/states.h"

namespace caravan {

// The source's side of the loans. It keeps each lent guest's copy up with the checkpoints that come
// back, so that an abort loses nothing that a client has seen, and it judges the audit.
//
// A checkpoint is applied only if the guest found, in every page that it used, what this copy holds
// there. So damage to the destination's memory does not spread here, and its replies reach nobody.
//
// The frames that it sets aside are only for speed, so a resident that needs them gets them.
class Lender final : public Reclaimable {
 public:
  Lender(Participant& source, const protocol::SourceProtocol& protocol, uint64_t audit_seed)
      : source_(source),
        protocol_(protocol),
        audit_(host_, group_, audit_seed, Audit::Keeps::kHashes),
        digests_(group_.size()),
        last_applied_(group_.size()) {}
  ~Lender() override { host_.remove_reclaimable(*this); }

  // Sets frames aside for checkpoints to be staged in, if there are enough and every guest can be
  // lent. It releases the lock.
  void prepare();
  void close();
  policy::Staging staging() const;
  // The largest checkpoint that can be staged.
  uint32_t checkpoint_pages() const { return checkpoint_pages_; }

  void lend(GuestIndex guest, uint32_t loan);
  // The guest is on its way home, so its audit is void.
  void end_audit(GuestIndex guest);
  // Stages the checkpoints and offers each to the protocol, which may then call `apply_staged`. It
  // releases the lock.
  Status receive(const wire::Checkpoints& checkpoints, const Payload& payload);
  void apply_staged();

  // The destination's half of a guest's audit, and a slice of ours. The latter releases the lock.
  Status receive(GuestIndex guest, const wire::Digests& digests);
  bool audit_some();
  void tick();
  double audit_pages_per_s() const { return audit_pages_per_s_; }  // The most that it has shown.
  bool audits(GuestIndex guest, uint32_t loan) const {
    return loan != 0 && loan == audit_.loan(guest);
  }
  bool audited(GuestIndex guest) const { return digests_[guest].match; }

  uint64_t checkpoint_bytes() const { return checkpoint_bytes_; }
  uint64_t checkpoints_applied() const { return applied_; }
  const std::vector<Mismatch>& mismatches() const { return mismatches_; }
  Audit take_tables() { return std::move(audit_); }

 private:
  // Pages in which the two hosts must have had the same bytes.
  struct Check {
    std::vector<uint32_t> pages;
    Digest found;  // On the destination.
    Digest held;   // Here.
    // What the guest went on to write, by a checkpoint that was lost. Later checks go by that.
    std::vector<std::pair<uint32_t, uint64_t>> then_written;
  };

  struct Staged {
    GuestIndex guest;
    uint32_t loan;
    uint64_t number;
    std::vector<PageNumber> written;
    std::span<const std::byte> bytes;
    std::vector<Check> checks;
    // The places in `written` of pages that are only repeated. The last check is of those.
    std::vector<size_t> repeated;
    Audit::Kept kept;
    bool hash_written = false;  // The audit still needs those pages, and no read set has them.
    std::vector<std::pair<PageNumber, uint64_t>> hashed;  // As they are here.
    std::unique_ptr<StagedCheckpoint> replacement;        // Null if unwanted, or frames ran out.
    // If `bytes` has only some lines: which, the pages with the others, and what they must come to.
    std::span<const Lines> lines;
    std::unique_ptr<PageReader> before;
    Digest left;
    Digest restored;
    bool only_replies = false;  // It has some, and has written nothing.
  };

  struct Digests {
    std::optional<wire::Digests> theirs;  // Once all of its slices have come.
    wire::Digests slices;
    bool match = false;
  };

  bool spare_frames() override;
  bool give_way() override { return false; }
  uint64_t idle_frames() const override { return 0; }

  bool wanted(const Staged& checkpoint) const {
    return checkpointing(protocol_.loan(checkpoint.guest)) == checkpoint.loan;
  }
  Result<Staged> stage(const wire::Checkpoints::Checkpoint& checkpoint,
                       std::span<const std::byte> bytes);
  // Adds the check of a checkpoint's read set, or of a part's.
  Status add_check(Staged& staged, const auto& reads) const;
  Status add_checks_of_parts(Staged& staged, const wire::Checkpoints::Checkpoint& checkpoint) const;
  void offer_together(std::vector<Staged> checkpoints);
  void send_receipts();
  // Copies the written pages in, and works out each `held`. It releases the lock.
  void fill_replacement(Staged& checkpoint) const;
  void fill(std::span<Staged> checkpoints);
  void check_reads(Staged& checkpoint) const;  // Without the lock.
  void judge(GuestIndex guest);
  void tell_audited();
  void report(const Mismatch& mismatch);

  Participant& source_;
  const protocol::SourceProtocol& protocol_;
  Hypervisor& host_ = source_.host();
  const Group& group_ = source_.group();
  Audit audit_;  // Only checkpoints change a lent guest here, so the hashes that it keeps hold.
  PerGuest<Digests> digests_;
  PerGuest<uint64_t> last_applied_;   // The number of a checkpoint.
  std::vector<Mismatch> mismatches_;  // The first of each guest.
  PerGuest<StateUnpacker> states_{group_.size()};
  size_t passed_ = 0;               // Guests whose digests match.
  std::vector<GuestIndex> untold_;  // Those of them that the protocol has yet to hear of.
  RateMeter hashing_{200ms};
  double audit_pages_per_s_ = 0;

  Reservation staging_{host_.store()};
  uint32_t checkpoint_pages_ = 0;
  uint32_t frames_staged_ = 0;  // Taken from it, by checkpoints that are being filled.
  const Staged* on_offer_ = nullptr;
  wire::Applied receipts_;
  uint64_t checkpoint_bytes_ = 0;
  uint64_t applied_ = 0;
};

}  // namespace caravan
