#include "agent/host/save_writer.h"

#include "agent/host/vm_disks.h"
#include "agent/host/vms.h"
#include "base/units.h"

namespace caravan {
namespace {

constexpr Duration kHarvestInterval = 250ms;
// Pages that the guests have written go again while they run only if the stop would last longer.
constexpr Duration kShortStop = 2s;
constexpr int kHottestAhead = 2;
// For a disk that hangs, and for a guest that flushes its own as it stops.
constexpr Duration kDiskPatience = 1min;
constexpr Duration kStopPatience = 25s;

}  // namespace

SaveWriter::SaveWriter(Host& host, SaveFolder& folder, const Group& group, const std::string& id,
                       std::function<Status()> progress)
    : host_(host),
      folder_(folder),
      group_(group),
      progress_(std::move(progress)),
      sender_(host.hypervisor, group, /*sharing=*/true),
      audit_(host.hypervisor, group, audit_seed_),
      crew_(host, [this]() REQUIRES(host_lock) { return tend(); }),
      harvested_at_(host.lock.now()) {
  roster_.set_id(id);
}

Status SaveWriter::survey() {
  RETURN_IF_ERROR(crew_.repeat([&] { return sender_.survey_some(); }));
  wire::Offer& offer = *roster_.mutable_offer();
  sender_.describe(offer);
  offer.set_audit_seed(audit_seed_);
  constexpr uint64_t kBytesPerEntry = 2;
  needed_bytes_ = sender_.footprint() * (kPageBytes + kPageBytes / 100) + offer.ByteSizeLong();
  for (const auto& vm : group_) {
    saved::Roster::Guest& guest = *roster_.add_guests();
    guest.set_uid(raw(vm->metadata().id));
    guest.set_epoch(raw(vm->metadata().epoch));
    guest.set_template_name(vm->provenance().template_name.str());
    needed_bytes_ += vm->memory().pages() * kBytesPerEntry + kPageBytes;
  }

  Result<uint64_t> free;
  host_.lock.unlocked([&] { free = folder_.free_bytes(); });
  ASSIGN_OR_RETURN(free_bytes_, free);
  if (needed_bytes_ <= free_bytes_) return ok();
  return error(Code::kResourceExhausted,
               "the VMs need {} of disk, and {} has {} free; make room there, or give the agent "
               "another --save-dir",
               format_bytes(needed_bytes_), folder_.path_of(""), format_bytes(free_bytes_));
}

Status SaveWriter::create(const std::string& file) {
  Result<std::unique_ptr<SaveFolder::File>> made;
  host_.lock.unlocked([&] { made = folder_.create(file, needed_bytes_); });
  RETURN_IF_ERROR(made.status());
  file_.emplace(*std::move(made), group_.size());
  Result<saved::Extent> roster;
  host_.lock.unlocked([&] { roster = file_->append(roster_); });
  ASSIGN_OR_RETURN(*head_.mutable_roster(), roster);

  ledger_.emplace(roster_.offer());
  wire::Accept accept;  // The file depends on no template's.
  for (const auto& offered : roster_.offer().templates())
    accept.add_linked(make_bits(offered.pages()));
  return sender_.accept(accept);
}

Status SaveWriter::copy_ahead() {
  const Instant began = host_.lock.now();
  for (int heat = 0; heat <= kHottestAhead; ++heat) {
    RETURN_IF_ERROR(write_pages(heat, heat));
    const uint64_t left = sender_.frames_left() * kPageBytes;
    const double share = static_cast<double>(left) / static_cast<double>(file_->size());
    if ((host_.lock.now() - began) * share <= kShortStop) break;
    if (file_->size() + 3 * left > free_bytes_) break;
  }
  return ok();
}

Status SaveWriter::finish() {
  for (const GuestIndex guest : group_.indexes()) audit_.prepare(guest);
  RETURN_IF_ERROR(stop_guests());
  harvest();
  for (const GuestIndex guest : group_.indexes()) audit_.begin(guest, /*loan=*/1);
  RETURN_IF_ERROR(write_pages(0, kHottest));

  saved::Index index;
  while (index.guests_size() < std::ssize(group_)) index.add_guests();
  RETURN_IF_ERROR(crew_.for_each(group_.size(), [&](size_t i) REQUIRES(host_lock) {
    return write_image(static_cast<GuestIndex>(i), *index.mutable_guests(static_cast<int>(i)));
  }));
  RETURN_IF_ERROR(
      crew_.for_each_unlocked(1, [&](size_t) { return write_index(std::move(index)); }));

  const Instant held_at = host_.lock.now();
  RETURN_IF_ERROR(hold_guests());
  for (const auto& vm : group_) vm->execution().pause();
  if (host_.lock.now() - held_at < 2 * kShortStop) return ok();
  return error(Code::kAborted, "the VMs may have run on while their agent stood still");
}

Status SaveWriter::tend() {
  if (ledger_ && !stopped_at_ && host_.lock.now() - harvested_at_ >= kHarvestInterval) harvest();
  Status status = progress_();
  status.Update(hold_guests());
  if (crew_.idle_for() > kDiskPatience) {
    status.Update(error(Code::kDeadlineExceeded, "the disk has not answered for {}",
                        format_duration(kDiskPatience)));
  }
  if (!status.ok()) stops_.clear();  // They must not wait for threads that the disk holds.
  return status;
}

// A stop lapses by itself, so that the guests outlive an agent that is killed or frozen.
Status SaveWriter::hold_guests() {
  for (const auto& vm : group_) {
    if (!vm->alive()) return blame(*vm, "has died");
    if (stops_.empty()) continue;
    if (vm->execution().run_state() == Execution::RunState::kRunning)
      return error(Code::kAborted, "VM {} has run on while its agent stood still", vm->name());
    prolong_stop(host_, *vm);
  }
  return ok();
}

Status SaveWriter::blame(const Vm& vm, std::string_view why) {
  culprit_ = vm.name();
  return error(Code::kAborted, "VM {} {}", vm.name(), why);
}

void SaveWriter::harvest() {
  for (const GuestIndex guest : group_.indexes()) {
    wire::Stale stale;  // The stamps of the pages that follow say as much.
    sender_.harvest(guest, stale);
    host_.lock.yield();
  }
  harvested_at_ = host_.lock.now();
}

// Threads that find no more to write turn to the maps and the audit, while the disk finishes.
Status SaveWriter::write_pages(int coolest, int hottest) {
  uint32_t next = 0;
  return crew_.repeat([&]() REQUIRES(host_lock) -> Result<bool> {
    if (spare_messages_.empty()) spare_messages_.emplace_back();
    Message message = std::move(spare_messages_.back());
    spare_messages_.pop_back();
    message.clear();
    Sender::Batch batch(sender_, folder_.pages_at_once());
    batch.add_shares();
    for (; !batch.full() && next < group_.size(); next += batch.full() ? 0 : 1) {
      for (int heat = coolest; heat <= hottest; ++heat) batch.add_pages(GuestIndex{next}, heat);
    }
    if (!batch.pack(message) && !sender_.pack_map(message))
      return audit_.sweep_some([](GuestIndex, uint32_t, uint32_t) {}).has_value();
    RETURN_IF_ERROR(write(message));
    spare_messages_.push_back(std::move(message));
    return true;
  });
}

Status SaveWriter::write(Message& message) {
  sender_.settle_up_to(UINT32_MAX);  // Nothing is lost on the way to a file.
  if (message.header.has_map()) {
    host_.lock.unlocked([&] { ledger_->note(message.header.map()); });
    return ok();
  }
  Result<saved::Extent> written;
  std::string encoded;
  host_.lock.unlocked([&] {
    std::vector<uint64_t> hashes(message.payload.size() / kPageBytes);
    for (size_t i = 0; i < hashes.size(); ++i)
      hashes[i] = hash_bytes(message.payload.pages(i, 1), audit_seed_);
    ledger_->note(message.header.frames(), hashes);
    written = file_->append(message.payload.bytes(), SaveFile::checksum_of(hashes));
    saved::Batch batch;
    *batch.mutable_payload() = written.value_or(saved::Extent());
    batch.mutable_frames()->Swap(message.header.mutable_frames());
    encoded = batch.SerializeAsString();
  });
  batches_.push_back(std::move(encoded));
  return written.status();
}

Status SaveWriter::stop_guests() {
  stopped_at_ = host_.lock.now();
  for (const auto& vm : group_) {
    stops_.emplace_back(*vm);
    prolong_stop(host_, *vm);
  }
  const bool flushes = std::ranges::any_of(group_, &Vm::disk);
  while (!host_.lock.wait_until([&] { return std::ranges::all_of(group_, &Vm::inert); }, 100ms)) {
    RETURN_IF_ERROR(progress_());
    RETURN_IF_ERROR(hold_guests());
    if (host_.lock.now() - *stopped_at_ > (flushes ? kStopPatience : 2 * kShortStop)) {
      return blame(**std::ranges::find_if_not(group_, &Vm::inert),
                   "does not stop: its process is frozen");
    }
  }
  return hold_guests();
}

Status SaveWriter::write_image(GuestIndex guest, saved::Index::Guest& entry) {
  const Vm& vm = *group_[guest];
  saved::Image image;
  image.set_state(vm.execution().save_state());
  entry.set_steps(vm.execution().steps());
  const uint32_t held = vm.frames().pages_held();
  const uint32_t overhead = held - std::min(held, vm.memory().pages());
  host_.lock.unlocked([&] { entry.set_own_frames(ledger_->close(guest, image) + overhead); });
  if (!audit_.complete(guest)) return blame(vm, "lacks some of its pages");
  if (const std::optional<Mismatch> found = audit_.compare(guest, image.digests())) {
    return error(Code::kDataLoss, "the audit found that the file differs from VM {} at page {}",
                 vm.name(), raw(found->first_page));
  }
  pages_verified_ += vm.memory().ram_pages();
  if (vm.disk() != nullptr) {
    ASSIGN_OR_RETURN(const uint64_t stamp, host_.disks->stamp(vm));
    entry.set_disk_stamp(stamp);
  }
  Result<saved::Extent> written;
  host_.lock.unlocked([&] { written = file_->append(image); });
  ASSIGN_OR_RETURN(*entry.mutable_image(), written);
  return ok();
}

Status SaveWriter::write_index(saved::Index index) {
  constexpr int kChapterBatches = 1024;
  saved::Chapter chapter;
  for (size_t i = 0; i < batches_.size(); ++i) {
    chapter.add_batches(std::move(batches_[i]));
    if (chapter.batches_size() < kChapterBatches && i + 1 < batches_.size()) continue;
    ASSIGN_OR_RETURN(*index.add_chapters(), file_->append(std::exchange(chapter, {})));
  }
  ASSIGN_OR_RETURN(*head_.mutable_index(), file_->append(index));
  return file_->seal(head_, group_.size());
}

void SaveWriter::describe(api::Migration& status) const {
  uint64_t pages = 0;
  for (const auto& vm : group_) pages += vm->memory().pages();
  status.set_unshared_bytes(pages * kPageBytes);
  status.set_footprint_bytes(sender_.footprint() * kPageBytes);
  status.set_destination_free_bytes(free_bytes_);
  if (!file_) return;
  status.set_state(stopped_at_ ? api::Migration::AUDITING : api::Migration::COPYING);
  status.set_wire_bytes(file_->size());
  status.set_remaining_bytes(sender_.frames_left() * kPageBytes);
  const double rate = static_cast<double>(file_->size()) / std::max(status.seconds(), 1e-3);
  status.set_rate_bytes_per_s(static_cast<uint64_t>(rate));
  status.set_seconds_left(static_cast<double>(status.remaining_bytes()) / rate);
  status.set_shared_frames_sent(sender_.counts().shares_sent);
  status.set_private_pages_sent(sender_.counts().pages_sent);
  status.set_pages_dirtied(sender_.counts().pages_dirtied);
  status.set_pages_verified(pages_verified_);
  if (!stopped_at_) return;
  const double stall_ms = (host_.lock.now() - *stopped_at_) / 1.0ms;
  status.mutable_stall_ms()->set_median(stall_ms);
  status.mutable_stall_ms()->set_max(stall_ms);
}

}  // namespace caravan
