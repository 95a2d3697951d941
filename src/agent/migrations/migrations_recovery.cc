// How a new agent settles what the last one left. Each guest's metadata says where it stood, and
// the registry says what has been decided since.

#include <spdlog/spdlog.h>

#include <map>
#include <set>
#include <utility>

#include "agent/disks/disk_custody.h"
#include "agent/migrations/migrations.h"
#include "agent/vms/quarantine.h"

namespace caravan {
namespace {

// Whether etcd has lost the migration's record or its commit. Then it can settle nothing.
bool has_forgotten(const Host& host, const MigrationEntry& entry, const Vm& member) {
  return !is_record_of(host, entry.record, member) ||
         (member.metadata().committed && entry.outcome != Outcome::kCommit);
}

Result<std::vector<MigrationEntry>> read_all(HostRegistry& registry,
                                             const std::set<std::string>& ids) {
  std::vector<MigrationEntry> entries;
  for (const std::string& id : ids) {
    Result<MigrationEntry> entry = registry.migration(id);
    if (absl::IsNotFound(entry.status()) || absl::IsDataLoss(entry.status())) continue;
    ASSIGN_OR_RETURN(entries.emplace_back(), std::move(entry));
  }
  return entries;
}

}  // namespace

// Everything that can fail comes first, because a failure is followed by another attempt, and no
// migration may be taken up twice.
Status Migrations::recover() {
  RETURN_IF_ERROR(claim_moved_disks(host_));
  ASSIGN_OR_RETURN(const std::vector<std::string> open, host_.registry.open_ids());
  std::set<std::string> ids(open.begin(), open.end());
  std::vector<records::Vm> unborn;
  {
    const Locked locked(host_.lock);
    for (const auto& vm : host_.hypervisor.select([](const Vm&) { return true; })) {
      const Standing standing = vm->metadata().standing;
      if (awaits_outcome(*vm)) ids.insert(vm->metadata().migration.str());
      if (standing == Standing::kCreating) unborn.push_back(host_.record_of(*vm));
    }
  }
  if (!unborn.empty()) RETURN_IF_ERROR(host_.registry.remove_vms(unborn));
  ASSIGN_OR_RETURN(std::vector<MigrationEntry> unsettled, read_all(host_.registry, ids));

  const Locked locked(host_.lock);
  for (const auto& vm : host_.hypervisor.select(awaits_outcome)) {
    vm->note_leave();  // What this agent asks of etcd may settle it otherwise.
    if (vm->is<copy_state::Quarantined>()) keep_in_quarantine(*vm);
  }
  take_up(std::move(unsettled));
  for (const auto& vm : host_.hypervisor.select([](const Vm& each) { return each.idle(); })) {
    if (vm->metadata().standing == Standing::kCreating) host_.hypervisor.destroy(*vm);
    if (awaits_outcome(*vm)) keep_in_quarantine(*vm);
  }
  return ok();
}

// A source takes up each round on its own, since guests that have no leave must not wait for it.
void Migrations::take_up(std::vector<MigrationEntry> entries) {
  std::set<std::string> forgotten;
  for (const MigrationEntry& entry : entries) {
    const std::string& id = entry.record.status().id();
    for (const auto& vm : copies_left_by(host_, id)) {
      if (vm->metadata().migration.str() == id && has_forgotten(host_, entry, *vm))
        forgotten.insert(id);
    }
  }
  std::erase_if(entries, [&](const MigrationEntry& entry) {
    return forgotten.contains(entry.record.status().id());
  });

  std::map<std::string, std::set<std::string>> parts;
  for (const MigrationEntry& entry : entries)
    parts[migration_of(entry.record.status().id())].insert(entry.record.status().id());
  for (const MigrationEntry& entry : entries) {
    const api::Migration& status = entry.record.status();
    spdlog::info("migration={} was under way when the last agent ended", status.id());
    if (status.source() == host_.name()) {
      const auto outbound = std::make_shared<Outbound>(host_, entry);
      launch(outbound, [outbound] { outbound->settle(); });
      continue;
    }
    for (const auto& vm : copies_left_by(host_, status.id())) {
      if (vm->idle() && vm->metadata().migration.str() == status.id())
        vm->activity = Activity::kMigrating;
    }
    const auto ids = parts.extract(migration_of(status.id()));
    if (!ids) continue;
    const auto inbound = std::make_shared<Inbound>(host_, ids.key(), status.source());
    launch(inbound, [inbound, open = ids.mapped()] { inbound->recover(open); });
  }
}

}  // namespace caravan
