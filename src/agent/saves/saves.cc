#include "agent/saves/saves.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "agent/disks/vm_disks.h"
#include "registry/records/entries.h"

namespace caravan {
namespace {

using Names = std::vector<std::string>;

// How long an unattended host waits for a member, since that is the safer way.
constexpr Duration kRegistryPatience = 10s;
constexpr Duration kScanInterval = 2s;

bool is_whole(const std::string& file) { return file.ends_with(SavedGroup::file_of("")); }

bool is_draft(const std::string& file) { return file.ends_with(Saves::draft_of("")); }

bool is_own(const std::shared_ptr<Vm>& vm) { return !vm->is<copy_state::Quarantined>(); }

bool is_sound(const std::shared_ptr<Vm>& vm) {
  return is_own(vm) && vm->saved->condition == SaveNote::Condition::kSound;
}

// It is stopped for a file, or has been loaded from one.
bool is_halfway(const Vm& vm) { return vm.is<copy_state::Saved>() && !vm.saved; }

// If it fails, the file is one of the `troubles`, so that later scans see to it.
Status remove_file(const SaveSite& site, const std::string& file,
                   std::map<std::string, std::string>& troubles) REQUIRES(host_lock) {
  Status removed;
  site.host.lock.unlocked([&] {
    removed = site.folder.remove(file);
    if (removed.ok()) removed = site.folder.sync();
  });
  troubles.erase(file);
  if (!removed.ok())
    troubles[file] =
        fmt::format("{} cannot be removed: {}", site.folder.path_of(file), message_of(removed));
  return removed;
}

}  // namespace

// Taking saves on.

bool Saves::any_in(SaveFolder& folder) {
  return std::ranges::any_of(folder.list().value_or(Names()), is_whole);
}

void Saves::open() {
  const Locked locked(host_.lock);
  const bool all_known = scan();
  const GuestsInDoubt::Guests halfway = host_.hypervisor.select(is_halfway);
  if (!halfway.empty()) {
    for (const auto& kept : kept_) kept->group->mark_the_gone();
  }
  for (const auto& vm : halfway)
    all_known && !could_resume(*vm) ? vm->take_residence() : in_doubt_.add(vm);
  host_.platform.spawn("saves", [this] { keep(); });
}

// Returns whether every save in the folder has been taken on in full.
bool Saves::scan() {
  Result<Names> files;
  const bool guests_wait = !host_.hypervisor.select(is_halfway).empty();
  host_.lock.unlocked([&] {
    files = site_.folder.list();
    // A file may have got its name, or lost it, without a sync.
    const bool matters = files.ok() && (guests_wait || !files->empty());
    const Status synced = matters ? site_.folder.sync() : ok();
    if (!synced.ok()) files = synced;
  });
  if (!files.ok()) {
    note_trouble("", "its saves cannot be read: " + message_of(files.status()));
    return false;
  }
  std::erase_if(troubles_, [&](auto& each) { return std::ranges::count(*files, each.first) == 0; });
  Names drafts;
  if (holds_ == 0) std::ranges::copy_if(*files, std::back_inserter(drafts), is_draft);
  for (const std::string& file : *files) {
    const std::string id = file.substr(0, file.rfind('.'));
    if (!is_whole(file) || known_.contains(id)) continue;
    if (const Status taken = take_on(id); taken.ok()) {
      troubles_.erase(file);
    } else {
      note_trouble(
          file, fmt::format("the save {} is {}, and is left alone: {}", site_.folder.path_of(file),
                            absl::IsDataLoss(taken) ? "damaged" : "of no use", message_of(taken)));
    }
  }
  const bool all_known =
      std::ranges::none_of(troubles_ | std::views::keys, is_whole) &&
      std::ranges::all_of(kept_, [](const auto& kept) { return kept->group->all_listed(); });
  for (const std::string& draft : drafts) remove_file(site_, draft, troubles_).IgnoreError();
  return all_known;
}

bool Saves::could_resume(const Vm& vm) const {
  return std::ranges::any_of(
      kept_, [&](const auto& kept) { return kept->group->has_unused(vm.metadata().id); });
}

void Saves::note_trouble(const std::string& file, const std::string& what) {
  if (std::exchange(troubles_[file], what) == what) return;
  spdlog::error("{}", what);
  site_.tell({"save-damaged", what});
}

Status Saves::take_on(const std::string& id) {
  ASSIGN_OR_RETURN(std::unique_ptr<SavedGroup> group, SavedGroup::open(site_, id));
  const saved::Roster& roster = group->roster();
  const bool same_boot = !site_.boot.empty() && roster.host_boot() == site_.boot;
  if (same_boot && site_.host_has_stayed_up && !group->vms().empty()) {
    const Duration after = roster.resume_after_ms() * 1ms;
    keep_saved(after > 0s ? std::optional(after) : std::nullopt);
  }
  known_.insert(id);
  kept_.push_back(std::make_shared<Kept>(Kept{std::move(group)}));
  news_->signal();
  return ok();
}

Status Saves::commit(const std::string& id, std::span<const std::shared_ptr<Vm>> guests) {
  known_.insert(id);
  // A copy in quarantine stays as it is, whatever becomes of its file.
  GuestsInDoubt::Guests own;
  std::ranges::copy_if(guests, std::back_inserter(own), is_own);
  for (const auto& vm : own) vm->become(copy_state::Saved{});
  const std::string file = SavedGroup::file_of(id);
  Status committed;
  for (const auto& vm : guests) {
    if (committed.ok() && vm->disk() != nullptr) committed = host_.disks->stamp(*vm, id);
  }
  bool named = committed.ok();
  host_.lock.unlocked([&] {
    if (!named) return;
    site_.expect_restart();
    committed = site_.folder.rename(draft_of(id), file);
    if (committed.ok()) {
      committed = site_.folder.sync();
    } else if (const Result<Names> files = site_.folder.list(); files.ok()) {
      named = std::ranges::count(*files, file) > 0;
    }
  });
  if (committed.ok()) committed = take_on(id);
  if (committed.ok()) return ok();
  const bool gone = !named || remove_file(site_, file, troubles_).ok();
  for (const auto& vm : own) gone ? vm->take_residence() : in_doubt_.add(vm);
  known_.erase(id);
  if (registered_) in_doubt_.tell_registry();
  if (!is_halfway(*guests.front())) return committed;
  return error(committed.code(), "{}; each VM is {}", message_of(committed), GuestsInDoubt::kWhy);
}

// Keeping them saved.

Saves::Hold::Hold(Saves& saves) : saves_(saves) {
  ++saves.holds_;
  for (const auto& kept : saves.kept_) kept->terms.called_off = true;
  const auto at_rest = [](const auto& kept) {
    return !kept->under_way || kept->terms.awaits_registry;
  };
  saves.host_.lock.wait_until(
      [&]() REQUIRES(host_lock) { return std::ranges::all_of(saves.kept_, at_rest); }, 15s);
}

void Saves::keep_saved(std::optional<Duration> after) {
  resume_at_ = after ? host_.lock.now() + *after : kNever;
}

bool Saves::is_safe(const Vm& vm) const {
  if (vm.powered_off() && vm.is_idle_resident()) return true;
  return vm.is<copy_state::Saved>() && vm.activity != Activity::kSaving &&
         vm.activity != Activity::kResuming && host_.lock.now() < resume_at_;
}

void Saves::note_progress(const api::Migration& save) {
  under_way_[save.id()] = save;
  if (is_final(save)) under_way_.erase(save.id());
  const double seconds = save.state() == api::Migration::COMMITTED ? save.seconds()
                         : save.state() == api::Migration::FITS    ? save.seconds_left()
                                                                   : 0;
  if (seconds > 0 && save.footprint_bytes() > 0)
    bytes_per_s_ = static_cast<uint64_t>(static_cast<double>(save.footprint_bytes()) / seconds);
}

void Saves::describe(api::Host& host) const {
  const Locked locked(host_.lock);
  host.set_save_bytes_per_s(bytes_per_s_);
  for (const api::Migration& save : under_way_ | std::views::values) {
    host.set_vms_being_saved(host.vms_being_saved() + save.vms_size());
    host.set_save_seconds_left(std::max(host.save_seconds_left(), save.seconds_left()));
  }
  for (const auto& [file, what] : troubles_) host.add_save_warnings(what);
  for (const auto& kept : kept_)
    host.set_vms_saved(host.vms_saved() + std::ranges::count_if(kept->group->vms(), is_own));
}

void Saves::describe(const api::Names& /*names*/, api::VmList& vms) const {
  const Locked locked(host_.lock);
  in_doubt_.describe(vms);
}

// Resuming.

void Saves::note_registered() {
  const Locked locked(host_.lock);
  registered_ = true;
  for (const auto& kept : kept_) kept->next_try = {};
  news_->signal();
}

bool Saves::is_resuming(Duration patience) const {
  const Locked locked(host_.lock);
  const auto at_rest = [&](const auto& kept) REQUIRES(host_lock) {
    return kept->under_way ? kept->terms.awaits_registry : !is_due(*kept);
  };
  return !host_.lock.wait_until(
      [&]() REQUIRES(host_lock) { return std::ranges::all_of(kept_, at_rest); }, patience);
}

bool Saves::is_due(const Kept& kept) const {
  const Instant now = host_.lock.now();
  const bool may_ask = registered_ || (unattended_ && now - began_ >= kRegistryPatience);
  const bool is_new = kept.next_try == Instant{};  // Even a spent one must learn its epochs.
  return holds_ == 0 && may_ask && now >= std::max(resume_at_, kept.next_try) &&
         (is_new || std::ranges::any_of(kept.group->vms(), is_sound));
}

// A save whose disk is mounted late, or whose file an operator has put right, is found by and by.
void Saves::keep() {
  for (Instant scanned_at = host_.lock.now();;) {
    Locked locked(host_.lock);
    if (registered_) in_doubt_.tell_registry();
    GuestsInDoubt::Guests accounted_for;  // Every file that may have them has been taken on.
    if ((host_.vms_lost > 0 || !troubles_.empty() || !in_doubt_.all().empty()) &&
        host_.lock.now() - scanned_at >= kScanInterval) {
      accounted_for = in_doubt_.all();
      if (!scan()) accounted_for.clear();
      scanned_at = host_.lock.now();
    }
    for (const std::shared_ptr<Kept>& kept : std::list(kept_)) {
      const uint64_t orders = kept->orders;
      if (orders > kept->orders_tried || is_due(*kept)) try_to_resume(*kept);
      const bool wanted = kept->group->tend();
      kept->under_way = false;
      kept->orders_tried = wanted ? orders : kept->orders;
      if (orders == kept->orders) kept->terms.forced = false;
      if (wanted) continue;
      known_.erase(kept->group->id());
      kept_.remove(kept);
    }
    for (const auto& vm : accounted_for) {
      if (!could_resume(*vm)) in_doubt_.release(vm);
    }
    const Duration rest = kept_.empty() ? kScanInterval : 500ms;
    locked.unlock();
    news_->wait(rest);
  }
}

void Saves::try_to_resume(Kept& kept) {
  constexpr Duration kLongestPause = 1min;
  kept.terms.registered = registered_;
  kept.terms.unattended = unattended_;
  kept.terms.called_off = holds_ > 0;
  kept.under_way = true;
  const Status resumed = Resumption(*kept.group, kept.terms).run();
  if (!resumed.ok() && resumed != kept.failure)
    spdlog::warn("saved VMs do not resume: {}", message_of(resumed));
  kept.failure = resumed;
  kept.next_try = host_.lock.now() + kept.pause;
  if (!absl::IsUnavailable(resumed)) kept.pause = std::min(2 * kept.pause, kLongestPause);
}

Result<Names> Saves::resume(const std::set<std::string>& names, bool force) {
  const Locked locked(host_.lock);
  for (const std::string& name : names) RETURN_IF_ERROR(host_.owned(name).status());
  Names resumed;
  for (const auto& vm : GuestsInDoubt::Guests(in_doubt_.all())) {
    if (!names.contains(vm->name())) continue;
    if (!force) return error(Code::kUnavailable, "VM {} is {}", vm->name(), GuestsInDoubt::kWhy);
    in_doubt_.release(vm);
    resumed.push_back(vm->name());
  }
  for (const std::shared_ptr<Kept>& kept : std::list(kept_)) {
    const std::vector<std::shared_ptr<Vm>> before = kept->group->vms();
    if (std::ranges::none_of(before, [&](auto& vm) { return names.contains(vm->name()); }))
      continue;
    RETURN_IF_ERROR(obey(*kept, names, force));
    for (const auto& vm : before) {
      const std::shared_ptr<Vm> now = host_.hypervisor.find(vm->name());
      if (now && !now->saved) resumed.push_back(vm->name());
    }
  }
  return resumed;
}

Status Saves::obey(Kept& kept, const std::set<std::string>& names, bool force) {
  if (holds_ > 0) {
    return error(Code::kFailedPrecondition, "host {} is being saved; try again when that is over",
                 host_.name());
  }
  const uint64_t order = ++kept.orders;
  kept.terms.forced |= force;
  news_->signal();
  const auto stuck = [&] { return kept.terms.awaits_registry && !force; };
  host_.lock.wait_until([&] { return kept.orders_tried >= order || stuck(); }, Duration::max());
  if (stuck())
    return error(Code::kUnavailable,
                 "the VMs are loaded, and run once a member answers and no host is awaited");

  for (const auto& vm : kept.group->vms()) {
    if (!names.contains(vm->name())) continue;
    return error(kept.failure.ok() ? Code::kFailedPrecondition : kept.failure.code(),
                 "VM {} has not resumed: {}", vm->name(),
                 !kept.failure.ok() ? message_of(kept.failure)
                 : vm->idle()       ? vm->saved->why
                                    : "it is " + vm->describe_activity());
  }
  return ok();
}

}  // namespace caravan
