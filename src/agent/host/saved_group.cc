#include "agent/host/saved_group.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "agent/host/save_loader.h"
#include "agent/host/vm_disks.h"
#include "agent/host/vms.h"
#include "base/batches.h"
#include "migration/transfer/addresses.h"

namespace caravan {
namespace {

using Condition = Saved::Condition;

bool is_saved(const std::shared_ptr<Vm>& vm) {
  return vm && vm->saved && !vm->is<copy_state::Gone>();
}

}  // namespace

// Taking a save on.

Result<std::unique_ptr<SavedGroup>> SavedGroup::open(const SaveSite& site, const std::string& id) {
  std::unique_ptr<SavedGroup> group(new SavedGroup(site, id));
  Status read;
  Status indexed;
  site.host.lock.unlocked([&] {
    read = group->read_roster();
    if (read.ok()) indexed = group->file_->read(group->head_.index(), group->index_);
  });
  RETURN_IF_ERROR(read);
  const auto awaits_it = [&](const Vm& vm) { return vm.metadata().migration.str() == id; };
  if (!site.host.hypervisor.select(awaits_it).empty()) RETURN_IF_ERROR(indexed);

  for (const auto& vm : site.host.hypervisor.copies()) {
    if (vm->is<copy_state::Gone>()) group->exiting_.push_back(vm);
  }
  group->members_.resize(group->marks_.size());
  Places all;
  Places spent;
  for (int place = 0; place < std::ssize(group->members_); ++place) {
    if (const Status taken = group->take_on(place); !taken.ok()) {
      spdlog::warn("save={} VM {} is not listed yet: {}", id,
                   group->roster_.offer().guests(place).name(), message_of(taken));
    }
    if (!is_saved(group->members_[place].vm)) continue;
    (group->marks_[place] == SaveFile::kSaved ? all : spent).push_back(place);
  }
  if (!indexed.ok()) group->explain(all, indexed).IgnoreError();
  group->condemn(spent, Condition::kSpent, "its file does not mark it as unused");
  return group;
}

Status SavedGroup::read_roster() {
  ASSIGN_OR_RETURN(auto file, site_.folder.open(file_of(id_)));
  file_.emplace(std::move(file));
  ASSIGN_OR_RETURN(head_, file_->read_head());
  RETURN_IF_ERROR(file_->read(head_.roster(), roster_));
  if (roster_.id() != id_) return invalid("it is a copy of {}", file_of(roster_.id()));
  ASSIGN_OR_RETURN(marks_, file_->read_marks(roster_.guests_size()));
  return ok();
}

Status SavedGroup::take_on(int place) {
  Member& member = members_[place] = {};
  if (marks_[place] == SaveFile::kGone) return ok();
  const wire::Offer::Guest& offered = roster_.offer().guests(place);
  const saved::Roster::Guest& known = roster_.guests(place);
  if (const std::shared_ptr<Vm> here = host_.hypervisor.find(offered.name())) {
    const Metadata& metadata = here->metadata();
    const bool same = raw(metadata.id) == known.uid();
    const bool awaits_it = here->is<copy_state::Quarantined>() && metadata.migration.str() == id_;
    // Of two saves the later counts. A disk is of use only in the epoch in which it was saved.
    const bool yields =
        here->saved ? raw(metadata.epoch) < known.epoch()
                    : raw(metadata.epoch) == known.epoch() &&
                          (awaits_it || (here->powered_off() && here->is<copy_state::Resident>()));
    member.waiting = !same && !here->alive();  // Only the registry knows which has been deleted.
    if (member.waiting) return error(Code::kAlreadyExists, "the disk has another of that name");
    if (!same || !yields) return ok();
    member.vm = here;
  }
  const bool had_guest = member.vm != nullptr;
  const bool sound = marks_[place] == SaveFile::kSaved;
  const Saved saved{.condition = sound ? Condition::kSound : Condition::kSpent,
                    .address = address_in(offered),
                    .steps = index_.guests().empty() ? 0 : index_.guests(place).steps()};
  member.port = site_.keep_port(saved.address.port());
  Status replaced = replace(place, saved, /*arrival=*/nullptr);
  if (replaced.ok() && member.vm->disk() != nullptr && !had_guest) {
    host_.hypervisor.destroy(*member.vm);
    replaced = error(Code::kNotFound, "its disk is not in the state folder");
  }
  member.waiting = !replaced.ok() && !(member.vm && member.vm->alive());
  return replaced;
}

// Gives the VM a new guest, which has no memory unless it is an `arrival`. The lock is held
// throughout, so nobody sees the VM missing.
Status SavedGroup::replace(int place, Saved saved, Reservation* arrival) {
  const wire::Offer::Guest& offered = roster_.offer().guests(place);
  const saved::Roster::Guest& known = roster_.guests(place);
  std::shared_ptr<Vm>& vm = members_[place].vm;
  const GuestSpec spec{.name = offered.name(),
                       .id = VmId{known.uid()},
                       .epoch = Epoch{known.epoch()},
                       .pages = offered.pages(),
                       .boot = offered.boot(),
                       .standing = arrival != nullptr ? Standing::kArriving : Standing::kResident,
                       .reservation = arrival,
                       .powered_off = arrival == nullptr};
  ASSIGN_OR_RETURN(const std::shared_ptr<Vm> next, host_.hypervisor.create(spec, vm.get()));
  if (vm && vm->alive()) exiting_.push_back(vm);
  vm = next;
  vm->saved = std::move(saved);
  vm->show_disk(arrival == nullptr);
  vm->activity = arrival != nullptr ? Activity::kResuming : Activity::kNone;
  vm->provenance().secret = offered.secret();
  vm->provenance().template_name = known.template_name();
  vm->set_paused(offered.paused());
  return vm->disk() != nullptr ? host_.disks->rebind(vm, /*blank=*/arrival == nullptr) : ok();
}

void SavedGroup::put_back(const Places& places) {
  for (const int place : places) {
    const std::shared_ptr<Vm> vm = members_[place].vm;
    if (!is_saved(vm)) continue;
    // The file may be the only copy, so the VM must not go, however short of descriptors we are.
    while (vm->is<copy_state::Arriving>() && !replace(place, *vm->saved, nullptr).ok())
      host_.lock.nap(1s);
    members_[place].vm->activity = Activity::kNone;
  }
}

// These never resume by themselves. One with a disk still has that, and may have written it.
void SavedGroup::condemn(const Places& places, Condition condition, const std::string& why) {
  std::vector<std::string> names;
  for (const int place : places) {
    Vm& vm = *members_[place].vm;
    names.push_back(vm.name());
    vm.saved->condition = condition;
    vm.saved->note = condition == Condition::kDamaged
                         ? why
                         : fmt::format(
                               "{}, so it may have run since it was saved; `caravan vm resume {} "
                               "--force` goes back to the save",
                               why, vm.name());
    if (vm.disk() == nullptr) continue;
    vm.saved.reset();
    vm.activity = Activity::kNone;
  }
  if (names.empty()) return;
  spdlog::error("save={} VMs {} are not resumed: {}", id_, fmt::join(names, ", "), why);
  site_.tell({condition == Condition::kDamaged ? "save-damaged" : "save-spent",
              fmt::format("VMs {}: {}", fmt::join(names, ", "), why)});
}

Status SavedGroup::explain(const Places& places, const Status& failure) {
  Places left = places;
  std::erase_if(left, [&](int place) { return !is_saved(members_[place].vm); });
  std::string why = message_of(failure);
  if (absl::IsDataLoss(failure)) {
    why = fmt::format("its save {} is damaged: {}", site_.folder.path_of(file_of(id_)), why);
    condemn(left, Condition::kDamaged, why);
  }
  for (const int place : left) {
    std::optional<Saved>& saved = members_[place].vm->saved;
    if (saved && saved->condition == Condition::kSound) saved->note = why;
  }
  return {failure.code(), why};
}

std::vector<std::shared_ptr<Vm>> SavedGroup::vms() const {
  std::vector<std::shared_ptr<Vm>> vms;
  for (const Member& member : members_) {
    if (is_saved(member.vm)) vms.push_back(member.vm);
  }
  return vms;
}

bool SavedGroup::tend() {
  std::erase_if(exiting_, [](const auto& vm) { return !vm->alive(); });
  std::string marks = marks_;
  for (size_t place = 0; place < members_.size(); ++place) {
    if (members_[place].waiting) take_on(static_cast<int>(place)).IgnoreError();
    if (members_[place].waiting || is_saved(members_[place].vm)) continue;
    members_[place] = {};
    marks[place] = SaveFile::kGone;
  }
  write_marks(marks).IgnoreError();  // The next call tries again.
  if (marks.find_first_not_of(SaveFile::kGone) != std::string::npos) return true;
  Status removed;
  host_.lock.unlocked([&] {
    removed = site_.folder.remove(file_of(id_));
    if (removed.ok()) removed = site_.folder.sync();
    if (removed.ok()) file_.reset();  // This frees its blocks, which takes a while.
  });
  return !removed.ok();
}

Status SavedGroup::write_marks(const std::string& marks) {
  Status written;
  if (marks != marks_) host_.lock.unlocked([&] { written = file_->write_marks(marks); });
  if (written.ok()) marks_ = marks;
  return written;
}

// Resuming.

Status SavedGroup::resume() {
  Places places;
  for (int place = 0; place < std::ssize(members_); ++place) {
    const std::shared_ptr<Vm>& vm = members_[place].vm;
    if (!is_saved(vm) || !vm->idle()) continue;
    vm->activity = Activity::kResuming;
    places.push_back(place);
  }
  const Status resumed = [&]() REQUIRES(host_lock) -> Status {
    ASSIGN_OR_RETURN(const Places cleared, clear(places));
    if (cleared.empty()) return ok();
    RETURN_IF_ERROR(load(cleared));
    if (site_.closing) return error(Code::kAborted, "its host is going down");
    ASSIGN_OR_RETURN(const Places spent, spend(cleared));
    run(spent);
    return ok();
  }();
  put_back(places);
  return resumed.ok() ? ok() : explain(places, resumed);
}

std::vector<records::Vm> SavedGroup::records_of(const Places& places) const {
  std::vector<records::Vm> records;
  for (const int place : places) records.push_back(host_.record_of(*members_[place].vm));
  return records;
}

// Those whose saves are unspent. No earlier agent can write any longer, so if their epochs rise
// after this read, that is this agent's doing.
Result<SavedGroup::Places> SavedGroup::clear(const Places& places) {
  Result<std::vector<records::Vm>> found = error(Code::kUnavailable, "no member has answered");
  Status indexed;
  host_.lock.unlocked([&, records = records_of(places), registered = site_.registered] {
    if (registered) found = host_.registry.locate(records);
    if (index_.guests().empty()) indexed = file_->read(head_.index(), index_);
  });
  RETURN_IF_ERROR(indexed);
  unheard_ = absl::IsUnavailable(found.status());
  if (unheard_ && !forced) {
    return error(Code::kUnavailable,
                 "the registry must clear a save, and no member answers; if its VMs have not run "
                 "since, add --force to `caravan vm resume`");
  }
  if (!unheard_) RETURN_IF_ERROR(found.status());

  Places cleared;
  Places outdated;
  Places rewritten;
  for (const int place : places) {
    Vm& vm = *members_[place].vm;
    if (!unheard_) {
      const auto record = std::ranges::find(*found, raw(vm.metadata().id), &records::Vm::uid);
      if (record == found->end() || record->host() != host_.name() ||
          record->epoch() < raw(vm.metadata().epoch)) {
        vm.saved->note = "the registry does not give it to this host";  // A verdict will follow.
        continue;
      }
      if (record->epoch() > raw(vm.metadata().epoch)) outdated.push_back(place);
      vm.metadata().epoch = Epoch{record->epoch()};
      roster_.mutable_guests(place)->set_epoch(record->epoch());
    }
    cleared.push_back(place);
    if (vm.disk() == nullptr || std::ranges::count(outdated, place) > 0) continue;
    if (!host_.disks->has_stamp(vm.metadata().id, index_.guests(place).disk_stamp()))
      rewritten.push_back(place);
  }
  condemn(outdated, Condition::kSpent, "its save has been resumed before");
  condemn(rewritten, Condition::kSpent, "its disk has been written since it was saved");
  std::erase_if(cleared, [&](int place) {
    const std::optional<Saved>& saved = members_[place].vm->saved;
    return !saved || (saved->condition != Condition::kSound && !forced);
  });
  return cleared;
}

Status SavedGroup::load(const Places& places) {
  host_.lock.wait_until([&] { return std::ranges::none_of(exiting_, &Vm::alive); }, 30s);
  wait_for_frames(host_);
  Group group;
  SaveLoader loader(host_, *file_, roster_, index_, places, group);
  RETURN_IF_ERROR(loader.admit());
  for (const int place : places) {
    RETURN_IF_ERROR(replace(place, *members_[place].vm->saved, &loader.reservation()));
    group.push_back(members_[place].vm);
    host_.lock.yield();
  }
  const Status loaded = loader.load();
  return absl::IsResourceExhausted(loaded) ? host_.out_of_memory("the save", 0) : loaded;
}

// A write that timed out may have been made, so only its repetition can end the wait.
Result<SavedGroup::Places> SavedGroup::spend(const Places& places) {
  std::set<uint64_t> raised;
  const std::vector<records::Vm> records = records_of(places);
  for (const auto some : batches_of<records::Vm>(records, kMaxGroup)) {
    Result<std::vector<records::Vm>> answer = error(Code::kUnavailable, "it was not asked");
    while (!unheard_) {
      host_.lock.unlocked([&] { answer = host_.registry.spend_saves(some); });
      awaits_registry = absl::IsUnavailable(answer.status());
      if (!awaits_registry) break;
      host_.lock.wait_until([&] { return forced; }, 500ms);
      unheard_ = forced;
    }
    awaits_registry = false;
    if (unheard_) answer = std::vector(some.begin(), some.end());
    RETURN_IF_ERROR(answer.status());
    for (const records::Vm& record : *answer) raised.insert(record.uid());
  }
  Places spent = places;
  std::erase_if(spent, [&](int place) { return !raised.contains(roster_.guests(place).uid()); });
  return spent;
}

void SavedGroup::run(const Places& places) {
  std::string marks = marks_;
  for (const int place : places) {
    saved::Roster::Guest& known = *roster_.mutable_guests(place);
    known.set_epoch(known.epoch() + 1);
    members_[place].vm->metadata().epoch = Epoch{known.epoch()};
    members_[place].vm->metadata().migration = id_;
    marks[place] = SaveFile::kSpent;
  }
  for (const int place : places) members_[place].vm->become(copy_state::InDoubt{});
  // The epochs guard the save without it, so a disk that has turned read-only stops no VM.
  if (const Status marked = write_marks(marks); !marked.ok())
    spdlog::warn("save={} {}", id_, message_of(marked));

  std::vector<Saved> before;
  for (const int place : places) {
    Vm& vm = *members_[place].vm;
    before.push_back(*std::exchange(vm.saved, std::nullopt));
    vm.show_disk(true);
    vm.take_residence();
    vm.metadata().migration = "";
    vm.execution().ask_for_life(/*wake=*/true);
  }
  const auto answered = [&](int place) {
    const Vm& vm = *members_[place].vm;
    return !vm.alive() || vm.execution().has_shown_life();
  };
  host_.lock.wait_until([&] { return std::ranges::all_of(places, answered); }, 10s);

  Places dead;
  std::vector<std::string> names;
  for (size_t i = 0; i < places.size(); ++i) {
    const std::shared_ptr<Vm> vm = members_[places[i]].vm;
    vm->activity = Activity::kNone;
    if (vm->alive()) names.push_back(vm->name());
    if (!vm->alive() && replace(places[i], before[i], nullptr).ok()) dead.push_back(places[i]);
  }
  condemn(dead, Condition::kSpent, "its process died as it resumed");
  if (names.empty()) return;
  spdlog::info("save={} {} VMs have resumed", id_, names.size());
  site_.tell({"resumed", fmt::format("VMs {}, from {}", fmt::join(names, ","), id_)});
}

}  // namespace caravan
