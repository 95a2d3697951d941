#include "agent/drain/drains.h"

#include <algorithm>
#include <ranges>

#include "agent/migrations/migration_options.h"
#include "registry/records/validation.h"

namespace caravan {
namespace {

constexpr size_t kRemembered = 16;

Status check(const api::DrainOrder& order) {
  if (!is_migration_id(order.id()))
    return invalid("a drain's id is m- and twelve hexadecimal digits");
  if (order.deadline_ms() > uint64_t{365 * 24h / 1ms})
    return invalid("a deadline can be at most a year away");
  if (order.resume_after_ms() > uint64_t{365 * 24h / 1ms})
    return invalid("saved VMs can resume after at most a year");
  return check_options(order.options());
}

// Waits a moment for their VMs to come home, or to be gone if it is too late for that.
void end_migrations_in_the_way(Host& host, const Migrations& migrations,
                               const api::DrainOrder& order, const std::string& reason) {
  std::set<std::shared_ptr<Outbound>> in_the_way;
  Locked locked(host.lock);
  for (const auto& [name, vm] : host.hypervisor.vms()) {
    const auto outbound = migrations.find(migration_of(vm->metadata().migration.str()));
    if (vm->observer != nullptr && outbound.ok() && std::ranges::count(order.staying(), name) == 0)
      in_the_way.insert(*outbound);
  }
  locked.unlock();
  for (const auto& outbound : in_the_way) outbound->cancel(reason);
  locked.lock();
  const auto has_ended = [](const auto& outbound) { return is_final(outbound->status()); };
  host.lock.wait_until([&] { return std::ranges::all_of(in_the_way, has_ended); }, kSilenceLimit);
}

}  // namespace

Result<api::Drain> Drains::start(api::DrainOrder order, const std::string& operator_name,
                                 Drain::Listener on_leg) {
  if (order.id().empty()) order.set_id(migration_id(host_.platform.fresh_seed()));
  RETURN_IF_ERROR(check(order));
  const std::string id = order.id();
  const bool hurried = order.deadline_ms() > 0 && !order.options().dry_run();
  const int64_t deadline_unix_ms = unix_ms() + static_cast<int64_t>(order.deadline_ms());
  if (hurried && !status(id).ok()) {
    const std::string reason = fmt::format("drain {} has a deadline, and has taken its place", id);
    {
      const MutexLock lock(mutex_);
      for (const auto& earlier : drains_ | std::views::values) earlier->stop(reason);
    }
    end_migrations_in_the_way(host_, migrations_, order, reason);
  }
  const auto drain = std::make_shared<Drain>(host_, migrations_, saves_, std::move(order),
                                             operator_name, std::move(on_leg));
  if (const MutexLock lock(mutex_); !drains_.try_emplace(id, drain).second)
    return error(Code::kAlreadyExists, "the id '{}' has been used before", id);
  if (Status begun = drain->begin(); !begun.ok()) {
    const MutexLock lock(mutex_);
    drains_.erase(id);
    return begun;
  }
  api::Drain first = drain->status();
  if (const MutexLock lock(mutex_); hurried) hurried_ = {id, deadline_unix_ms};
  ++running_;
  host_.platform.spawn("drain", [this, id, drain] {
    drain->run();
    const MutexLock lock(mutex_);
    if (hurried_.first == id) hurried_ = {};
    ended_.push_back(id);
    for (; ended_.size() > kRemembered; ended_.pop_front()) drains_.erase(ended_.front());
    --running_;
  });
  return first;
}

Result<api::Drain> Drains::status(const std::string& id) const {
  const MutexLock lock(mutex_);
  if (const auto found = drains_.find(id); found != drains_.end()) return found->second->status();
  return error(Code::kNotFound, "the agent of {} knows of no drain '{}'", host_.name(), id);
}

void Drains::describe(api::Host& host) const {
  const MutexLock lock(mutex_);
  const auto found = drains_.find(hurried_.first);
  if (found == drains_.end()) return;
  host.set_deadline_unix_ms(hurried_.second);
  host.set_vms_late(found->second->status().vms_late_size());
}

std::optional<api::Migration> Drains::find_save(const std::string& id) const {
  const MutexLock lock(mutex_);
  for (const auto& drain : drains_ | std::views::values) {
    if (!drain->has_leg(id)) continue;
    const api::Drain status = drain->status();
    const auto save = std::ranges::find(status.saves(), id, &api::Migration::id);
    if (save != status.saves().end()) return *save;
  }
  return std::nullopt;
}

void Drains::stop_after(const std::string& migration, const std::string& reason) {
  const MutexLock lock(mutex_);
  for (const auto& drain : drains_ | std::views::values) {
    if (drain->has_leg(migration)) drain->stop(reason);
  }
}

}  // namespace caravan
