#include "migration/loan/lender.h"

#include <algorithm>
#include <map>
#include <set>

#include "migration/policy/checkpoints.h"
#include "migration/transfer/differences.h"

#include "base/trace.h"
namespace caravan {
namespace {

// The host must be able to ask for them even after `close`, since more rounds may follow one whose
// word was late.
void set_aside(Reservation& staging, uint32_t frames, Hypervisor& host, Reclaimable& lender) {
  if (staging.frames() == 0 && frames > 0) {
    host.remove_reclaimable(lender);
    host.add_reclaimable(lender);
  }
  staging.grow_to(frames);
}

}  // namespace

void Lender::prepare() {
  if (!source_.terms().commit_each) audit_.put_shares_off();
  for (const GuestIndex guest : group_.indexes()) audit_.prepare(guest);
  if (at_end(protocol_.state().commit) || !group_.lendable()) return;
  checkpoint_pages_ = policy::staging_pages(host_.store().room(), Lending::kMaxCheckpointPages);
  if (std::ranges::any_of(group_, &Vm::heavy) && !policy::allows_heavy_loan(checkpoint_pages_))
    checkpoint_pages_ = 0;
  set_aside(staging_, checkpoint_pages_, host_, *this);
}

void Lender::close() {
  staging_.shrink_to(0);
  host_.remove_reclaimable(*this);
}

bool Lender::spare_frames() {
  if (staging_.frames() == 0) return false;
  staging_.shrink_to(staging_.frames() / 2);
  return true;
}

void Lender::lend(GuestIndex guest, uint32_t loan) {
  audit_.begin(guest, loan);
  set_aside(staging_, checkpoint_pages_, host_, *this);
}

policy::Staging Lender::staging() const {
  return policy::staging_of(staging_.frames() + frames_staged_ + host_.store().room(),
                            checkpoint_pages_);
}

void Lender::end_audit(GuestIndex guest) {
  audit_.end(guest);
  passed_ -= std::exchange(digests_[guest], {}).match ? 1 : 0;
  std::erase(untold_, guest);
}

Status Lender::receive(const wire::Checkpoints& checkpoints, const Payload& payload) {
  checkpoint_bytes_ += payload.size();
  // As many as there are frames for are staged together, so that the lock is released only once.
  std::vector<Staged> staged;
  std::span<const std::byte> rest = payload.bytes();
  for (const wire::Checkpoints::Checkpoint& checkpoint : checkpoints.checkpoints()) {
    const size_t pages = checkpoint.written().pages_size();
    ASSIGN_OR_RETURN(const size_t bytes, bytes_carried(checkpoint));
    if (pages > checkpoint_pages_ || bytes > rest.size()) {
      return protocol_error("a checkpoint of {} pages does not fit", pages);
    }
    if (pages > staging_.frames()) offer_together(std::exchange(staged, {}));
    ASSIGN_OR_RETURN(Staged next, stage(checkpoint, rest.first(bytes)));
    staged.push_back(std::move(next));
    rest = rest.subspan(bytes);
    checkpoint_bytes_ += checkpoint.replies().bytes().size();
  }
  offer_together(std::move(staged));
  return ok();
}

Status Lender::add_check(Staged& staged, const auto& reads) const {
  std::vector<uint32_t> pages(reads.read().begin(), reads.read().end());
  const Digest found = from_wire(reads.found());
  // Rising, so that there cannot be more of them than the guest has pages.
  if (std::ranges::adjacent_find(pages, std::greater_equal()) != pages.end() ||
      (pages.empty() ? found != Digest{}
                     : pages.back() >= group_[staged.guest]->memory().pages())) {
    return protocol_error("checkpoint {} has a malformed read set", staged.number);
  }
  staged.checks.push_back({std::move(pages), found});
  return ok();
}

// The parts that were lost are checked in turn, as if each had come. A page that the guest has not
// written since must be sent as the last of them left it, or else as it is here.
Status Lender::add_checks_of_parts(Staged& staged,
                                   const wire::Checkpoints::Checkpoint& checkpoint) const {
  for (const wire::Checkpoints::Part& part : checkpoint.parts()) {
    if (part.number() <= last_applied_[staged.guest]) continue;
    if (part.hashes_size() != (part.number() == staged.number ? 0 : part.written_size()))
      return protocol_error("checkpoint {} has a malformed part", staged.number);
    RETURN_IF_ERROR(add_check(staged, part));
    for (int i = 0; i < part.hashes_size(); ++i)
      staged.checks.back().then_written.emplace_back(part.written(i), part.hashes(i));
  }
  const auto& last_written = checkpoint.parts().rbegin()->written();
  const std::set<uint32_t> fresh(last_written.begin(), last_written.end());
  Check& check = staged.checks.emplace_back();
  for (size_t i = 0; i < staged.written.size(); ++i) {
    if (fresh.contains(raw(staged.written[i]))) continue;
    staged.repeated.push_back(i);
    check.pages.push_back(raw(staged.written[i]));
  }
  return ok();
}

Result<Lender::Staged> Lender::stage(const wire::Checkpoints::Checkpoint& checkpoint,
                                     std::span<const std::byte> bytes) {
  ASSIGN_OR_RETURN(const GuestIndex guest, group_.check(checkpoint.written()));
  Staged staged{guest, checkpoint.loan(), checkpoint.number(),
                to_pages(checkpoint.written().pages()), bytes};
  if (checkpoint.has_replies()) trace('S', group_[guest]->name());
  staged.lines = lines_of(checkpoint);
  staged.left = from_wire(checkpoint.left());
  RETURN_IF_ERROR(add_check(staged, checkpoint));
  if (!checkpoint.parts().empty()) RETURN_IF_ERROR(add_checks_of_parts(staged, checkpoint));
  if (!wanted(staged)) return staged;  // Its copy may be gone.
  const Result<std::string_view> state = states_[guest].unpack(checkpoint);
  if (absl::IsNotFound(state.status())) return staged;
  RETURN_IF_ERROR(state.status());
  auto replacement = group_[guest]->lending()->stage(staged.written, *state,
                                                     from_wire(checkpoint.replies()), staging_);
  if (replacement.ok()) {
    staged.replacement = *std::move(replacement);
    frames_staged_ += staged.written.size();
  } else if (replacement.status().code() != Code::kResourceExhausted) {
    return protocol_error("{}", message_of(replacement.status()));
  }
  return staged;
}

void Lender::offer_together(std::vector<Staged> checkpoints) {
  fill(checkpoints);
  frames_staged_ = 0;
  for (Staged& checkpoint : checkpoints) {
    const GuestIndex guest = checkpoint.guest;
    if (!wanted(checkpoint)) continue;
    if (checkpoint.replacement && checkpoint.replacement->failed()) checkpoint.replacement.reset();
    // The other lines may have died with a mortal guest's process, and then its copy here is no
    // use.
    if (!checkpoint.lines.empty() && checkpoint.restored != checkpoint.left &&
        group_[guest]->runnable()) {
      checkpoint.checks.push_back({.found = checkpoint.left, .held = checkpoint.restored});
      for (const PageNumber page : checkpoint.written)
        checkpoint.checks.back().pages.push_back(raw(page));
    }
    const auto failed = std::ranges::find_if(
        checkpoint.checks, [](const Check& check) { return check.held != check.found; });
    const bool damaged = checkpoint.replacement && failed != checkpoint.checks.end();
    if (damaged) report(Mismatch::locate(guest, failed->pages, failed->held, failed->found));
    if (damaged || !checkpoint.replacement) source_.tell(protocol::Rejected{guest});
    on_offer_ = &checkpoint;
    source_.tell(protocol::Checkpoint{guest, checkpoint.loan, checkpoint.number});
    on_offer_ = nullptr;
    judge(guest);
  }
  if (!receipts_.checkpoints().empty())
    *source_.send().mutable_applied() = std::exchange(receipts_, {});
}

void Lender::apply_staged() {
  const Staged& checkpoint = *on_offer_;
  audit_.capture(checkpoint.guest, checkpoint.written);
  for (const PageNumber page : checkpoint.written)
    audit_.keep(checkpoint.guest, page, Audit::kUnknownHash);
  checkpoint.replacement->apply();
  trace('A', group_[checkpoint.guest]->name());
  set_aside(staging_, checkpoint_pages_, host_, *this);
  wire::Applied::Checkpoint& receipt = *receipts_.add_checkpoints();
  receipt.set_guest(raw(checkpoint.guest));
  receipt.set_number(checkpoint.number);
  last_applied_[checkpoint.guest] = checkpoint.number;
  ++applied_;
}

void Lender::fill_replacement(Staged& checkpoint) const {
  const auto add = [&](Digest& digest, std::span<const std::byte> pages, size_t i) {
    digest.add(checkpoint.written[i],
               audit_.hash(pages.subspan(i * kPageBytes).first<kPageBytes>()));
  };
  if (const std::unique_ptr<PageReader> before = std::move(checkpoint.before)) {
    const Payload whole = restore_lines(checkpoint.lines, checkpoint.bytes, *before);
    checkpoint.replacement->fill(whole.bytes());
    for (size_t i = 0; i < checkpoint.written.size(); ++i)
      add(checkpoint.restored, whole.bytes(), i);
  } else {
    checkpoint.replacement->fill(checkpoint.bytes);
    for (const size_t i : checkpoint.repeated)
      add(checkpoint.checks.back().found, checkpoint.bytes, i);
  }
}

// Its loan may end meanwhile, and what is found here is then ignored.
void Lender::check_reads(Staged& checkpoint) const {
  std::vector<PageNumber> pages;
  std::vector<Check*> checks;  // Of each page.
  std::map<uint32_t, uint64_t> lost_writes;
  for (Check& check : checkpoint.checks) {
    for (const uint32_t number : check.pages) checkpoint.kept.prefetch(PageNumber{number});
    for (const uint32_t number : check.pages) {
      const PageNumber page{number};
      if (const auto lost = lost_writes.find(number); lost != lost_writes.end()) {
        check.held.add(page, lost->second);
      } else if (const uint64_t hash = checkpoint.kept[page]; hash != Audit::kUnknownHash) {
        check.held.add(page, hash);
      } else {
        pages.push_back(page);
        checks.push_back(&check);
      }
    }
    for (const auto& [page, hash] : check.then_written) lost_writes[page] = hash;
  }
  if (checkpoint.hash_written)
    pages.insert(pages.end(), checkpoint.written.begin(), checkpoint.written.end());
  if (pages.empty()) return;

  const std::unique_ptr<PageReader> reader = group_[checkpoint.guest]->memory().read(pages);
  checkpoint.hashed.resize(pages.size());
  host_.environment().preemptible([&] {
    reader->visit([&](size_t i, PageView page) {
      checkpoint.hashed[i] = {pages[i], audit_.hash(page)};
      if (i < checks.size()) checks[i]->held.add(pages[i], checkpoint.hashed[i].second);
    });
  });
}

void Lender::fill(std::span<Staged> checkpoints) {
  bool any_work = false;
  for (Staged& checkpoint : checkpoints) {
    if (!checkpoint.replacement) continue;
    const Vm& vm = *group_[checkpoint.guest];
    any_work |= !checkpoint.written.empty() ||
                std::ranges::any_of(checkpoint.checks,
                                    [](const Check& check) { return !check.pages.empty(); });
    if (!checkpoint.lines.empty()) checkpoint.before = vm.memory().read(checkpoint.written);
    checkpoint.kept = audit_.kept(checkpoint.guest);
    checkpoint.hash_written = vm.mortal() && !audit_.complete(checkpoint.guest);
  }
  if (!any_work) return;

  host_.environment().concurrently([&] {
    for (Staged& checkpoint : checkpoints) {
      if (checkpoint.replacement) check_reads(checkpoint);
    }
    host_.environment().preemptible([&] {
      for (Staged& checkpoint : checkpoints) {
        if (checkpoint.replacement) fill_replacement(checkpoint);
      }
    });
  });
  for (const Staged& checkpoint : checkpoints) {
    if (!wanted(checkpoint)) continue;
    for (const auto& [page, hash] : checkpoint.hashed) {
      // Or else a page that is replaced would be hashed again, under the lock.
      if (!audit_.complete(checkpoint.guest)) audit_.capture(checkpoint.guest, page, hash);
      audit_.keep(checkpoint.guest, page, hash);
    }
  }
}

Status Lender::receive(GuestIndex guest, const wire::Digests& digests) {
  if (!audits(guest, digests.loan())) return ok();  // That is over.
  wire::Digests& slices = digests_[guest].slices;
  slices.MergeFrom(digests);
  const size_t blocks = slices.blocks_size();
  if (digests_[guest].match ||
      (digests.more() ? blocks >= audit_.blocks(guest) : blocks != audit_.blocks(guest))) {
    slices.Clear();
    return protocol_error("digests that were not expected");
  }
  if (digests.more()) return ok();
  digests_[guest].theirs = std::exchange(slices, {});
  judge(guest);
  return ok();
}

bool Lender::audit_some() {
  if (protocol_.state().facts.trouble) return false;
  const std::optional<GuestIndex> guest = audit_.sweep_some([](GuestIndex, uint32_t, uint32_t) {});
  if (!guest) return false;
  judge(*guest);
  if (audit_.wants_more_threads()) source_.wake(Duty::kWork);
  return true;
}

void Lender::judge(GuestIndex guest) {
  Digests& digests = digests_[guest];
  if (!digests.theirs || !audit_.complete(guest) || protocol_.state().facts.trouble) return;
  const std::optional<Mismatch> mismatch = audit_.compare(guest, *digests.theirs);
  digests = {.match = !mismatch};
  if (const Vm& vm = *group_[guest]; mismatch && !vm.runnable()) {
    return source_.tell(protocol::GiveUp{
        fmt::format("the process of VM {} died on {}", vm.name(), source_.terms().source)});
  }
  if (mismatch) return report(*mismatch);
  ++passed_;
  untold_.push_back(guest);
  tell_audited();
}

// The word of an audit may bring the leave, and from then on any request may have to be sent on.
void Lender::tell_audited() {
  const Instant now = source_.now();
  const auto is_unready = [&](GuestIndex guest) {
    return checkpointing(protocol_.loan(guest)) &&
           !group_[guest]->lending()->queue().is_ready_to_move(now);
  };
  const bool each = source_.terms().commit_each;
  if (!each && !untold_.empty() && passed_ == group_.size() &&
      std::ranges::count_if(source_.terms().all_guests(), is_unready) > 0)
    return;
  for (const GuestIndex guest : std::exchange(untold_, {})) {
    if (!audited(guest)) continue;
    each&& is_unready(guest) ? untold_.push_back(guest) : source_.tell(protocol::Audited{guest});
  }
}

void Lender::tick() {
  hashing_.sample(audit_.frames_hashed(), source_.now());
  audit_pages_per_s_ = std::max(audit_pages_per_s_, hashing_.per_second());
  tell_audited();
}

void Lender::report(const Mismatch& mismatch) {
  if (std::ranges::count(mismatches_, mismatch.guest, &Mismatch::guest) == 0)
    mismatches_.push_back(mismatch);
  const protocol::Terms& terms = source_.terms();
  const auto [first, last] = std::pair(raw(mismatch.first_page), raw(mismatch.last_page));
  source_.tell(protocol::GiveUp{
      fmt::format("the audit failed: the memory of VM {} differs between {} and {}, {}",
                  terms.name(mismatch.guest), terms.source, terms.destination,
                  first == last ? fmt::format("in page {}", first)
                                : fmt::format("within pages {} to {}", first, last))});
}

}  // namespace caravan
