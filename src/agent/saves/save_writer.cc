#include "agent/saves/save_writer.h"

#include <spdlog/spdlog.h>

#include "agent/saves/quarantined_copies.h"
#include "agent/vms/vms.h"
#include "base/units.h"
#include "migration/save/save_codec.h"

namespace caravan {
namespace {

constexpr Duration kHarvestInterval = 250ms;
constexpr Duration kShortStop = 2s;
constexpr Duration kStopPatience = 4s;  // It ends before a stop lapses.
constexpr Duration kDiskPatience = 1min;

}  // namespace

SaveWriter::SaveWriter(Host& host, SaveFolder& folder, Group group, saved::Roster roster)
    : host_(host),
      folder_(folder),
      group_(std::move(group)),
      sender_(host.hypervisor, group_, /*sharing=*/true),
      audit_(host.hypervisor, group_, hash_seed_),
      crew_(host, folder, [this] { return given_up_; }),
      roster_(std::move(roster)) {
  roster_.set_hash_seed(hash_seed_);
}

Status SaveWriter::write(const std::string& file, Manner manner, Duration trial) {
  RETURN_IF_ERROR(survey());
  const Duration survey_time = crew_.end_phase("survey");
  RETURN_IF_ERROR(create(file));
  crew_.end_phase("create");
  if (manner == Manner::kDryRun) return rehearse(trial, survey_time);
  if (manner == Manner::kLive) RETURN_IF_ERROR(copy_ahead([&] { return is_time_to_stop(); }));
  crew_.end_phase("write");
  RETURN_IF_ERROR(finish());
  spdlog::info("save={} written: {}", roster_.id(), crew_.phases());
  return ok();
}

// A disk's cache hides its speed for some seconds, so a trial that runs out of time takes the rate
// of its second half, with a sync. At the end of a save the page tables are walked once more.
Status SaveWriter::rehearse(Duration trial, Duration survey_time) {
  Mark halfway{created_at_, 0};
  bool out_of_time = false;
  RETURN_IF_ERROR(write_pages(0, kHottest, [&]() REQUIRES(host_lock) {
    const Instant now = host_.lock.now();
    if (now - created_at_ <= trial / 2) halfway = {now, frames_written_};
    out_of_time = now - created_at_ > trial;
    return out_of_time || host_.told_to_stop;  // A shutdown's save waits for this one.
  }));
  RETURN_IF_ERROR(crew_.for_each_unlocked(1, [&](size_t) { return file_->sync(); }));
  const double left = out_of_time ? seconds_left(halfway) : seconds_left();
  forecast_end_ = host_.lock.now() + from_seconds(left) + survey_time;
  return ok();
}

Status SaveWriter::survey() {
  RETURN_IF_ERROR(crew_.repeat([&](Buffers&) { return sender_.survey_some(); }));
  sender_.describe(offer_);
  offer_.set_audit_seed(hash_seed_);
  for (const auto& vm : group_) {
    saved::Roster::Guest& guest = *roster_.add_guests();
    guest.set_name(vm->name());
    guest.set_uid(raw(vm->metadata().id));
    guest.set_epoch(raw(vm->metadata().epoch));
    guest.set_pages(vm->memory().pages());
    guest.set_boot(std::string(vm->execution().boot()));
    guest.set_paused(vm->paused());
    guest.set_address(vm->output().address().to_string());
    guest.set_secret(vm->provenance().secret.str());
    guest.set_template_name(vm->provenance().template_name.str());
    if (vm->is<copy_state::Quarantined>()) *guest.mutable_quarantine() = quarantine_of(*vm);
    const int place = index_.guests_size();
    index_.add_guests()->set_mappings(offer_.guests(place).mappings());
  }
  index_.set_share_numbers(offer_.share_numbers());
  for (const wire::Offer::Template& offered : offer_.templates()) {
    saved::Index::Template& stored = *index_.add_templates();
    stored.set_name(offered.name());
    stored.set_digest(offered.digest());
    stored.set_pages(offered.pages());
    stored.set_first_share(offered.first_share());
  }

  constexpr uint64_t kOtherParts = 5;
  needed_bytes_ = bytes_for(sender_.footprint()) + roster_.ByteSizeLong() +
                  (group_.size() + kOtherParts) * kPageBytes;
  Result<uint64_t> free;
  host_.lock.unlocked([&] { free = folder_.free_bytes(); });
  ASSIGN_OR_RETURN(free_bytes_, free);
  if (needed_bytes_ <= free_bytes_) return given_up_;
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
  roster_.set_file_identity(file_->identity());
  created_at_ = harvested_at_ = host_.lock.now();
  Result<saved::Extent> roster;
  host_.lock.unlocked([&] { roster = file_->append(roster_); });
  ASSIGN_OR_RETURN(*head_.mutable_roster(), roster);

  wire::Accept accept;  // The file depends on no template's.
  for (const auto& offered : offer_.templates()) accept.add_linked(make_bits(offered.pages()));
  RETURN_IF_ERROR(sender_.accept(accept));
  contents_.emplace(offer_);
  return ok();
}

// A page that is written twice takes twice the room, so the hottest wait for the stop.
Status SaveWriter::copy_ahead(const std::function<bool()>& enough) {
  constexpr int kHottestAhead = 2;
  for (int heat = 0; heat <= kHottestAhead && !enough(); ++heat)
    RETURN_IF_ERROR(write_pages(heat, heat, enough));
  return ok();
}

// The audit needs the guests stopped, and costs no time if the disk has work left meanwhile.
bool SaveWriter::is_time_to_stop() const {
  const uint64_t left = sender_.frames_left();
  if (file_->size() + left * (kPageBytes + kPageBytes / 8) > free_bytes_) return true;
  return left <= sender_.footprint() / 4 && from_seconds(seconds_left()) <= kShortStop;
}

double SaveWriter::seconds_left(Mark since) const {
  if (frames_written_ == since.frames_written) return 0;
  return to_seconds(host_.lock.now() - since.at) * static_cast<double>(sender_.frames_left()) /
         static_cast<double>(frames_written_ - since.frames_written);
}

Status SaveWriter::finish() {
  for (const GuestIndex guest : group_.indexes()) audit_.prepare(guest);
  RETURN_IF_ERROR(stop_guests());
  for (const auto& vm : group_) vm->memory().settle();
  harvest();
  for (const GuestIndex guest : group_.indexes()) audit_.begin(guest, /*loan=*/1);
  crew_.end_phase("stop");
  RETURN_IF_ERROR(write_pages(0, kHottest, [] { return false; }));
  crew_.end_phase("write the rest and audit");
  RETURN_IF_ERROR(crew_.for_each(group_.size(), [&](size_t i) REQUIRES(host_lock) {
    return write_image(static_cast<GuestIndex>(i));
  }));
  crew_.end_phase("tables");
  RETURN_IF_ERROR(crew_.for_each_unlocked(1, [&](size_t) { return write_index(); }));
  crew_.end_phase("sync");

  // No stop may have lapsed before it is made to last.
  RETURN_IF_ERROR(given_up_);
  const Instant checked_at = host_.lock.now();
  prolong_stops();
  RETURN_IF_ERROR(check_guests());
  for (const auto& vm : group_) vm->execution().pause();
  finished_ = true;
  if (host_.lock.now() - checked_at < kStopPatience) return ok();
  return error(Code::kAborted, "the VMs may have run on while their agent stood still");
}

void SaveWriter::harvest() {
  for (const GuestIndex guest : group_.indexes()) {
    if (!given_up_.ok()) return;  // The dirty logs may be a migration's by now.
    wire::Stale stale;            // The numbers of the blocks that follow say as much.
    sender_.harvest(guest, stale);
    host_.lock.yield();
  }
  harvested_at_ = host_.lock.now();
}

// A thread turns to the maps and the audit if it would only wait for the disk, or finds no page.
Status SaveWriter::write_pages(int coolest, int hottest, const std::function<bool()>& enough) {
  const auto sweep = [&] {
    return stopped_at_ && audit_.sweep_some([](GuestIndex, uint32_t, uint32_t) {}).has_value();
  };
  uint32_t next = 0;
  return crew_.repeat([&](Buffers& buffers) REQUIRES(host_lock) -> Result<bool> {
    if (enough()) return false;
    if (disk_is_busy() && sweep()) return true;
    Message& message = buffers.message;
    message.clear();
    Sender::Batch batch(sender_, folder_.pages_at_once());
    batch.add_shares();
    for (; !batch.full() && next < group_.size(); next += batch.full() ? 0 : 1) {
      for (int heat = coolest; heat <= hottest; ++heat) batch.add_pages(GuestIndex{next}, heat);
    }
    if (const uint32_t number = blocks_begun_++; batch.pack(message)) {
      RETURN_IF_ERROR(write_block(buffers, number));
    } else if (sender_.pack_map(message)) {
      host_.lock.unlocked([&] { contents_->note(message.header.map()); });
    } else {
      return sweep();
    }
    sender_.settle_up_to(UINT32_MAX);  // Nothing is lost on the way to a file.
    return true;
  });
}

// A block is packed only if it would have to wait, so packing never leaves the disk idle.
Status SaveWriter::write_block(Buffers& buffers, uint32_t number) {
  Status written;
  std::string encoded;
  host_.lock.unlocked([&] {
    const wire::Frames& frames = buffers.message.header.frames();
    const std::vector<uint64_t> hashes = SaveFile::hash_pages(buffers.message.payload, hash_seed_);
    contents_->note(frames, number, hashes);
    saved::Block block;
    block.set_number(number);
    encode_frames(frames, block);
    written = file_->append(buffers, hashes, /*pack=*/disk_is_busy(), block);
    encoded = block.SerializeAsString();
  });
  blocks_.push_back(std::move(encoded));
  frames_written_ += buffers.message.payload.size() / kPageBytes;
  return written;
}

Status SaveWriter::write_image(GuestIndex guest) {
  const Vm& vm = *group_[guest];
  saved::Index::Guest& entry = *index_.mutable_guests(static_cast<int>(guest));
  saved::Image image;
  image.set_state(vm.execution().save_state());
  entry.set_steps(vm.execution().steps());
  const uint32_t held = vm.frames().pages_held();
  const uint32_t overhead = held - std::min(held, vm.memory().pages());
  wire::Digests digests;
  host_.lock.unlocked(
      [&] { entry.set_own_frames(contents_->close(guest, image, digests) + overhead); });
  if (!audit_.complete(guest)) return blame(vm, "lacks some of its pages");
  if (const std::optional<Mismatch> found = audit_.compare(guest, digests)) {
    RETURN_IF_ERROR(check_guests());
    culprit_ = vm.name();
    return error(Code::kDataLoss, "the audit found that the file differs from VM {} at page {}",
                 vm.name(), raw(found->first_page));
  }
  pages_verified_ += vm.memory().ram_pages();
  Result<saved::Extent> written;
  host_.lock.unlocked([&] { written = file_->append(image); });
  ASSIGN_OR_RETURN(*entry.mutable_image(), written);
  return ok();
}

Status SaveWriter::write_index() {
  constexpr int kChapterBlocks = 4096;
  saved::Chapter chapter;
  for (size_t i = 0; i < blocks_.size(); ++i) {
    chapter.add_blocks(std::move(blocks_[i]));
    if (chapter.blocks_size() < kChapterBlocks && i + 1 < blocks_.size()) continue;
    ASSIGN_OR_RETURN(*index_.add_chapters(), file_->append(std::exchange(chapter, {})));
  }
  ASSIGN_OR_RETURN(*head_.mutable_index(), file_->append(index_));
  return file_->finish(head_, group_.size());
}

// The guests.

Status SaveWriter::tend() {
  if (finished_) return ok();
  const Instant now = host_.lock.now();
  if (now - prolonged_at_ >= 1s) prolong_stops();
  RETURN_IF_ERROR(check_guests());
  if (now - crew_.stepped_at() > kDiskPatience) {
    return error(Code::kDeadlineExceeded, "the disk has not answered for {}",
                 format_duration(kDiskPatience));
  }
  if (contents_ && !stopped_at_ && now - harvested_at_ >= kHarvestInterval) harvest();
  return ok();
}

void SaveWriter::give_up(const Status& why) {
  given_up_.Update(why);
  stops_.clear();
}

Status SaveWriter::stop_guests() {
  RETURN_IF_ERROR(given_up_);
  stopped_at_ = host_.lock.now();
  for (const auto& vm : group_) stops_.emplace_back(*vm);
  prolong_stops();
  auto running = group_.begin();
  const auto stopped = [&] {
    running = std::find_if_not(running, group_.end(), std::mem_fn(&Vm::inert));
    return running == group_.end() || !given_up_.ok();
  };
  const bool in_time = host_.lock.wait_until(stopped, kStopPatience);
  RETURN_IF_ERROR(given_up_);
  RETURN_IF_ERROR(check_guests());
  return in_time ? ok() : blame(**running, "does not stop: its process is frozen");
}

// A stop lapses by itself, so that the guests outlive an agent that is killed or frozen.
void SaveWriter::prolong_stops() {
  if (stops_.empty()) return;
  prolonged_at_ = host_.lock.now();
  for (const auto& vm : group_) prolong_stop(host_, *vm);
}

Status SaveWriter::check_guests() {
  for (const auto& vm : group_) {
    if (!vm->alive()) return blame(*vm, "has died");
    if (!stops_.empty() && vm->execution().run_state() == Execution::RunState::kRunning)
      return error(Code::kAborted, "VM {} has run on while its agent stood still", vm->name());
  }
  return ok();
}

Status SaveWriter::blame(const Vm& vm, std::string_view why) {
  culprit_ = vm.name();
  return error(Code::kAborted, "VM {} {}", vm.name(), why);
}

void SaveWriter::describe(api::Migration& status) const {
  uint64_t pages = 0;
  for (const auto& vm : group_) pages += vm->memory().pages();
  status.set_unshared_bytes(pages * kPageBytes);
  status.set_footprint_bytes(sender_.footprint() * kPageBytes);
  status.set_destination_free_bytes(free_bytes_);
  if (!contents_) return;
  const Instant now = host_.lock.now();
  status.set_state(stopped_at_ ? api::Migration::AUDITING : api::Migration::COPYING);
  status.set_wire_bytes(file_->size());
  status.set_remaining_bytes(sender_.frames_left() * kPageBytes);
  status.set_rate_bytes_per_s(static_cast<uint64_t>(static_cast<double>(file_->size()) /
                                                    std::max(to_seconds(now - created_at_), 1e-3)));
  status.set_seconds_left(seconds_left());
  status.set_shared_frames_sent(sender_.counts().shares_sent);
  status.set_private_pages_sent(sender_.counts().pages_sent);
  status.set_pages_dirtied(sender_.counts().pages_dirtied);
  status.set_pages_verified(pages_verified_);
  const double stall_ms = 1000 * to_seconds(now - stopped_at_.value_or(now));
  status.mutable_stall_ms()->set_median(stall_ms);
  status.mutable_stall_ms()->set_max(stall_ms);
}

}  // namespace caravan
