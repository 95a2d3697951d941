#include "agent/templates/template_shelf.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "agent/disks/vm_disks.h"
#include "agent/templates/template_scrub.h"

namespace caravan {
namespace {

using State = TemplateFile::State;

bool has_base(Host& host, const api::TemplateFile& label) {
  const std::optional<disk::Base> base = disk_of(label.header());
  return !base || host.disks->bases().has(*base);
}

Status check_base(Host& host, const api::TemplateFile& label,
                  const std::function<Status()>& progress) {
  const std::optional<disk::Base> base = disk_of(label.header());
  return base ? host.disks->bases().check(*base, progress) : ok();
}

}  // namespace

records::Template record_of(const TemplateIdentity& identity) {
  records::Template record;
  record.set_name(identity.name);
  record.set_digest(identity.digest);
  record.set_pages(identity.pages);
  return record;
}

Status read_template_in(Host& host, const api::TemplateFile& label, TemplateImage& image,
                        Pins& frames, const FilledFrames& filled) {
  // An attempt that must fail would take the guests' last free frames first.
  const TemplateIndex::Entry* const part = host.store().templates().find(identity_of(label));
  const uint64_t room =
      host.store().available() + (part != nullptr ? host.store().frames_of(*part) : 0);
  if (label.frames() > room && !host.hypervisor.vms().empty())
    return host.out_of_memory("template " + label.header().name(), label.frames());
  RETURN_IF_ERROR(import_template(host, image, identity_of(label), frames, filled));
  return without_lock(host, [&] { return check_digest(image, label.digest()); });
}

void warn_of_template(Host& host, const std::string& name, const std::string& what) {
  const std::string line = fmt::format("template {}: {}", name, what);
  host.lock.unlocked([&] { spdlog::warn("{}", line); });
}

const TemplateIndex::Entry* TemplateShelf::entry() const {
  const TemplateIndex& index = host_.store().templates();
  const std::optional<TemplateSlot> slot = index.held_as(name_);
  return slot ? &index.entries().at(*slot) : nullptr;
}

std::optional<TemplateIdentity> TemplateShelf::held() const {
  const TemplateIndex::Entry* const held = entry();
  return held != nullptr ? std::optional(held->identity) : std::nullopt;
}

bool TemplateShelf::holds(const std::string& digest) const {
  const TemplateIndex::Entry* const held = entry();
  return held != nullptr && held->identity.digest == digest;
}

bool TemplateShelf::on_disk(const std::string& digest) const {
  return files_.contains(digest) && files_.at(digest).usable();
}

records::Holding TemplateShelf::copies() const {
  records::Holding holding;
  holding.set_name(name_);
  if (const auto identity = held()) *holding.add_copies() = record_of(*identity);
  for (const auto& [digest, file] : files_) {
    if (file.usable() && !holds(digest))
      (*holding.add_copies() = record_of(identity_of(file.label))).set_untagged(!file.tagged);
  }
  return holding;
}

std::optional<TemplateIdentity> TemplateShelf::copy(const std::string& digest) const {
  const records::Holding holding = copies();
  for (const records::Template& each : holding.copies()) {
    if (digest.empty() ? !each.untagged() : each.digest() == digest)
      return TemplateIdentity{name_, each.digest(), static_cast<uint32_t>(each.pages())};
  }
  return std::nullopt;
}

records::Holding TemplateShelf::possible_copies() const {
  records::Holding holding = copies();
  for (const auto& [digest, file] : files_) {
    if (file.state == State::kUnreadable && file.has_label() && !holds(digest))
      (*holding.add_copies() = record_of(identity_of(file.label))).set_untagged(!file.tagged);
  }
  return holding;
}

bool TemplateShelf::unsure() const {
  return std::ranges::count(std::views::values(files_), State::kUnreadable, &TemplateFile::state) >
         0;
}

std::string TemplateShelf::why_unreadable(const std::string& digest) const {
  const auto file = files_.find(digest);
  return file != files_.end() && file->second.state == State::kUnreadable ? file->second.problem
                                                                          : "";
}

bool TemplateShelf::all_usable() const {
  return std::ranges::all_of(std::views::values(files_), &TemplateFile::usable);
}

std::vector<std::string> TemplateShelf::digests() const {
  std::vector<std::string> digests;
  if (const auto identity = held()) digests.push_back(identity->digest);
  for (const auto& [digest, file] : files_) {
    if (!holds(digest)) digests.push_back(digest);
  }
  return digests;
}

std::set<std::string> TemplateShelf::disks() const {
  std::set<std::string> disks;
  for (const auto& [digest, file] : files_) disks.insert(file.label.header().disk_digest());
  disks.erase("");
  return disks;
}

// The hold is one reference to each frame.
bool TemplateShelf::is_mapped() const {
  if (entry() == nullptr) return false;
  const std::span<const FrameId> frames = entry()->frames.slots();
  for (size_t page = 0; page < frames.size(); host_.lock.yield()) {
    const FramesLocked locked(host_.store());
    for (const size_t end = std::min(page + kSliceEntries, frames.size()); page < end; ++page) {
      if (frames[page] != kZeroFrame && host_.store().references(frames[page]) > 1) return true;
    }
  }
  return false;
}

api::Template TemplateShelf::describe(const TemplateIdentity& identity) const {
  api::Template description;
  description.set_name(name_);
  description.set_host(host_.name());
  description.set_digest(identity.digest);
  description.set_pages(identity.pages);
  description.set_on_disk(on_disk(identity.digest));
  description.set_generated(description.on_disk() &&
                            files_.at(identity.digest).label.header().has_generated());
  const TemplateIndex& index = host_.store().templates();
  if (const std::optional<TemplateSlot> slot = index.slot_of(identity)) {
    description.set_frames(host_.store().frames_of(index.entries().at(*slot)));
    description.set_held(index.held(*slot));
  }
  if (description.held()) description.set_problem(damage_);
  if (description.held() && !description.on_disk())
    description.set_problem("it is not on disk, so a reboot would lose it; see the agent's log");
  return description;
}

std::vector<api::Template> TemplateShelf::describe_idle_files(bool conflicted) const {
  std::vector<api::Template> idle;
  for (const auto& [digest, file] : files_) {
    if (holds(digest) || (digest == arriving && file.problem.empty())) continue;
    api::Template& description = idle.emplace_back(describe(identity_of(file.label)));
    description.set_untagged(!file.tagged);
    description.set_unreadable(file.state == State::kUnreadable);
    description.set_problem(
        !file.tagged && file.usable()         ? "untagged: its name was given to other bytes"
        : file.problem.empty() && !conflicted ? "it is on disk only, until it is needed"
                                              : file.problem);
  }
  return idle;
}

// A label does not show that a file is sound, so one that has failed stays so until it is read.
void TemplateShelf::take_up(const std::vector<std::string>& names) {
  const auto found = without_lock(host_, [&] {
    std::vector<TemplateFile> files = find_template_files(folder_, names);
    if (!files.empty()) folder_.forget_removal(name_).IgnoreError();
    return files;
  });
  taken_up_ = names;
  std::erase_if(files_, [&](const auto& each) {
    const auto is_it = [&](const TemplateFile& file) { return file.label.digest() == each.first; };
    return (each.second.state == State::kDamaged || !each.second.has_label()) &&
           std::ranges::none_of(found, is_it);
  });
  for (const TemplateFile& file : found) {
    const auto [place, is_new] = files_.try_emplace(file.label.digest(), file);
    TemplateFile& known = place->second;
    known.name = file.name;
    if (known.usable()) continue;
    if (file.usable()) known.label = file.label;
    if (!known.has_label()) known = file;
    if (is_new) warn_of_template(host_, name_, file.problem);
  }
}

void TemplateShelf::expect(const records::Template& copy) {
  if (holds(copy.digest())) return;
  TemplateFile expected{label_of({name_, copy.digest(), static_cast<uint32_t>(copy.pages())})};
  expected.tagged = !copy.untagged();
  expected.name = expected.proper_name();
  const auto [place, is_new] = files_.try_emplace(copy.digest(), expected);
  if (!place->second.has_label()) place->second.label = expected.label;
  if (is_new) note_failure(copy.digest(), error(Code::kNotFound, "it has not been found"));
}

Status TemplateShelf::write(const api::TemplateFile& label, std::span<const FrameId> frames,
                            TemplateDraft& draft) {
  if (host_.disks != nullptr && host_.disks->base_of(frames) != disk_of(label.header()))
    return error(Code::kDataLoss, "template {} has come without the disk that it names", name_);
  ASSIGN_OR_RETURN(const TemplateFile file, without_lock(host_, [&]() -> Result<TemplateFile> {
                     RETURN_IF_ERROR(folder_.forget_removal(name_));
                     return draft.finish(label, frames);
                   }));
  const TemplateFile before = std::exchange(files_[label.digest()], file);
  // If that one stays, the next agent removes it.
  if (!before.name.empty() && before.name != file.name)
    without_lock(host_, [&] { return folder_.remove(before.name); }).IgnoreError();
  return ok();
}

void TemplateShelf::load(const std::string& digest) {
  const TemplateFile file = files_.at(digest);
  Pins frames(host_.store());
  TemplateImage image = template_image_in(folder_, file);
  Status loaded = read_template_in(host_, file.label, image, frames);
  if (loaded.ok()) loaded = install_template(host_, identity_of(file.label), frames);
  if (loaded.ok()) {
    files_.at(digest).state = disk_of(file.label.header()) ? State::kUnchecked : State::kSound;
    files_.at(digest).problem.clear();
  } else if (absl::IsResourceExhausted(loaded)) {
    note_problem(digest, "it is on disk only, until it is needed and the host has room for it");
  } else {
    note_failure(digest, loaded);
  }
}

// The registry remembers too, so a file that cannot be renamed is no failure.
Status TemplateShelf::set_tagged(const std::string& digest, bool tagged) {
  if (!tagged && holds(digest)) {
    RETURN_IF_ERROR(repair());
    release();
  }
  if (!on_disk(digest)) return ok();
  TemplateFile& file = files_.at(digest);
  if (std::exchange(file.tagged, tagged) && !tagged) {
    warn_of_template(host_, name_,
                     fmt::format("its name means other bytes, so {:.12} is kept untagged", digest));
  }
  const std::string from = file.name;
  const std::string to = file.proper_name();
  if (from != to && without_lock(host_, [&] { return folder_.rename(from, to); }).ok())
    file.name = to;
  return ok();
}

void TemplateShelf::release() {
  if (const auto slot = host_.store().templates().held_as(name_)) release_template(host_, *slot);
}

Status TemplateShelf::remove(const std::string& digest) {
  if (files_.contains(digest)) {
    const std::string file = files_.at(digest).name;
    RETURN_IF_ERROR(without_lock(host_, [&, last = files_.size() == 1] {
      if (last) folder_.note_removed(name_);
      Status removed = folder_.remove(file);
      if (!removed.ok()) folder_.forget_removal(name_).IgnoreError();
      return removed;
    }));
    files_.erase(digest);
    std::erase(taken_up_, file);
  }
  if (holds(digest)) release();
  return ok();
}

void TemplateShelf::note_problem(const std::string& digest, const std::string& problem) {
  if (std::exchange(files_.at(digest).problem, problem) != problem)
    warn_of_template(host_, name_, problem);
}

void TemplateShelf::note_failure(const std::string& digest, const Status& why) {
  TemplateFile& file = files_.at(digest);
  const std::string before = file.problem;
  file.note_failure(why);
  if (file.problem != before) warn_of_template(host_, name_, file.problem);
}

bool TemplateShelf::lacks_any(const std::vector<std::string>& names) const {
  std::vector<std::string> known = taken_up_;
  for (const auto& [digest, file] : files_) {
    if (file.usable()) known.push_back(file.name);
  }
  return std::ranges::any_of(names,
                             [&](auto& name) { return std::ranges::count(known, name) == 0; });
}

bool TemplateShelf::needs_repair() {
  if (const auto identity = held(); identity && !on_disk(identity->digest)) return true;
  if (files_.empty()) return false;
  return without_lock(host_, [this, files = files_] {
    return std::ranges::any_of(files, [&](const auto& each) {
      const TemplateFile& file = each.second;
      return file.state != State::kSound || !glance_at_template_file(folder_, file).ok() ||
             !has_base(host_, file.label);
    });
  });
}

Status TemplateShelf::repair() {
  Result<TemplateListing> listing =
      without_lock(host_, [&] { return list_template_files(folder_); });
  if (listing.ok()) take_up((*listing)[name_]);
  for (auto& [digest, file] : files_) {
    if (!file.has_label()) continue;
    if (const Status read = read_through(digest, ok); read.ok()) {
      if (!file.usable()) file.problem.clear();
      file.state = State::kSound;
    } else {
      note_failure(digest, read);
    }
  }
  const std::optional<TemplateIdentity> identity = held();
  return identity && !on_disk(identity->digest) ? write_from_memory() : ok();
}

std::string TemplateShelf::scrub() {
  const std::optional<TemplateIdentity> identity = held();
  if (!identity) return "";
  const TemplateFile file =
      on_disk(identity->digest) ? files_.at(identity->digest) : TemplateFile();
  std::string found = scrub_template(host_, *identity, entry()->frames.slots(), folder_,
                                     file.has_label() ? &file : nullptr);
  if (!found.empty()) warn_of_template(host_, name_, damage_ = found);
  return found;
}

std::optional<TemplateFile> TemplateShelf::file_of_held() const {
  if (files_.size() != 1) return std::nullopt;
  const auto& [digest, file] = *files_.begin();
  if (!holds(digest) || file.state != State::kSound || file.label.header().has_generated())
    return std::nullopt;
  return file;
}

// Nobody else changes the shelf, so the template stays held, and its frames as they are.
void TemplateShelf::read_ahead() {
  read_ahead_.reset();
  const std::optional<TemplateFile> file = file_of_held();
  if (!file) return;
  const std::span<const FrameId> frames = entry()->frames.slots();
  Reading reading{.at = host_.lock.now()};
  const bool matches = without_lock(host_, [&] {
    reading.version = folder_.version(file->name);
    return file_matches_frames(host_, folder_, *file, frames) &&
           check_base(host_, file->label, ok).ok();
  });
  if (matches) read_ahead_ = std::move(reading);
}

bool TemplateShelf::is_saved() {
  // The drain that it was read for may have been given up.
  constexpr Duration kLongestDrain = 1h;
  const std::optional<TemplateFile> file = file_of_held();
  const std::optional<Reading> earlier = std::exchange(read_ahead_, std::nullopt);
  if (file && earlier && !earlier->version.empty() &&
      host_.lock.now() - earlier->at < kLongestDrain && without_lock(host_, [&] {
        return folder_.uncache(file->name).ok() && glance_at_template_file(folder_, *file).ok() &&
               folder_.version(file->name) == earlier->version && has_base(host_, file->label);
      }))
    return true;
  read_ahead();
  return std::exchange(read_ahead_, std::nullopt).has_value();
}

// For the held copy. It has no recipe, since that may be what is wrong with the file.
api::TemplateFile TemplateShelf::plain_label(const TemplateIdentity& identity) const {
  const auto file = files_.find(identity.digest);
  api::TemplateFile label = file != files_.end() ? file->second.label : api::TemplateFile();
  label.MergeFrom(label_of(identity));
  label.mutable_header()->clear_generated();
  if (const auto base =
          host_.disks != nullptr ? host_.disks->base_of(entry()->frames.slots()) : std::nullopt) {
    label.mutable_header()->set_disk_digest(base->digest);
    label.mutable_header()->set_disk_bytes(base->bytes);
  }
  return label;
}

// Nobody else changes the shelf, so the template stays held, and its frames as they are.
Status TemplateShelf::write_from_memory() {
  const api::TemplateFile label = plain_label(entry()->identity);
  // Memory has nothing to mend a disk from. So the copy is let go, and the next use fetches one.
  Status base = without_lock(host_, [&] { return check_base(host_, label, ok); });
  if (absl::IsDataLoss(base)) {
    release();
    return ok();
  }
  RETURN_IF_ERROR(base);
  const std::span<const FrameId> frames = entry()->frames.slots();
  TemplateImage image = template_image_of(host_, frames);
  RETURN_IF_ERROR(without_lock(host_, [&] { return check_digest(image, label.digest()); }));
  std::optional<TemplateDraft> draft(std::in_place, folder_, label, host_.store().arena());
  const Status written = write(label, frames, *draft);
  host_.lock.unlocked([&] { draft.reset(); });
  RETURN_IF_ERROR(written);
  ++repairs_;
  warn_of_template(host_, name_, "its file is written again, from memory");
  return ok();
}

Status TemplateShelf::read_through(const std::string& digest,
                                   const std::function<Status()>& progress) {
  const TemplateFile file = files_.at(digest);
  Status read = without_lock(host_, [&] {
    RETURN_IF_ERROR(check_base(host_, file.label, progress));
    return check_template_file(folder_, file, progress);
  });
  if (!read.ok() && on_disk(digest)) files_.at(digest).state = State::kUnchecked;
  return read;
}

Status TemplateShelf::export_copy(const TemplateIdentity& identity, const Exporter& send) {
  const bool in_memory = holds(identity.digest);
  TemplateFile file =
      on_disk(identity.digest) ? files_.at(identity.digest) : TemplateFile{plain_label(identity)};
  Pins frames(host_.store());
  if (in_memory) {
    file.label.set_frames(host_.store().frames_of(*entry()));
    pin_present(host_, identity, frames);
  }
  return without_lock(host_, [&] {
    TemplateImage image =
        in_memory ? template_image_of(host_, frames.frames()) : template_image_in(folder_, file);
    return send(file.label, image);
  });
}

}  // namespace caravan
