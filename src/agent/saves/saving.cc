#include "agent/saves/saving.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "agent/saves/quarantined_copies.h"
#include "agent/saves/save_writer.h"
#include "agent/vms/quarantine.h"

namespace caravan {
namespace {

using api::Migration;
using Manner = SaveWriter::Manner;
using Names = std::vector<std::string>;

// It is as large as the host's memory, so it must go even if the disk fails for a while.
void remove_draft(const SaveSite& site, const std::string& draft) {
  Status removed;
  site.host.lock.unlocked([&] { removed = site.folder.remove(draft); });
  if (removed.ok()) return;
  site.host.platform.spawn("draft", [&site, draft] {
    while (!site.folder.remove(draft).ok()) site.host.platform.sleep(2s);
  });
}

// One file, from the choice of its VMs to the commit.
class Saving {
 public:
  Saving(Saves& saves, SaveOrder order, Manner manner)
      : saves_(saves), order_(std::move(order)), manner_(manner) {
    status_.set_id(order_.id);
    status_.set_source(host_.name());
    status_.set_started_unix_ms(unix_ms());
    status_.mutable_vms()->Add(order_.vms.begin(), order_.vms.end());
  }

  Migration run(const SaveProgress& progress) REQUIRES(host_lock) {
    std::optional<Saves::Hold> hold;
    if (!order_.dry_run) hold.emplace(saves_);
    Status saved = choose_group();
    if (saved.ok() && !group_.empty()) {
      for (const auto& vm : group_) vm->activity = Activity::kSaving;
      saved = write_and_commit(progress);
      for (const auto& vm : group_) {
        if (vm->activity != Activity::kSaving) continue;
        vm->activity = order_.in_quarantine ? Activity::kQuarantined : Activity::kNone;
      }
    }
    if (saved.ok() && !order_.dry_run) saves_.keep_saved(order_.resume_after);
    conclude(saved);
    return status_;
  }

  const std::string& culprit() const { return culprit_; }

 private:
  // The thread that writes may outlive the save, if the disk hangs.
  struct Work {
    Work(const SaveSite& site, const Group& group, saved::Roster roster) REQUIRES(host_lock)
        : writer(site.host, site.folder, group, std::move(roster)) {}

    SaveWriter writer;
    std::optional<Status> outcome;
  };

  Status choose_group() REQUIRES(host_lock) {
    for (const std::string& name : order_.vms) {
      if (order_.in_quarantine) {
        const std::shared_ptr<Vm> vm = host_.hypervisor.find(name);
        if (!vm || !is_stranded(*vm)) continue;
        vm->quarantine();
        group_.push_back(vm);
        continue;
      }
      ASSIGN_OR_RETURN(const std::shared_ptr<Vm> vm, host_.idle(name));
      if (vm->powered_off() && vm->is<copy_state::Resident>()) continue;  // It is all on disk.
      if (!vm->alive() || !vm->is<copy_state::Resident>()) {
        return error(Code::kFailedPrecondition,
                     "VM {0} cannot be saved just now; see `caravan vm show {0}`", name);
      }
      vm->show_disk(false);
      group_.push_back(vm);
    }
    return ok();
  }

  Status write_and_commit(const SaveProgress& progress) REQUIRES(host_lock) {
    saved::Roster roster;
    roster.set_id(order_.id);
    roster.set_host_boot(site_.boot);
    roster.set_resume_after_ms(order_.resume_after.value_or(0s) / 1ms);
    const auto work = std::make_shared<Work>(site_, group_, std::move(roster));
    const std::string draft = Saves::draft_of(order_.id);
    host_.platform.spawn("save", [&site = site_, own = work, draft, manner = manner_]() mutable {
      const Locked locked(site.host.lock);
      const Status written = own->writer.write(draft, manner);
      if (!written.ok()) own->writer.give_up(written);
      if (!written.ok() || manner == Manner::kDryRun) remove_draft(site, draft);
      std::exchange(own, nullptr)->outcome = written;
    });
    Status saved = attend(*work, progress);
    admitted_ |= work->writer.admitted();
    culprit_ = work->writer.culprit();
    forecast_end_ = work->writer.forecast_end();
    if (saved.ok() && !order_.dry_run) saved = saves_.commit(order_.id, group_);
    work->writer.give_up(saved);
    if (!saved.ok() && work->outcome && work->outcome->ok()) remove_draft(site_, draft);
    return saved;
  }

  Status attend(Work& work, const SaveProgress& progress) REQUIRES(host_lock) {
    const auto ended = [&] { return work.outcome.has_value(); };
    Status going;
    while (going.ok() && !ended()) {
      describe(work.writer);
      if (!order_.dry_run) saves_.note_progress(status_);
      host_.lock.unlocked([&] { going = progress(status_); });
      admitted_ |= !going.ok();  // What is called off was not refused.
      if (going.ok() && !host_.lock.wait_until(ended, 100ms)) going = work.writer.tend();
    }
    if (!going.ok()) {
      work.writer.give_up(going);
      host_.lock.wait_until(ended, 2s);
    }
    describe(work.writer);
    return going.ok() ? *work.outcome : going;
  }

  void describe(const SaveWriter& writer) {
    status_.set_seconds(to_seconds(host_.lock.now() - began_));
    writer.describe(status_);
  }

  void conclude(const Status& saved) REQUIRES(host_lock) {
    status_.set_state(!saved.ok()      ? (admitted_ ? Migration::ABORTED : Migration::REFUSED)
                      : order_.dry_run ? Migration::FITS
                                       : Migration::COMMITTED);
    status_.set_reason(message_of(saved));
    // A dry run's estimate is of the whole save.
    status_.set_seconds_left(status_.state() == Migration::FITS ? to_seconds(forecast_end_ - began_)
                                                                : 0);
    status_.set_seconds(to_seconds(host_.lock.now() - began_));
    saves_.note_progress(status_);
    if (order_.dry_run || order_.vms.empty()) return;
    const std::string what = fmt::format("{} VMs", status_.vms_size());
    spdlog::log(saved.ok() ? spdlog::level::info : spdlog::level::warn, "save={} {} are {}",
                order_.id, what, saved.ok() ? "saved" : "not saved: " + status_.reason());
    site_.tell({.action = saved.ok() ? "saved" : "save-failed",
                .what = what + ", in " + site_.folder.path_of(SavedGroup::file_of(order_.id)),
                .error = status_.reason()});
  }

  Saves& saves_;
  const SaveSite& site_ = saves_.site();
  Host& host_ = site_.host;
  const SaveOrder order_;
  const Manner manner_;
  const Instant began_ = host_.lock.now();
  Migration status_;
  Group group_;
  Instant forecast_end_ = began_;
  bool admitted_ = false;
  std::string culprit_;
};

bool is_ready(const Vm& vm) { return vm.is_idle_resident() && vm.alive() && !vm.powered_off(); }

// A command or a migration has it, and may yet leave it here.
bool is_busy(const Vm& vm) REQUIRES(host_lock) {
  return !vm.saved && !vm.is<copy_state::Arriving>() && !is_ready(vm) && !is_quarantined(vm) &&
         !is_stranded(vm) && !vm.powered_off();
}

Names names_of(const std::vector<std::shared_ptr<Vm>>& vms) {
  Names names;
  for (const auto& vm : vms) names.push_back(vm->name());
  return names;
}

// It tries again without a VM that was to blame, then with the guests stopped, which needs the
// least disk, and then with ever fewer of them.
void save_most(Saves& saves, bool in_quarantine) REQUIRES(host_lock) {
  Host& host = saves.site().host;
  const auto is_due = in_quarantine ? is_stranded : is_ready;
  Names vms = names_of(host.hypervisor.select(is_due));
  for (Manner manner = Manner::kLive;;) {
    std::erase_if(vms, [&](const std::string& name) REQUIRES(host_lock) {
      const std::shared_ptr<Vm> vm = host.hypervisor.find(name);
      return !vm || !is_due(*vm);
    });
    if (vms.empty()) return;
    Saving saving(saves,
                  {.id = migration_id(host.platform.fresh_seed()),
                   .vms = vms,
                   .in_quarantine = in_quarantine},
                  manner);
    if (saving.run([](const Migration&) { return ok(); }).state() == Migration::COMMITTED) return;
    if (!saving.culprit().empty()) {
      std::erase(vms, saving.culprit());
    } else if (std::exchange(manner, Manner::kStill) == Manner::kStill) {
      vms.resize(vms.size() * 7 / 8);
    }
  }
}

}  // namespace

Migration save_vms(Saves& saves, const SaveOrder& order, const SaveProgress& progress) {
  const Locked locked(saves.site().host.lock);
  return Saving(saves, order, order.dry_run ? Manner::kDryRun : Manner::kLive).run(progress);
}

// VMs that are saved apart no longer share frames but their templates', so those of a migration
// that has just been cancelled get a moment to come home first.
void save_all_that_can_be(Saves& saves, const std::function<void()>& hurry) {
  Host& host = saves.site().host;
  const Locked locked(host.lock);
  const Saves::Hold hold(saves);
  saves.keep_saved(std::nullopt);
  const auto is_being_saved = [](const Vm& vm) { return vm.activity == Activity::kSaving; };
  const auto save_within = [&](Duration patience) REQUIRES(host_lock) {
    host.lock.wait_until(
        [&]() REQUIRES(host_lock) { return host.hypervisor.select(is_busy).empty(); }, patience);
    save_most(saves, /*in_quarantine=*/false);
    // In a file of their own, which may stay for days, and only with what room is left.
    save_most(saves, /*in_quarantine=*/true);
    host.lock.wait_until(  // For a drain's.
        [&]() REQUIRES(host_lock) { return host.hypervisor.select(is_being_saved).empty(); },
        Duration::max());
  };
  save_within(3s);
  hurry();
  save_within(30s);
}

void name_what_is_unsaved(Saves& saves) {
  Host& host = saves.site().host;
  const Locked locked(host.lock);
  const Names left = names_of(host.hypervisor.select([](const Vm& vm) {
    return vm.whole() && !vm.saved && !vm.powered_off() &&
           !vm.is<copy_state::Arriving, copy_state::Saved>();
  }));
  if (left.empty()) return;
  const std::string what = fmt::format("VMs {}", fmt::join(left, ","));
  spdlog::error("{} have been neither moved nor saved, and end with their host", what);
  saves.site().tell({.action = "save-failed", .what = what, .error = "they end with their host"});
}

}  // namespace caravan
