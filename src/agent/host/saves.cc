#include "agent/host/saves.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "agent/host/departure.h"
#include "agent/host/migrations.h"
#include "agent/host/save_writer.h"
#include "base/units.h"

namespace caravan {
namespace {

using api::Migration;

constexpr std::string_view kDraft = ".draft";

bool is_whole(const std::string& file) { return file.ends_with(SavedGroup::file_of("")); }

// A power cut would cost it nothing.
bool is_on_disk(const Vm& vm) {
  return (vm.saved || vm.powered_off()) && vm.activity != Activity::kResuming &&
         vm.activity != Activity::kStarting && vm.activity != Activity::kCreating;
}

bool is_at_risk(const Vm& vm) { return (vm.whole() || !vm.idle()) && !is_on_disk(vm); }

}  // namespace

bool Saves::any_in(SaveFolder& folder) {
  return std::ranges::any_of(folder.list().value_or(std::vector<std::string>()), is_whole);
}

void Saves::recover() {
  Result<std::vector<std::string>> files = site_.folder.list();
  // The last agent may have died between a file's new name and its sync.
  const Status synced = files.ok() && !files->empty() ? site_.folder.sync() : files.status();
  if (!synced.ok()) spdlog::error("{}", message_of(synced));
  const Locked locked(host_.lock);
  const auto is_halfway = [](const Vm& vm) { return is_save(vm.metadata().migration.str()); };
  for (const std::string& file : files.value_or(std::vector<std::string>())) {
    const std::string id = file.substr(0, file.rfind('.'));
    const bool awaited = std::ranges::any_of(host_.hypervisor.select(is_halfway), [&](auto& vm) {
      return vm->metadata().migration.str() == id;
    });
    if (file.ends_with(kDraft))
      host_.lock.unlocked([&] { site_.folder.remove(file).IgnoreError(); });
    if (!is_whole(file)) continue;
    const Status taken = awaited && !synced.ok() ? synced : take_on(id, host_.lock.now());
    if (taken.ok()) continue;
    const std::string what =
        fmt::format("the save {} is {}, and is left alone: {}", site_.folder.path_of(file),
                    absl::IsDataLoss(taken) ? "damaged" : "of no use", message_of(taken));
    spdlog::error("{}", what);
    site_.tell({"save-damaged", what});
    host_.save_warnings.push_back(what);
  }
  // Their file never got its name, or else they had been cleared to run.
  for (const auto& vm : host_.hypervisor.select(is_halfway)) {
    vm->take_residence();
    vm->leave_migration();
  }
  host_.platform.spawn("saves", [this] { keep(); });
}

Status Saves::take_on(const std::string& id, std::optional<Instant> due) {
  ASSIGN_OR_RETURN(std::unique_ptr<SavedGroup> group, SavedGroup::open(site_, id));
  if (!group->tend()) return ok();
  kept_.push_back(std::make_shared<Kept>(Kept{std::move(group), due}));
  news_->signal();
  return ok();
}

void Saves::note_registered() {
  const Locked locked(host_.lock);
  site_.registered = true;
  if (!kept_.empty()) news_->signal();
}

void Saves::await_registry(Duration patience) const {
  const Locked locked(host_.lock);
  host_.lock.wait_until(
      [&]() REQUIRES(host_lock) { return site_.registered || host_.registry_away; }, patience);
}

// Resuming.

void Saves::keep() {
  for (Duration rest = 0s;; news_->wait(rest)) {
    const Locked locked(host_.lock);
    for (const std::shared_ptr<Kept>& kept : std::list(kept_)) {
      const bool due = site_.registered && kept->due && *kept->due <= host_.lock.now();
      if (due || kept->orders > kept->orders_tried) try_to_resume(*kept);
      if (kept->group->tend()) continue;
      kept->orders_tried = kept->orders;
      kept_.remove(kept);
    }
    rest = kept_.empty() ? Duration(1h) : 500ms;
  }
}

void Saves::try_to_resume(Kept& kept) {
  constexpr Duration kLongestPause = 1min;
  const uint64_t orders = kept.orders;
  const Status resumed = kept.group->resume();
  if (!resumed.ok() && message_of(resumed) != kept.failure)
    spdlog::warn("saved VMs do not resume: {}", message_of(resumed));
  std::tie(kept.code, kept.failure) = std::pair(resumed.code(), message_of(resumed));
  kept.orders_tried = orders;
  if (orders == kept.orders) kept.group->forced = false;
  const auto may_yet = [](const auto& vm) {
    return vm->saved->condition == Saved::Condition::kSound;
  };
  if (std::ranges::none_of(kept.group->vms(), may_yet)) kept.due.reset();
  if (kept.due) kept.due = host_.lock.now() + kept.pause;
  if (!absl::IsUnavailable(resumed)) kept.pause = std::min(2 * kept.pause, kLongestPause);
}

Result<std::vector<std::string>> Saves::resume(const api::ResumeRequest& request) {
  const Locked locked(host_.lock);
  if (saving_) {
    return error(Code::kFailedPrecondition, "host {} is being saved; try again when that is over",
                 host_.name());
  }
  const std::set<std::string> asked(request.names().begin(), request.names().end());
  for (const std::string& name : asked) RETURN_IF_ERROR(host_.owned(name).status());
  std::vector<std::string> names(asked.begin(), asked.end());
  for (const std::shared_ptr<Kept>& kept : std::list(kept_)) {
    const auto is_asked = [&](const auto& vm) { return asked.contains(vm->name()); };
    const std::vector<std::shared_ptr<Vm>> before = kept->group->vms();
    if (std::ranges::none_of(before, is_asked)) continue;
    const uint64_t order = ++kept->orders;
    kept->group->forced |= request.force();
    news_->signal();
    const auto stuck = [&] { return kept->group->awaits_registry && !request.force(); };
    host_.lock.wait_until([&] { return kept->orders_tried >= order || stuck(); }, Duration::max());
    if (stuck())
      return error(Code::kUnavailable, "the VMs are loaded, and run once a member answers");

    const std::vector<std::shared_ptr<Vm>> left = kept->group->vms();
    if (const auto vm = std::ranges::find_if(left, is_asked); vm != left.end()) {
      const bool failed = kept->code != Code::kOk;
      return error(failed ? kept->code : Code::kFailedPrecondition, "VM {} has not resumed: {}",
                   (*vm)->name(),
                   failed          ? kept->failure
                   : (*vm)->idle() ? (*vm)->saved->note
                                   : "it is " + (*vm)->describe_activity());
    }
    for (const auto& vm : before) {
      const std::shared_ptr<Vm> now = host_.hypervisor.find(vm->name());
      if (is_asked(vm) && !(now && now->alive())) {
        return error(Code::kFailedPrecondition, "VM {} has not resumed; see `caravan events`",
                     vm->name());
      }
      if (!is_asked(vm) && now && now->alive()) names.push_back(vm->name());
    }
  }
  return names;
}

// Saving.

Result<api::Save> Saves::start(const api::SaveRequest& request, const std::string& operator_name) {
  if (request.timeout_ms() > uint64_t{365 * 24h / 1ms})
    return invalid("the timeout can be at most a year");
  const Locked locked(host_.lock);
  if (saving_) {
    return error(Code::kFailedPrecondition,
                 "host {} is being saved already; see `caravan migration watch {}`", host_.name(),
                 latest_.status().id());
  }
  ASSIGN_OR_RETURN(Group group, choose_group(request));
  begin(operator_name, request.dry_run());
  host_.platform.spawn("save", [this, request, group = std::move(group)]() mutable {
    const Locked running(host_.lock);
    conclude(save(std::exchange(group, {}), request, /*cordons=*/true, /*still=*/false),
             request.dry_run());
    if (host_.drain == latest_.status().id()) host_.drain.clear();
  });
  return latest_;
}

void Saves::begin(const std::string& operator_name, bool dry_run) {
  saving_ = true;
  began_ = host_.lock.now();
  cancelled_.clear();
  latest_.Clear();
  Migration& status = *latest_.mutable_status();
  status.set_id(save_id(host_.platform.fresh_seed()));
  status.set_source(host_.name());
  status.set_started_by(operator_name);
  status.set_started_unix_ms(unix_ms());
  if (dry_run) return;
  for (const auto& kept : kept_) kept->due.reset();
  if (host_.drain.empty()) host_.drain = status.id();
}

// From here on the group is busy.
Result<Group> Saves::choose_group(const api::SaveRequest& request) const {
  const std::set<std::string> staying(request.staying().begin(), request.staying().end());
  for (const std::string& name : staying) {
    if (!request.pass_over_busy()) RETURN_IF_ERROR(host_.owned(name).status());
  }
  Group group;
  for (const auto& vm : host_.hypervisor.select(is_at_risk)) {
    if (staying.contains(vm->name())) continue;
    if (vm->idle() && vm->alive() && vm->is<copy_state::Resident>()) {
      group.push_back(vm);
    } else if (!request.pass_over_busy()) {
      return error(Code::kFailedPrecondition, "VM {} is {}; try again when that is over",
                   vm->name(), vm->idle() ? "waiting for its agent" : vm->describe_activity());
    }
  }
  for (const auto& vm : group) {
    vm->activity = Activity::kSaving;
    vm->show_disk(false);
  }
  return group;
}

// Whatever is left is lost, so it tries again: without a VM that was to blame, then with the guests
// stopped, which needs the least disk, and then with ever fewer of them.
void Saves::shut_down(Duration time_for_moves) {
  const Locked locked(host_.lock);
  site_.closing = true;
  host_.lock.wait_until([&]() REQUIRES(host_lock) { return !saving_; }, Duration::max());
  begin(host_.name(), /*dry_run=*/false);
  const std::string id = latest_.status().id();
  host_.drain = id;
  depart(host_, migrations_, site_.registered ? time_for_moves : 0s);
  api::SaveRequest request;
  request.set_pass_over_busy(true);
  for (bool still = false;;) {
    const Group group = *choose_group(request);
    if (save(group, request, /*cordons=*/false, still) == Migration::COMMITTED) break;
    spdlog::warn("save={} {}", id, latest_.status().reason());
    if (!culprit_.empty()) {
      request.add_staying(culprit_);
    } else if (std::exchange(still, true)) {
      for (const auto& vm : std::span(group).subspan(group.size() * 3 / 4))
        request.add_staying(vm->name());
    }
  }
  conclude(Migration::COMMITTED, /*dry_run=*/false);
  if (latest_.remaining_vms().empty()) return;
  const std::string lost = fmt::format("VMs {}", fmt::join(latest_.remaining_vms(), ","));
  spdlog::error("save={} {} have been neither moved nor saved", id, lost);
  site_.tell({.action = "save-failed", .what = lost, .error = "they end with their host"});
}

Migration::State Saves::save(const Group& group, const api::SaveRequest& request, bool cordons,
                             bool still) {
  Migration& status = *latest_.mutable_status();
  const std::string id = status.id();
  const std::string draft = id + std::string(kDraft);
  status.clear_vms();
  for (const auto& vm : group) status.add_vms(vm->name());
  status.set_reason(group.empty() ? "there was nothing to save" : "");

  std::optional<SaveWriter> writer;
  const auto progress = [&]() REQUIRES(host_lock) {
    const Duration spent = host_.lock.now() - began_;
    status.set_seconds(spent / 1.0s);
    writer->describe(status);
    if (request.timeout_ms() > 0 && spent > request.timeout_ms() * 1ms)
      return error(Code::kDeadlineExceeded, "it timed out after {}", format_duration(spent));
    return cancelled_.empty() ? ok() : Status(Code::kCancelled, cancelled_);
  };
  std::optional<BackgroundCall<bool>> cordon;
  bool admitted = false;
  const Status saved = [&]() REQUIRES(host_lock) {
    if (!group.empty())
      RETURN_IF_ERROR(writer.emplace(host_, site_.folder, group, id, progress).survey());
    if (request.dry_run()) return ok();
    if (writer) RETURN_IF_ERROR(writer->create(draft));
    admitted = true;
    if (cordons && site_.registered) {
      cordon.emplace(host_.platform, [&registry = host_.registry, by = status.started_by()] {
        return registry.cordon(by).ok();
      });
    }
    if (!writer) return ok();
    if (!still) RETURN_IF_ERROR(writer->copy_ahead());
    RETURN_IF_ERROR(writer->finish());
    return commit(group, id);
  }();
  if (writer) progress().IgnoreError();
  if (writer) culprit_ = writer->culprit();
  if (writer && admitted && saved.ok()) {
    latest_.set_file(site_.folder.path_of(SavedGroup::file_of(id)));
    latest_.set_file_bytes(status.wire_bytes());
  }
  writer.reset();
  for (const auto& vm : group) {
    vm->activity = Activity::kNone;
    vm->show_disk(true);
  }
  host_.lock.unlocked([&, away = host_.registry_away] {
    if (!saved.ok()) site_.folder.remove(draft).IgnoreError();
    if (cordon && !away) cordon->result(1s);
  });
  if (saved.ok()) return request.dry_run() ? Migration::FITS : Migration::COMMITTED;
  status.set_reason(message_of(saved));
  const bool refused = !admitted && !absl::IsCancelled(saved) && !absl::IsDeadlineExceeded(saved);
  return refused ? Migration::REFUSED : Migration::ABORTED;
}

// The file's name is the commit. No guest may run while the file has that, whatever becomes of this
// agent, or a later resume would undo what it did.
Status Saves::commit(const Group& group, const std::string& id) {
  for (const auto& vm : group) {
    vm->metadata().migration = id;
    vm->become(copy_state::Quarantined{});
  }
  const std::string file = SavedGroup::file_of(id);
  Status committed;
  host_.lock.unlocked([&] {
    committed = site_.folder.rename(id + std::string(kDraft), file);
    if (committed.ok()) committed = site_.folder.sync();
  });
  if (committed.ok()) committed = take_on(id, std::nullopt);
  if (!committed.ok()) {
    host_.lock.unlocked([&] {
      if (site_.folder.remove(file).ok()) site_.folder.sync().IgnoreError();
    });
  }
  for (const auto& vm : group) {
    if (vm->is<copy_state::Gone>()) continue;
    vm->take_residence();
    vm->metadata().migration = "";
  }
  return committed;
}

void Saves::conclude(Migration::State state, bool dry_run) {
  Migration& status = *latest_.mutable_status();
  status.set_state(state);
  status.set_seconds((host_.lock.now() - began_) / 1.0s);
  status.clear_seconds_left();
  for (const auto& vm : host_.hypervisor.select(is_at_risk)) latest_.add_remaining_vms(vm->name());
  saving_ = false;
  if (dry_run) return;
  const bool saved = state == Migration::COMMITTED;
  spdlog::log(saved ? spdlog::level::info : spdlog::level::warn, "save={} {} VMs are {}",
              status.id(), status.vms_size(), saved ? "saved" : "not saved: " + status.reason());
  site_.tell({.action = saved ? "saved" : "save-failed",
              .what = fmt::format("{} VMs", status.vms_size()),
              .migration = status.id(),
              .error = saved ? "" : status.reason()});
}

Status Saves::check_latest(const std::string& id) const {
  if (latest_.has_status() && latest_.status().id().starts_with(id)) return ok();
  return error(Code::kNotFound, "the agent on {} knows of no save '{}'; see `caravan vm list`",
               host_.name(), id);
}

Result<api::Save> Saves::status(const std::string& id, Duration patience) const {
  const Locked locked(host_.lock);
  host_.lock.wait_until([&]() REQUIRES(host_lock) { return !saving_; }, patience);
  RETURN_IF_ERROR(check_latest(id));
  return latest_;
}

Status Saves::cancel(const std::string& id, const std::string& reason) {
  const Locked locked(host_.lock);
  RETURN_IF_ERROR(check_latest(id));
  cancelled_ = reason;
  return ok();
}

}  // namespace caravan
