#include "agent/saves/resumption.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <map>
#include <set>

#include "agent/disks/vm_disks.h"
#include "agent/saves/save_loader.h"
#include "agent/vms/vms.h"
#include "base/batches.h"

namespace caravan {

using Condition = SaveNote::Condition;

Status Resumption::run() {
  Places places;
  for (int place = 0; place < std::ssize(group_.members_); ++place) {
    if (!group_.is_saved(place) || !group_.vm_at(place).idle()) continue;
    group_.vm_at(place).activity = Activity::kResuming;
    places.push_back(place);
  }
  if (places.empty()) return ok();
  const Status resumed = resume(places);
  for (const int place : places) {
    if (group_.is_saved(place)) put_back(place, *group_.vm_at(place).saved);
  }
  return resumed.ok() ? ok() : group_.explain(places, resumed);
}

Status Resumption::resume(Places places) {
  ASSIGN_OR_RETURN(places, clear(places));
  if (places.empty()) return ok();
  Status loaded = load(places, /*templates=*/true);
  if (doubts_templates_) loaded = load(places, /*templates=*/false);
  RETURN_IF_ERROR(loaded);
  RETURN_IF_ERROR(check_wanted());
  ASSIGN_OR_RETURN(places, spend(places));
  return release(places);
}

Status Resumption::check_wanted() const {
  return terms_.called_off ? error(Code::kAborted, "its host is about to be switched off") : ok();
}

// The marks of a copy say nothing of what has become of the file since.
bool Resumption::may_go_unheard() const {
  const uint64_t identity = group_.roster_.file_identity();
  return terms_.forced ||
         (terms_.unattended && identity != 0 && identity == group_.file_->identity());
}

std::vector<records::Vm> Resumption::records_of(const Places& places) const {
  std::vector<records::Vm> records;
  for (const int place : places) records.push_back(host_.record_of(group_.vm_at(place)));
  return records;
}

// Gives those that may resume. No earlier agent can write any longer, so if their epochs rise after
// this read, that is this agent's doing.
Result<Resumption::Places> Resumption::clear(const Places& places) {
  Result<std::vector<records::Vm>> found = error(Code::kUnavailable, "no member has answered");
  Status indexed;
  host_.lock.unlocked([&, records = records_of(places), registered = terms_.registered] {
    if (registered) found = host_.registry.locate(records);
    if (group_.index_.guests().empty())
      indexed = group_.file_->read(group_.head_.index(), group_.index_);
  });
  RETURN_IF_ERROR(indexed);
  unheard_ = absl::IsUnavailable(found.status());
  if (unheard_ && !may_go_unheard()) {
    return error(Code::kUnavailable,
                 "the registry must clear {}, and no member answers; if its VMs have not run "
                 "since, add --force to `caravan vm resume`",
                 terms_.unattended ? "a save whose file may be a copy" : "a save");
  }
  if (!unheard_) RETURN_IF_ERROR(found.status());
  std::map<uint64_t, Epoch> recorded;
  for (const records::Vm& record : found.value_or(std::vector<records::Vm>())) {
    if (record.host() == host_.name()) recorded[record.uid()] = Epoch{record.epoch()};
  }

  Places cleared;
  Places outdated;
  for (const int place : places) {
    Vm& vm = group_.vm_at(place);
    const Epoch epoch = unheard_ ? vm.metadata().epoch : recorded[raw(vm.metadata().id)];
    if (epoch < vm.metadata().epoch) {
      vm.saved->why = epoch == Epoch{}  // A verdict will follow.
                          ? "the registry does not give it to this host"
                          : "the registry has yet to hear of its last resume; try again";
      continue;
    }
    if (std::exchange(vm.metadata().epoch, epoch) < epoch) outdated.push_back(place);
    if (vm.disk() != nullptr && !host_.disks->has_stamp(vm, group_.id_)) {
      group_.condemn({place}, Condition::kDamaged, "its disk is not as it was saved");
      continue;
    }
    cleared.push_back(place);
  }
  group_.condemn(outdated, Condition::kSpent, "its save has been resumed before");
  group_.mark(outdated, SaveFile::kSpent).IgnoreError();  // For an agent that goes unheard.
  std::erase_if(cleared, [&](int place) {
    return group_.vm_at(place).saved->condition != Condition::kSound && !terms_.forced;
  });
  return cleared;
}

Status Resumption::load(const Places& places, bool templates) {
  for (const int place : places) {
    put_back(place, *group_.vm_at(place).saved);
    group_.vm_at(place).activity = Activity::kResuming;
  }
  host_.lock.wait_until([&] { return std::ranges::none_of(group_.exiting_, &Vm::alive); }, 30s);
  wait_for_frames(host_);

  Crew crew(host_, group_.site_.folder, [this] { return check_wanted(); });
  SaveReader reader(*group_.file_, group_.roster_, group_.index_, places);
  Group guests;
  SaveLoader loader(host_, crew, reader, guests);
  RETURN_IF_ERROR(loader.admit(places.size(), group_.index_.chapters_size(), templates));
  for (const int place : places) {
    const Vm& vm = group_.vm_at(place);
    RETURN_IF_ERROR(group_.replace(place, vm.metadata().epoch, *vm.saved, &loader.reservation()));
    guests.push_back(group_.members_[place].vm);
    guests.back()->activity = Activity::kResuming;
    host_.lock.yield();
  }
  const Status loaded = loader.load();
  if (loaded.ok()) spdlog::info("save={} loaded: {}", group_.id_, crew.phases());
  doubts_templates_ = loader.doubts_templates();
  return loaded;
}

// A write that timed out may have been made, so only its repetition can end the wait. A
// registry that is recovering is waited for likewise.
Result<Resumption::Places> Resumption::spend(Places places) {
  std::set<uint64_t> raised;
  const std::vector<records::Vm> records = records_of(places);
  for (const auto some : batches_of<records::Vm>(records, kMaxGroup)) {
    Result<std::vector<records::Vm>> answer;
    while (!unheard_) {
      host_.lock.unlocked([&] { answer = host_.registry.spend_saves(some); });
      terms_.awaits_registry =
          absl::IsUnavailable(answer.status()) || absl::IsFailedPrecondition(answer.status());
      if (!terms_.awaits_registry) break;
      for (const int place : places) group_.vm_at(place).saved->why = message_of(answer.status());
      unheard_ = host_.lock.wait_until([&] { return may_go_unheard(); }, 500ms);
    }
    terms_.awaits_registry = false;
    if (unheard_) answer = std::vector(some.begin(), some.end());
    RETURN_IF_ERROR(answer.status());
    for (const records::Vm& record : *answer) raised.insert(record.uid());
  }
  std::erase_if(places, [&](int at) { return !raised.contains(group_.roster_.guests(at).uid()); });
  return places;
}

// A later agent runs a guest that is Saved in an epoch after its file's.
Status Resumption::release(const Places& places) {
  const bool rests_on_marks = unheard_ && !terms_.forced;
  if (rests_on_marks) RETURN_IF_ERROR(group_.mark(places, SaveFile::kSpent));
  for (const int place : places) {
    Vm& vm = group_.vm_at(place);
    vm.metadata().epoch = Epoch{raw(vm.metadata().epoch) + 1};
    vm.execution().set_expiry(kNever);
    vm.become(copy_state::Saved{});
  }
  // The epochs guard the save without it, so a disk that has turned read-only stops no VM.
  if (const Status marked = group_.mark(places, SaveFile::kSpent); !marked.ok())
    spdlog::warn("save={} {}", group_.id_, message_of(marked));

  for (const int place : places) {
    if (const Vm& vm = group_.vm_at(place); vm.disk() != nullptr)
      host_.disks->make_lasting(vm).IgnoreError();  // With its new epoch. It will be tried again.
  }

  std::vector<SaveNote> notes;
  for (const int place : places) {
    Vm& vm = group_.vm_at(place);
    notes.push_back(*std::exchange(vm.saved, std::nullopt));
    vm.take_residence();
    vm.execution().ask_for_life(/*wake=*/true);
  }
  const auto answered = [&](int place) {
    return !group_.vm_at(place).alive() || group_.vm_at(place).execution().has_shown_life();
  };
  host_.lock.wait_until([&] { return std::ranges::all_of(places, answered); }, 10s);

  Places dead;
  std::vector<std::string> names;
  for (size_t i = 0; i < places.size(); ++i) {
    if (Vm& vm = group_.vm_at(places[i]); vm.alive()) {
      vm.activity = Activity::kNone;
      names.push_back(vm.name());
    } else {
      put_back(places[i], notes[i]);
      dead.push_back(places[i]);
    }
  }
  group_.condemn(dead, Condition::kSpent, "its process died as it resumed");
  if (names.empty()) return ok();
  const char* const how = unheard_ ? ", without the registry" : "";
  spdlog::info("save={} {} VMs have resumed{}", group_.id_, names.size(), how);
  group_.site_.tell(
      {"resumed", fmt::format("VMs {}, from {}{}", fmt::join(names, ","), group_.id_, how)});
  return ok();
}

// The file may be the only copy, so the VM must not go, however short of descriptors we are.
void Resumption::put_back(int place, SaveNote note) {
  const Epoch epoch = group_.vm_at(place).metadata().epoch;
  while (!group_.vm_at(place).is<copy_state::Saved>() && !group_.replace(place, epoch, note).ok())
    host_.lock.nap(1s);
  group_.vm_at(place).activity = Activity::kNone;
}

}  // namespace caravan
