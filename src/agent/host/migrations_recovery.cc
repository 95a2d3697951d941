// How a new agent settles what the last one left. Each guest's metadata says where it stood, and
// the registry says what has been decided since.

#include <spdlog/spdlog.h>

#include <map>
#include <set>
#include <utility>

#include "agent/host/migrations.h"
#include "agent/host/quarantine.h"

namespace caravan {
namespace {

// Anybody can write a record that has left no copy here, and each takes a thread until it ends.
constexpr size_t kMostWithoutCopies = 32;
constexpr Duration kBacklogInterval = 500ms;

// Whether etcd has lost the migration's record or its commit. Then it can settle nothing.
bool has_forgotten(const Host& host, const MigrationEntry& entry, const Vm& member) {
  return !is_record_of(host, entry.record, member) ||
         (member.metadata().committed && entry.outcome != Outcome::kCommit);
}

Result<std::vector<MigrationEntry>> read_all(Registry& registry, const std::set<std::string>& ids) {
  std::vector<MigrationEntry> entries;
  for (const std::string& id : ids) {
    Result<MigrationEntry> entry = registry.migration(id);
    if (absl::IsNotFound(entry.status()) || absl::IsDataLoss(entry.status())) continue;
    ASSIGN_OR_RETURN(entries.emplace_back(), std::move(entry));
  }
  return entries;
}

// Older sources did not record their leave in etcd. They noted it beside each lent guest, in the
// byte that is now `quarantined`. A real quarantine follows a commit that the copy has seen, and a
// list of arrivals that gives the guest away.
void allow_for_older_source(const Host& host, MigrationEntry& entry) REQUIRES(host_lock) {
  const api::Migration& status = entry.record.status();
  if (entry.record.records_leave() || status.source() != host.name()) return;
  const bool recorded = entry.leave;
  bool any_lent = false;
  for (const auto& vm : copies_left_by(host, status.id())) {
    Metadata& metadata = vm->metadata();
    if (metadata.migration.str() != status.id()) continue;
    any_lent = true;
    if (metadata.route != 0) continue;  // No older source has lent it, whatever the record says.
    const bool listed = entry.arrivals && std::ranges::count(entry.arrivals->vms(), vm->name()) > 0;
    if (!metadata.quarantined || has_forgotten(host, entry, *vm) || listed ||
        (metadata.committed && recorded))
      continue;
    metadata.quarantined = false;
    entry.leave = true;
  }
  // With no copy left to tell, it may have been given.
  entry.leave |= !any_lent;
}

}  // namespace

// Everything that can fail comes first, because a failure is followed by another attempt, and no
// migration may be taken up twice.
Status Migrations::recover() {
  ASSIGN_OR_RETURN(const std::vector<std::string> open, host_.registry.open_ids_of(host_.name()));
  std::set<std::string> ids;
  std::set<std::string> backlog;
  std::vector<records::Vm> unborn;
  {
    const Locked locked(host_.lock);
    for (const auto& vm : host_.hypervisor.select([](const Vm&) { return true; })) {
      const Standing standing = vm->metadata().standing;
      if (awaits_outcome(*vm)) ids.insert(vm->metadata().migration.str());
      if (standing == Standing::kCreating) unborn.push_back(host_.record_of(*vm));
    }
  }
  std::set<std::string> with_copies = ids;
  for (const std::string& id : ids) with_copies.insert(migration_of(id));
  std::set<std::string> without_copies;
  for (const std::string& id : open) {
    const bool now = with_copies.contains(id) || without_copies.size() < kMostWithoutCopies;
    (now ? ids : backlog).insert(id);
    if (now && !with_copies.contains(id)) without_copies.insert(id);
  }
  for (const records::Vm& vm : unborn) {
    // A forged move can keep its record from being removed, and then that is called lost.
    const Status removed = host_.registry.remove_vms({&vm, 1});
    if (absl::IsUnavailable(removed)) return removed;
  }
  ASSIGN_OR_RETURN(std::vector<MigrationEntry> unsettled, read_all(host_.registry, ids));

  const Locked locked(host_.lock);
  for (MigrationEntry& entry : unsettled) allow_for_older_source(host_, entry);
  for (const auto& vm : host_.hypervisor.select(awaits_outcome)) {
    if (is_lent_without_leave(*vm))
      vm->provenance().without_leave_in = vm->metadata().migration.str();
    vm->metadata().before_leave = false;  // What this agent asks of etcd may settle it otherwise.
    if (vm->metadata().quarantined) keep_in_quarantine(*vm);
  }
  take_up(std::move(unsettled));
  for (const auto& vm : host_.hypervisor.select([](const Vm& each) { return each.idle(); })) {
    if (vm->metadata().standing == Standing::kCreating) host_.hypervisor.destroy(*vm);
    if (awaits_outcome(*vm)) keep_in_quarantine(*vm);
  }
  if (backlog.empty()) return ok();
  spdlog::warn("{} open migrations have left no copy here, and wait their turn", backlog.size());
  const MutexLock lock(mutex_);
  backlog_ = std::move(backlog);
  host_.platform.spawn("backlog", [this, without_copies] { work_off_backlog(without_copies); });
  return ok();
}

void Migrations::work_off_backlog(std::set<std::string> under_way) {
  for (;; host_.platform.sleep(kBacklogInterval)) {
    // A destination attends to a round under its migration's id.
    std::erase_if(under_way, [&](const std::string& id) { return !attending(migration_of(id)); });
    while (under_way.size() < kMostWithoutCopies) {
      MutexLock lock(mutex_);
      if (backlog_.empty()) return;
      const std::string id = *backlog_.begin();
      lock.unlock();
      if (!take_from_backlog(id).ok()) break;
      under_way.insert(id);
    }
  }
}

Status Migrations::take_from_backlog(const std::string& id) {
  ASSIGN_OR_RETURN(std::vector<MigrationEntry> entries, read_all(host_.registry, {id}));
  const Locked locked(host_.lock);
  MutexLock lock(mutex_);
  if (backlog_.erase(id) == 0) return ok();
  lock.unlock();
  for (MigrationEntry& entry : entries) allow_for_older_source(host_, entry);
  take_up(std::move(entries));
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
