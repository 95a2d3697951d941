// How a new agent settles what the last one left. Each guest's metadata says where it stood, and
// the registry says what has been decided since.

#include <spdlog/spdlog.h>

#include <set>
#include <utility>

#include "agent/host/migrations.h"
#include "agent/host/quarantine.h"

namespace caravan {
namespace {

bool awaits_outcome(const Vm& vm) {
  return vm.metadata().standing == Standing::kLent || vm.metadata().standing == Standing::kInDoubt;
}

bool is_lent_with_leave(const std::shared_ptr<Vm>& vm) {
  return vm->metadata().standing == Standing::kLent && vm->metadata().has_leave;
}

// Whether etcd has lost the migration's record or its commit. Then it can settle nothing.
bool has_forgotten(const MigrationEntry& entry, const Vm& member) {
  return entry.record.vms().empty() ||
         (member.metadata().committed && entry.outcome != Outcome::kCommit);
}

// The copies that a migration and its rounds have left in quarantine, if they have left no others.
std::vector<std::string> quarantined_by(const Host& host, const std::string& id)
    REQUIRES(host_lock) {
  std::vector<std::string> names;
  for (const auto& [name, vm] : host.hypervisor.vms()) {
    const std::string round = vm->metadata().migration.str();
    if (round != id && !round.starts_with(id + ".")) continue;
    if (!vm->metadata().quarantined) return {};
    names.push_back(name);
  }
  return names;
}

// What the last agent said, if it kept the record open only for the sake of a quarantine.
std::optional<api::Migration> ending_in_quarantine(const Host& host, const MigrationEntry& entry)
    REQUIRES(host_lock) {
  api::Migration ending = entry.record.status();
  const std::vector<std::string> names = quarantined_by(host, ending.id());
  ending.mutable_quarantined_vms()->Assign(names.begin(), names.end());
  ending.set_state(api::Migration::ABORTED);
  entry.account.apply_to(ending);
  if (names.empty() || entry.account.undecided_round || !is_final(ending)) return std::nullopt;
  return ending;
}

}  // namespace

// Everything that can fail comes first, because a failure is followed by another attempt, and no
// migration may be taken up twice.
Status Migrations::recover() {
  ASSIGN_OR_RETURN(const std::vector<MigrationEntry> open,
                   host_.registry.open_migrations_of(host_.name()));
  std::set<std::string> ids;
  for (const MigrationEntry& entry : open) ids.insert(entry.record.status().id());
  std::vector<records::Vm> unborn;
  {
    const Locked locked(host_.lock);
    for (const auto& vm : host_.hypervisor.select([](const Vm&) { return true; })) {
      const Standing standing = vm->metadata().standing;
      if (awaits_outcome(*vm)) ids.insert(vm->metadata().migration.str());
      if (standing == Standing::kCreating) unborn.push_back(host_.record_of(*vm));
    }
  }
  for (const records::Vm& vm : unborn) RETURN_IF_ERROR(host_.registry.remove_vms({&vm, 1}));
  std::vector<MigrationEntry> unsettled;
  for (const std::string& id : ids) {
    Result<MigrationEntry> entry = host_.registry.migration(id);
    if (absl::IsNotFound(entry.status()) || absl::IsDataLoss(entry.status())) continue;
    ASSIGN_OR_RETURN(unsettled.emplace_back(), std::move(entry));
  }

  const Locked locked(host_.lock);
  for (const MigrationEntry& entry : unsettled) take_up(entry);
  for (const auto& vm : host_.hypervisor.select([](const Vm& each) { return each.idle(); })) {
    if (vm->metadata().standing == Standing::kCreating) host_.hypervisor.destroy(*vm);
    if (awaits_outcome(*vm)) quarantine(*vm);
  }
  return ok();
}

void Migrations::take_up(const MigrationEntry& entry) {
  const api::Migration& status = entry.record.status();
  const std::string& id = status.id();
  spdlog::info("migration={} was under way when the last agent ended", id);
  std::vector<std::shared_ptr<Vm>> members =
      host_.hypervisor.select([&](const Vm& vm) { return vm.metadata().migration.str() == id; });
  const auto forgotten = [&](const auto& vm) { return has_forgotten(entry, *vm); };
  if (std::ranges::any_of(members, forgotten)) return;
  const std::optional<api::Migration> ending = ending_in_quarantine(host_, entry);
  if (ending) {
    for (const auto& vm : std::exchange(members, {})) quarantine(*vm);
  }
  Group group(members.begin(), members.end());
  for (const auto& vm : group) vm->activity = Activity::kMigrating;

  if (status.source() == host_.name()) {
    api::Migration fresh = status;
    fresh.clear_unshared_bytes();
    fresh.clear_committed_vms();
    const auto copies =
        std::ranges::count_if(status.vms(), [&](const std::string& name) REQUIRES(host_lock) {
          return host_.hypervisor.find(name) != nullptr;
        });
    const auto with_leave = std::ranges::count_if(members, is_lent_with_leave);
    const bool has_copies = copies > 0;
    // If one has come home, the leave is void.
    const bool concede = has_copies && copies < status.vms_size() && with_leave == copies;
    const auto outbound = std::make_shared<Outbound>(
        host_, Source::Order{.status = fresh, .recovered = true, .concede = concede}, group,
        /*drain=*/false);
    if (ending) outbound->stand_by(*ending);
    launch(outbound, [outbound, has_copies] { outbound->recover(has_copies); });
  } else {
    const auto inbound = std::make_shared<Inbound>(host_, id, status.source());
    launch(inbound, [inbound, group] { inbound->recover(group); });
  }
}

}  // namespace caravan
