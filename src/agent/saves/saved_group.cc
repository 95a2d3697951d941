#include "agent/saves/saved_group.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "agent/disks/vm_disks.h"
#include "agent/saves/quarantined_copies.h"

namespace caravan {
namespace {

using Condition = SaveNote::Condition;

// It has its memory still, and has not run since it was written to a file in this epoch.
bool awaits(const Vm& vm, const saved::Roster::Guest& known) {
  const bool held = known.has_quarantine()
                        ? vm.is<copy_state::Quarantined>() && vm.activity != Activity::kReviving
                        : vm.is<copy_state::Saved>();
  return held && !vm.saved && raw(vm.metadata().id) == known.uid() &&
         raw(vm.metadata().epoch) == known.epoch();
}

// Its save will not resume by itself, but it can boot.
bool is_only_a_disk(const Vm& vm) {
  return vm.disk() != nullptr && vm.idle() && vm.saved->condition != Condition::kSound;
}

}  // namespace

Result<std::unique_ptr<SavedGroup>> SavedGroup::open(const SaveSite& site, const std::string& id) {
  std::unique_ptr<SavedGroup> group(new SavedGroup(site, id));
  Status read;
  Status indexed;
  site.host.lock.unlocked([&] {
    read = group->read_roster();
    if (read.ok()) indexed = group->file_->read(group->head_.index(), group->index_);
  });
  RETURN_IF_ERROR(read);
  for (const saved::Roster::Guest& known : group->roster_.guests()) {
    const std::shared_ptr<Vm> vm = site.host.hypervisor.find(known.name());
    if (vm && awaits(*vm, known)) RETURN_IF_ERROR(indexed);
  }

  group->members_.resize(group->marks_.size());
  Places unused;
  Places spent;
  for (int place = 0; place < std::ssize(group->members_); ++place) {
    if (const Status taken = group->take_on(place); !taken.ok()) {
      spdlog::warn("save={} VM {} is not listed yet: {}", id, group->roster_.guests(place).name(),
                   message_of(taken));
    }
    if (group->is_saved(place))
      (group->marks_[place] == SaveFile::kUnused ? unused : spent).push_back(place);
  }
  if (!indexed.ok()) group->explain(unused, indexed).IgnoreError();
  group->condemn(spent, Condition::kSpent, "its file does not mark it as unused");
  return group;
}

Status SavedGroup::read_roster() {
  ASSIGN_OR_RETURN(auto file, site_.folder.open(file_of(id_)));
  file_.emplace(std::move(file));
  ASSIGN_OR_RETURN(head_, file_->read_head());
  RETURN_IF_ERROR(file_->read(head_.roster(), roster_));
  if (roster_.id() != id_) return invalid("it must be named {}", file_of(roster_.id()));
  ASSIGN_OR_RETURN(marks_, file_->read_marks(roster_.guests_size()));
  return ok();
}

Status SavedGroup::take_on(int place) {
  Member& member = members_[place] = {};
  if (marks_[place] == SaveFile::kGone) return ok();
  const saved::Roster::Guest& known = roster_.guests(place);
  if (const std::shared_ptr<Vm> here = host_.hypervisor.find(known.name())) {
    const bool same = raw(here->metadata().id) == known.uid();
    const bool older = here->saved && raw(here->saved->epoch) < known.epoch();
    // Only the registry knows which of two namesakes has been deleted.
    member.waiting = here->saved && (!same || (older && here->activity == Activity::kResuming));
    if (member.waiting) return error(Code::kAlreadyExists, "another save has one of that name");
    const bool only_disk = same && here->disk() != nullptr && host_.disks->awaits_save(*here, id_);
    if (!older && !only_disk && !awaits(*here, known)) return ok();
    member.vm = here;
  }
  const bool unused = marks_[place] == SaveFile::kUnused;
  const SaveNote note{.condition = unused ? Condition::kSound : Condition::kSpent,
                      .epoch = Epoch{known.epoch()},
                      .address = Endpoint::parse(known.address()).value_or(Endpoint()),
                      .steps = index_.guests().empty() ? 0 : index_.guests(place).steps()};
  member.port = site_.keep_port(note.address.port());
  const std::shared_ptr<Vm> before = member.vm;
  const Status replaced = replace(place, note.epoch, note);
  if (!replaced.ok()) member = {.waiting = true};
  if (replaced.ok() && known.has_quarantine()) {
    restore_quarantine(*member.vm, known.quarantine());
    if (before) before->successor = member.vm;  // Its migration may still look at it.
  }
  return replaced;
}

// Gives the VM a new guest, which is Saved unless it is an `arrival`. The lock is held throughout,
// so nobody sees the VM missing.
Status SavedGroup::replace(int place, Epoch epoch, SaveNote note, Reservation* arrival) {
  const saved::Roster::Guest& known = roster_.guests(place);
  std::shared_ptr<Vm>& vm = members_[place].vm;
  const GuestSpec spec{.name = known.name(),
                       .id = VmId{known.uid()},
                       .epoch = epoch,
                       .pages = known.pages(),
                       .boot = known.boot(),
                       .standing = arrival != nullptr ? Standing::kArriving : Standing::kSaved,
                       .reservation = arrival};
  ASSIGN_OR_RETURN(const std::shared_ptr<Vm> next, host_.hypervisor.create(spec, vm.get()));
  if (vm && vm->alive()) exiting_.push_back(vm);
  vm = next;
  vm->saved = std::move(note);
  vm->provenance().secret = known.secret();
  vm->provenance().template_name = known.template_name();
  vm->set_paused(known.paused());
  vm->show_disk(false);
  if (vm->disk() != nullptr) host_.disks->rebind(vm);
  return ok();
}

bool SavedGroup::is_saved(int place) const {
  const std::shared_ptr<Vm>& vm = members_[place].vm;
  return vm && vm->saved && !vm->is<copy_state::Gone>();
}

std::vector<std::shared_ptr<Vm>> SavedGroup::vms() const {
  std::vector<std::shared_ptr<Vm>> vms;
  for (int place = 0; place < std::ssize(members_); ++place) {
    if (is_saved(place)) vms.push_back(members_[place].vm);
  }
  return vms;
}

// These never resume by themselves.
void SavedGroup::condemn(const Places& places, Condition condition, const std::string& why) {
  std::vector<std::string> names;
  for (const int place : places) {
    Vm& vm = vm_at(place);
    names.push_back(vm.name());
    vm.saved->condition = condition;
    vm.saved->why = why;
    if (condition == Condition::kDamaged) continue;
    vm.saved->why += fmt::format(
        ", so it may have run since it was saved; `caravan vm resume {} --force` goes back to the "
        "save",
        vm.name());
  }
  if (names.empty()) return;
  spdlog::error("save={} VMs {} are not resumed: {}", id_, fmt::join(names, ", "), why);
  site_.tell({condition == Condition::kDamaged ? "save-damaged" : "save-spent",
              fmt::format("VMs {}: {}", fmt::join(names, ", "), why)});
}

Status SavedGroup::explain(Places places, const Status& failure) {
  std::erase_if(places, [&](int place) { return !is_saved(place); });
  std::string why = message_of(failure);
  if (absl::IsDataLoss(failure)) {
    why = fmt::format("its save {} is damaged: {}", site_.folder.path_of(file_of(id_)), why);
    condemn(places, Condition::kDamaged, why);
  }
  for (const int place : places) {
    SaveNote& note = *vm_at(place).saved;
    if (note.condition == Condition::kSound) note.why = why;
  }
  return {failure.code(), why};
}

Status SavedGroup::mark(const Places& places, char mark) {
  std::string marks = marks_;
  for (const int place : places) marks[place] = mark;
  Status written;
  if (marks != marks_) host_.lock.unlocked([&] { written = file_->write_marks(marks); });
  if (written.ok()) marks_ = marks;
  return written;
}

bool SavedGroup::has_unused(VmId vm) const {
  for (int place = 0; place < std::ssize(members_); ++place) {
    if (roster_.guests(place).uid() == raw(vm)) return marks_[place] == SaveFile::kUnused;
  }
  return false;
}

bool SavedGroup::mark_the_gone() {
  Places gone;
  for (int place = 0; place < std::ssize(members_); ++place) {
    if (members_[place].waiting) take_on(place).IgnoreError();
    if (is_saved(place) && is_only_a_disk(vm_at(place)))
      host_.disks->forget_save(vm_at(place)).IgnoreError();
    if (members_[place].waiting || is_saved(place)) continue;
    members_[place] = {};
    gone.push_back(place);
  }
  mark(gone, SaveFile::kGone).IgnoreError();  // The next call tries again.
  return gone.size() == members_.size();
}

bool SavedGroup::tend() {
  std::erase_if(exiting_, [](const auto& vm) { return !vm->alive(); });
  if (!mark_the_gone()) return true;
  Status removed;
  host_.lock.unlocked([&] {
    removed = site_.folder.remove(file_of(id_));
    if (removed.ok()) removed = site_.folder.sync();
    if (removed.ok()) file_.reset();  // This frees its blocks, which takes a while.
  });
  return !removed.ok();
}

}  // namespace caravan
