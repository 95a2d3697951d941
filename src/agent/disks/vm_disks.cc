#include "agent/disks/vm_disks.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "agent/disks/disk_custody.h"
#include "hypervisor/disk/overlay.h"

namespace caravan {
namespace {

namespace fs = std::filesystem;

disks::VmFile file_of(const Vm& vm) {
  disks::VmFile file;
  file.set_name(vm.name());
  file.set_uid(raw(vm.metadata().id));
  file.set_epoch(raw(vm.metadata().epoch));
  file.set_pages(vm.memory().memory_pages());
  file.set_boot(std::string(vm.execution().boot()));
  file.set_template_name(vm.provenance().template_name.str());
  file.set_secret(vm.provenance().secret.str());
  return file;
}

}  // namespace

VmDisks::VmDisks(HostLock& lock, Hypervisor& hypervisor, const fs::path& state_folder,
                 const std::string& host, BaseNamer namer)
    : lock_(lock),
      hypervisor_(hypervisor),
      folder_(folder_in(state_folder, host)),
      bases_(state_folder / "disks"),
      namer_(namer) {}

VmFolder VmDisks::folder_of(VmId id) const {
  return VmFolder(folder_ / fmt::format("{:016x}", raw(id)));
}

uint64_t VmDisks::free_bytes() const {
  std::error_code failure;
  const fs::space_info space = fs::space(folder_.parent_path(), failure);
  return failure ? 0 : space.available;
}

void VmDisks::load() {
  std::set<fs::path> in_use;  // One that has had leave may have no file yet.
  {
    const Locked locked(lock_);
    for (const auto& vm : hypervisor_.select(&Vm::disk)) {
      entries_[vm->metadata().id] = {.vm = vm};
      in_use.insert(folder_of(vm->metadata().id).path());
      vm->disk()->insert(folder_of(vm->metadata().id).path()).IgnoreError();
    }
  }
  struct Found {
    fs::path path;
    disks::VmFile file;
    std::string stamp;
  };
  std::vector<Found> found;
  std::error_code ignored;
  for (const fs::directory_entry& entry : fs::directory_iterator(folder_, ignored)) {
    const VmFolder folder(entry.path());
    Result<disks::VmFile> file = folder.read();
    if (file.ok()) {
      std::string().swap(*file->mutable_trailer());
      found.push_back({entry.path(), *std::move(file), folder.stamp()});
      continue;
    }
    if (in_use.contains(entry.path())) continue;
    const Status problem = absl::IsNotFound(file.status()) ? folder.remove() : file.status();
    if (problem.ok() || absl::IsNotFound(file.status())) continue;
    spdlog::warn("a VM's disk is left alone: {}", message_of(problem));
    left_alone_.push_back(entry.path());
  }
  // Of two that have one name, the older has been deleted.
  std::ranges::sort(found, std::greater(),
                    [](const auto& each) { return each.file.made_unix_ms(); });

  const Locked locked(lock_);
  for (const auto& [path, file, stamp] : found) {
    if (const Status taken = take_on(path, file); taken.ok()) {
      entries_.at(VmId{file.uid()}).stamp = stamp;
    } else {
      spdlog::warn("the disk of VM {} is left alone in {}: {}", file.name(), path.string(),
                   message_of(taken));
      left_alone_.push_back(path);
    }
  }
  has_had_any_ = !entries_.empty();
}

std::vector<std::string> VmDisks::left_alone() const {
  std::vector<std::string> folders = left_alone_;
  std::erase_if(folders, [](const std::string& folder) {
    std::error_code unknown;
    return !fs::exists(folder, unknown) && !unknown;
  });
  return folders;
}

Status VmDisks::take_on(const fs::path& path, const disks::VmFile& file) {
  const VmId id{file.uid()};
  if (path != folder_of(id).path()) return invalid("the folder has been renamed or copied");
  if (!entries_.contains(id)) {
    ASSIGN_OR_RETURN(const std::shared_ptr<Vm> vm, add_blank(file));
    if (file.has_doubt()) restore_doubt(*vm, file.doubt());
  }
  if (file.has_doubt()) entries_.at(id).doubt = file.doubt();
  entries_.at(id).epoch = Epoch{file.epoch()};
  return ok();
}

Result<std::shared_ptr<Vm>> VmDisks::add_blank(const disks::VmFile& file, Vm* replaced) {
  const VmId id{file.uid()};
  ASSIGN_OR_RETURN(const std::shared_ptr<Vm> vm,
                   hypervisor_.create({.name = file.name(),
                                       .id = id,
                                       .epoch = Epoch{file.epoch()},
                                       .pages = file.pages(),
                                       .boot = file.boot(),
                                       .standing = file.doubt().arrived() ? Standing::kInDoubt
                                                                          : Standing::kResident,
                                       .powered_off = true},
                                      replaced));
  if (vm->disk() == nullptr) {
    hypervisor_.destroy(*vm);
    return invalid("this release cannot run it");
  }
  vm->provenance().template_name = file.template_name();
  vm->provenance().secret = file.secret();
  entries_[id].vm = vm;
  entries_[id].blank = true;
  return vm;
}

// The lock is held throughout, so nobody sees the VM missing.
Result<std::shared_ptr<Vm>> VmDisks::make_blank(VmId id) {
  const Entry& entry = entries_.at(id);
  if (entry.blank) return entry.vm;
  const std::shared_ptr<Vm> old = entry.vm;
  ASSIGN_OR_RETURN(const std::shared_ptr<Vm> blank, add_blank(file_of(*old), old.get()));
  old->successor = blank;
  return blank;
}

void VmDisks::tend() {
  if (!has_had_any_) return;
  const Locked locked(lock_, /*background=*/true);
  std::vector<VmId> ids;
  for (const auto& [id, entry] : entries_) ids.push_back(id);
  for (const VmId id : ids) settle(id).IgnoreError();  // The next call tries again.
}

NameClaim VmDisks::claim(VmId id) { return {lock_, claimed_, std::to_string(raw(id))}; }

// A source's doubt lasts as long as its migration, which may give leave at any time.
bool VmDisks::has_stale_file(const Entry& entry) const {
  const Vm& vm = *entry.vm;
  if (vm.saved) return false;
  if (vm.is<copy_state::Quarantined>()) return entry.epoch == Epoch{};
  if (!vm.is<copy_state::Resident>()) return false;
  if (entry.doubt) return entry.doubt->arrived() || vm.activity != Activity::kMigrating;
  return entry.epoch != vm.metadata().epoch;
}

Status VmDisks::settle(VmId id) {
  const NameClaim claimed = claim(id);
  if (!entries_.contains(id)) return ok();
  const std::shared_ptr<Vm> vm = entries_.at(id).vm;
  const VmFolder folder = folder_of(id);
  if (vm->is<copy_state::Gone>()) {
    Status removed;
    lock_.unlocked([&] { removed = folder.remove(); });
    if (removed.ok()) entries_.erase(id);
    return removed;
  }
  if (has_stale_file(entries_.at(id))) {
    const bool own = vm->is<copy_state::Resident>();
    RETURN_IF_ERROR(write_file(*vm, own ? std::nullopt : std::optional(doubt_about(*vm))));
  }
  if (vm->activity == Activity::kMigrating) lock_.unlocked([&] { folder.start_writeback(); });
  const Entry& entry = entries_.at(id);
  if (!entry.blank && entry.vm->powered_off() && entry.vm->idle() &&
      entry.vm->is<copy_state::Resident>() && !has_stale_file(entry))
    return make_blank(id).status();
  return ok();
}

// An earlier copy of the VM may not have been removed yet.
Status VmDisks::make_empty_folder(const std::shared_ptr<Vm>& vm) {
  const VmId id = vm->metadata().id;
  const bool known = entries_.contains(id);
  if (known && !entries_.at(id).vm->is<copy_state::Gone>())
    return invalid("VM {} has the same uid", entries_.at(id).vm->name());
  const VmFolder folder = folder_of(id);
  Status made;
  lock_.unlocked([&] {
    made = known || absl::IsNotFound(folder.read().status())
               ? folder.remove()
               : invalid("an older disk of it has been left in {}", folder.path().string());
  });
  RETURN_IF_ERROR(made);
  has_had_any_ = true;
  entries_[id] = {.vm = vm};
  const uint64_t bytes = vm->memory().disk_pages() * kPageBytes;
  lock_.unlocked([&] { made = folder.make_without_base(bytes); });
  return made;
}

Status VmDisks::receive(const std::shared_ptr<Vm>& vm, bool with_base) {
  const VmId id = vm->metadata().id;
  const NameClaim claimed = claim(id);
  if (vm->is<copy_state::Gone>()) return ok();
  const bool is_new = !entries_.contains(id) || entries_.at(id).vm != vm;
  if (is_new) RETURN_IF_ERROR(make_empty_folder(vm));
  const fs::path folder = folder_of(id).path();
  Status linked;
  lock_.unlocked([&, digest = vm->disk()->base_digest()] {
    if (with_base) linked = bases_.link(digest, folder / disk::kBaseFile);
  });
  if (!is_new || !linked.ok()) return linked;
  vm->disk()->defer_flushes();
  return vm->disk()->insert(folder);
}

Status VmDisks::provide(const std::shared_ptr<Vm>& vm, const Vm* origin,
                        const std::function<Status()>& progress) {
  if (origin != nullptr && origin->disk()->trouble() != GuestDisk::Trouble::kNone)
    return error(Code::kFailedPrecondition,
                 "the disk of VM {0} is in trouble; see `caravan vm show {0}`", origin->name());
  has_had_any_ = true;
  entries_[vm->metadata().id] = {.vm = vm};
  const VmFolder folder = folder_of(vm->metadata().id);
  RETURN_IF_ERROR(vm->disk()->insert(folder.path()));
  const auto progress_with_lock = [&] {
    const Locked locked(lock_);
    return progress();
  };
  Status made;
  lock_.unlocked([&, digest = vm->disk()->base_digest()] {
    if (origin != nullptr) made = origin->disk()->flush();  // Its bitmap is copied from the file.
    if (!made.ok()) return;
    made = origin != nullptr
               ? folder.make_from(folder_of(origin->metadata().id), progress_with_lock)
               : folder.make_from(bases_, digest);
  });
  return made;
}

Status VmDisks::make_lasting(const Vm& vm) {
  const NameClaim claimed = claim(vm.metadata().id);
  return write_file(vm, std::nullopt);
}

Status VmDisks::put_in_doubt(const Vm& vm, const disks::VmFile::Doubt& doubt) {
  const NameClaim claimed = claim(vm.metadata().id);
  return write_file(vm, doubt);
}

// A new file needs pages of the guest's, which are then kept in that.
Status VmDisks::write_file(const Vm& vm, std::optional<disks::VmFile::Doubt> doubt) {
  const VmId id = vm.metadata().id;
  if (vm.is<copy_state::Gone>() || !entries_.contains(id))
    return error(Code::kAborted, "the VM has ended");
  const bool is_new = entries_.at(id).epoch == Epoch{};
  if (doubt) entries_.at(id).doubt = doubt;
  disks::VmFile file = file_of(vm);
  file.set_made_unix_ms(unix_ms());
  if (doubt) *file.mutable_doubt() = *doubt;
  std::vector<PageNumber> pages;
  for (uint32_t page = vm.memory().ram_pages(); is_new && page < vm.memory().memory_pages(); ++page)
    pages.push_back(PageNumber{page});
  const std::unique_ptr<PageReader> reader = vm.memory().read(pages);
  const auto write = [&, folder = folder_of(id)]() -> Status {
    if (is_new) {
      reader->visit([&](size_t, PageView page) {
        file.mutable_trailer()->append(reinterpret_cast<const char*>(page.data()), page.size());
      });
      RETURN_IF_ERROR(vm.disk()->flush());
      RETURN_IF_ERROR(disk::make_durable(folder.path() / disk::kOverlayFile));
    } else {
      ASSIGN_OR_RETURN(disks::VmFile old, folder.read());
      file.set_made_unix_ms(old.made_unix_ms());
      file.mutable_trailer()->swap(*old.mutable_trailer());
    }
    return folder.write(file);
  };
  Status written;
  lock_.unlocked([&] { written = write(); });
  RETURN_IF_ERROR(written);
  entries_.at(id).epoch = Epoch{file.epoch()};
  entries_.at(id).doubt = std::move(doubt);
  return ok();
}

void VmDisks::rebind(const std::shared_ptr<Vm>& vm) {
  const auto entry = entries_.find(vm->metadata().id);
  if (entry == entries_.end()) return;
  entry->second.vm = vm;
  entry->second.blank = false;
  vm->disk()->insert(folder_of(entry->first).path()).IgnoreError();  // It has been, by that path.
}

bool VmDisks::awaits_save(const Vm& vm, const std::string& save) const {
  const auto entry = entries_.find(vm.metadata().id);
  return entry != entries_.end() && entry->second.blank && entry->second.stamp == save &&
         vm.is_idle_resident();
}

Status VmDisks::forget_save(const Vm& vm) {
  if (!entries_.contains(vm.metadata().id)) return error(Code::kNotFound, "it has no disk here");
  entries_.at(vm.metadata().id).stamp.clear();
  return make_blank(vm.metadata().id).status();
}

Status VmDisks::stamp(const Vm& vm, const std::string& save) {
  Status done;
  lock_.unlocked([&, folder = folder_of(vm.metadata().id)] {
    done = vm.disk()->flush();
    if (done.ok()) done = folder.stamp(save);
  });
  return done;
}

bool VmDisks::has_stamp(const Vm& vm, const std::string& save) {
  std::string found;
  lock_.unlocked([&, folder = folder_of(vm.metadata().id)] { found = folder.stamp(); });
  return found == save;
}

Status VmDisks::map_trailer(Vm& vm, std::string_view trailer) {
  FrameStore& store = hypervisor_.store();
  GuestMemory& memory = vm.memory();
  if (memory.ram_pages() + trailer.size() / kPageBytes != memory.memory_pages())
    return error(Code::kDataLoss, "its file is damaged");
  Reservation unreserved(store);
  Pins frames(store);
  while (frames.size() * kPageBytes < trailer.size()) {
    const FramesLocked locked(store);
    if (!frames.add_new(unreserved)) return error(Code::kResourceExhausted, "its host is too full");
  }
  lock_.unlocked([&] {
    for (size_t i = 0; i < frames.size(); ++i)
      std::memcpy(store.arena().write(frames[i]).data(), &trailer[i * kPageBytes], kPageBytes);
  });
  for (uint32_t page = 0; page < memory.ram_pages(); ++page) {
    if (page % kSliceEntries == 0) lock_.yield();
    memory.map(PageNumber{page}, kZeroFrame);
  }
  memory.map(PageNumber{memory.ram_pages()}, frames.frames());
  return ok();
}

Status VmDisks::start(const std::shared_ptr<Vm>& stopped) {
  const VmId id = stopped->metadata().id;
  ASSIGN_OR_RETURN(const std::shared_ptr<Vm> vm, make_blank(id));
  entries_.at(id).blank = false;
  vm->activity = Activity::kStarting;
  const absl::Cleanup done = [&] { vm->activity = Activity::kNone; };
  return launch(vm, /*boots=*/true);
}

Status VmDisks::prepare_stopped(const Group& group) {
  std::vector<std::shared_ptr<Vm>> stopped;
  const absl::Cleanup done = [&] {
    for (const auto& vm : stopped) vm->activity = Activity::kNone;
  };
  for (const auto& vm : group) {
    if (!vm->powered_off()) continue;
    ASSIGN_OR_RETURN(const std::shared_ptr<Vm> blank, make_blank(vm->metadata().id));
    entries_.at(vm->metadata().id).blank = false;
    stopped.emplace_back(blank)->activity = Activity::kStarting;
  }
  Status outcome;
  for (const auto& vm : stopped) {
    if (const Status launched = launch(vm, /*boots=*/false); !launched.ok())
      outcome.Update(
          error(launched.code(), "VM {} cannot move: {}", vm->name(), message_of(launched)));
  }
  return outcome;
}

Status VmDisks::launch(const std::shared_ptr<Vm>& vm, bool boots) {
  const VmFolder folder = folder_of(vm->metadata().id);
  Result<disks::VmFile> file;
  entries_.at(vm->metadata().id).stamp.clear();
  lock_.unlocked([&] { file = folder.read(); });
  RETURN_IF_ERROR(file.status());
  // What it had before may be all the room that there is.
  lock_.wait_until([&] { return !hypervisor_.dismantling(); }, 10s);
  RETURN_IF_ERROR(vm->disk()->insert(folder.path()));
  if (boots) {
    RETURN_IF_ERROR(vm->disk()->power_on());
  } else {
    vm->disk()->stay_off();
  }
  RETURN_IF_ERROR(map_trailer(*vm, file->trailer()));
  RETURN_IF_ERROR(hypervisor_.launch(vm));
  vm->execution().enter_service();
  vm->start();
  if (lock_.wait_until([&] { return !vm->alive() || vm->execution().prepared(); }, 1min) &&
      vm->alive())
    return ok();
  vm->execution().kill();
  const std::string why = vm->execution().last_words();
  return error(Code::kInternal, "{}", why.empty() ? "its process has died or is frozen" : why);
}

}  // namespace caravan
