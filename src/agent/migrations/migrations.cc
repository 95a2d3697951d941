#include "agent/migrations/migrations.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "agent/disks/power.h"
#include "agent/disks/vm_disks.h"
#include "agent/migrations/migration_options.h"
#include "agent/vms/quarantine.h"
#include "migration/evidence/evidence.h"
#include "migration/policy/wave_planner.h"
#include "registry/records/validation.h"

namespace caravan {
namespace {

constexpr size_t kRemembered = 64;
constexpr size_t kMostProvisos = 16;

api::Migration describe_new(const Host& host, const api::StartMigrationRequest& request,
                            const std::string& operator_name) {
  api::Migration status;
  status.set_id(request.id().empty() ? migration_id(host.platform.fresh_seed()) : request.id());
  status.set_source(host.name());
  status.set_destination(request.destination());
  status.set_mode(request.options().mode());
  status.set_started_by(operator_name);
  status.set_started_unix_ms(unix_ms());
  return status;
}

// A new agent takes a round up on its own, but the status of the whole tells of it.
bool is_round(const api::Migration& status) { return !status.round_of().empty(); }

Status not_the_source(const Host& host, const std::string& id) {
  return error(Code::kNotFound, "host {} is not the source of a migration '{}'", host.name(), id);
}

Status id_taken(const std::string& id) {
  return error(Code::kAlreadyExists, "the migration id '{}' has been used before", id);
}

// A second migration under one id would end the first one's record.
Status check_id_is_new(Host& host, const std::string& id) {
  if (!is_migration_id(id)) return invalid("a migration's id is m- and twelve hexadecimal digits");
  const Status found = host.registry.migration(id).status();
  return found.ok() ? id_taken(id) : absl::IsNotFound(found) ? ok() : found;
}

bool is_committing_here(const Vm& vm) REQUIRES(host_lock) {
  return vm.is<copy_state::InDoubt>() && vm.observer != nullptr && !is_quarantined(vm);
}

bool awaits_takeover(const Vm& vm) REQUIRES(host_lock) {
  return is_committing_here(vm) && vm.metadata().committed;
}

}  // namespace

Result<api::Migration> Migrations::start(const api::StartMigrationRequest& request,
                                         const std::string& operator_name, const LegTerms& terms) {
  RETURN_IF_ERROR(check_options(request.options()));
  const Provisos provisos(request.provisos().begin(), request.provisos().end());
  if (provisos.size() > kMostProvisos)
    return invalid("a migration can have at most {} provisos", kMostProvisos);
  if (request.destination() == host_.name())
    return invalid("the VMs are on {} already; choose another host", host_.name());
  HostEntry destination;
  if (!request.destination().empty()) {
    ASSIGN_OR_RETURN(destination, host_.registry.host(request.destination()));
  }
  if (!request.id().empty()) RETURN_IF_ERROR(check_id_is_new(host_, request.id()));
  api::Migration status = describe_new(host_, request, operator_name);

  Locked locked(host_.lock);
  if (!request.options().dry_run()) end_dry_runs(request, status.id());
  RETURN_IF_ERROR(host_.check_not_stopping());
  if (find(status.id()).ok()) return id_taken(status.id());
  ASSIGN_OR_RETURN(Group group, choose_group(request, terms.in_order));
  if (std::ranges::any_of(group, &Vm::powered_off)) {
    RETURN_IF_ERROR(check_disks_are_current(host_, std::vector(group.begin(), group.end())));
    ASSIGN_OR_RETURN(group, choose_group(request, terms.in_order));
    const Status prepared = host_.disks->prepare_stopped(group);
    ASSIGN_OR_RETURN(group, choose_group(request, terms.in_order));
    RETURN_IF_ERROR(prepared);
  }
  if (group.empty()) {
    locked.unlock();
    return drain_nothing(std::move(status), request);
  }
  if (request.destination().empty())
    return invalid("{} has VMs to move, so name a destination", host_.name());
  for (const auto& vm : group) status.add_vms(vm->name());
  const auto outbound = std::make_shared<Outbound>(
      host_,
      Source::Order{status, request.options(), host_.platform.fresh_seed(),
                    destination.record.incarnation(),
                    terms.in_order ? policy::make_orderly_planner : host_.platform.planner_maker()},
      group, request, terms);
  launch(outbound, [outbound, destination, provisos, skip = request.skip_if_silent()] {
    outbound->run(destination, provisos, skip);
  });
  return outbound->status();
}

// Those that have a VM which `request` is to move.
void Migrations::end_dry_runs(const api::StartMigrationRequest& request, const std::string& id) {
  const auto in_the_way = [&](const Vm& vm) {
    const bool moves = (std::ranges::count(request.vms(), vm.name()) > 0) != request.drain();
    const auto outbound = find(vm.metadata().migration.str());
    return moves && outbound.ok() && (*outbound)->dry_run();
  };
  host_.lock.wait_until(
      [&]() REQUIRES(host_lock) {
        const auto held = host_.hypervisor.select(in_the_way);
        if (held.empty()) return true;
        const auto dry_run = find(held.front()->metadata().migration.str());
        host_.lock.unlocked([&] {
          if (dry_run.ok()) (*dry_run)->cancel("the dry run was ended for migration " + id);
        });
        return false;
      },
      2 * kSilenceLimit);
}

Result<Group> Migrations::choose_group(const api::StartMigrationRequest& request,
                                       bool in_order) const {
  std::set<std::string> names(request.vms().begin(), request.vms().end());
  if (request.drain()) {
    const std::set<std::string> staying = std::exchange(names, {});
    for (const std::string& name : staying) RETURN_IF_ERROR(host_.owned(name).status());
    for (const auto& [name, vm] : host_.hypervisor.vms()) {
      if (!staying.contains(name) && (vm->whole() || !vm->idle())) names.insert(name);
    }
  } else if (names.empty()) {
    return invalid("name at least one VM to migrate");
  }
  if (names.size() > Group::kMaxGuests) {
    return invalid(
        "a group holds at most {} VMs, and this one has {}; move some with `caravan migrate` first",
        Group::kMaxGuests, names.size());
  }
  Group group;
  for (const std::string& name : in_order ? std::vector(request.vms().begin(), request.vms().end())
                                          : std::vector(names.begin(), names.end())) {
    if (const auto vm = host_.hypervisor.find(name);
        vm && vm->metadata().standing == Standing::kCreating) {
      return error(Code::kFailedPrecondition, "VM {} is being created; try again when that is over",
                   name);
    }
    ASSIGN_OR_RETURN(group.emplace_back(), host_.idle(name));
  }
  return group;
}

Result<api::Migration> Migrations::drain_nothing(api::Migration status,
                                                 const api::StartMigrationRequest& request) {
  const bool dry_run = request.options().dry_run();
  status.set_state(dry_run ? api::Migration::FITS : api::Migration::COMMITTED);
  status.set_reason("there was nothing to move");
  if (dry_run) return status;
  records::Migration record;
  *record.mutable_status() = status;
  const Status opened =
      host_.registry.open_migration(record, {request.provisos().begin(), request.provisos().end()});
  if (absl::IsFailedPrecondition(opened)) {
    status.set_state(api::Migration::REFUSED);
    status.set_reason(message_of(opened));
  } else {
    RETURN_IF_ERROR(opened);
    if (!request.cordoned()) RETURN_IF_ERROR(host_.registry.cordon(status.started_by()));
  }
  RETURN_IF_ERROR(host_.registry.close_migration(status, /*overwrite=*/true));
  return status;
}

void Migrations::launch(const std::shared_ptr<Outbound>& outbound, std::function<void()> run) {
  const std::string id = outbound->status().id();
  const MutexLock lock(mutex_);
  outbound_[id] = outbound;
  host_.platform.spawn("outbound", [this, id, outbound, run = std::move(run)] {
    run();
    const MutexLock ending(mutex_);
    if (!outbound->dry_run()) remember(outbound->status());
    ended_.push_back(id);
    for (; ended_.size() > kRemembered; ended_.pop_front()) outbound_.erase(ended_.front());
  });
}

void Migrations::launch(const std::shared_ptr<Inbound>& inbound, std::function<void()> run) {
  const MutexLock lock(mutex_);
  inbound_.insert(inbound);
  host_.platform.spawn("inbound", [this, inbound, run = std::move(run)] {
    run();
    const MutexLock ending(mutex_);
    if (const std::optional<api::Migration> status = inbound->status()) remember(*status);
    if (const std::optional<protocol::Abort> last_word = inbound->last_word())
      last_words_.push_back({inbound->id(), inbound->source(), *last_word});
    if (last_words_.size() > kRemembered) last_words_.pop_front();
    inbound_.erase(inbound);
  });
}

void Migrations::History::add(const api::Migration& status, const std::string& host) {
  if (is_round(status)) return;
  (status.source() == host ? outbound : inbound).add(with_only_arrived(status));
  latest.push_back(status);
}

void Migrations::remember(const api::Migration& status) {
  if (on_ending_ && !is_round(status)) on_ending_(status);
  past_.add(status, host_.name());
  if (past_.latest.size() > kRemembered) past_.latest.erase(past_.latest.begin());
}

Migrations::History Migrations::history() const {
  const MutexLock lock(mutex_);
  History history = past_;
  for (const auto& [id, outbound] : outbound_) {
    if (!outbound->dry_run() && std::ranges::count(ended_, id) == 0)
      history.add(outbound->status(), host_.name());
  }
  for (const auto& inbound : inbound_) {
    if (const auto status = inbound->status()) history.add(*status, host_.name());
  }
  // A destination's own verdict gives way to etcd's account at the end, and a counter cannot fall.
  history.inbound.by_state = past_.inbound.by_state;
  history.inbound.vms_committed = past_.inbound.vms_committed;
  return history;
}

// The ids of its rounds begin with its own.
bool Migrations::attending(const std::string& id) const {
  return std::ranges::any_of(attended(), [&](const auto& each) { return each.starts_with(id); });
}

std::vector<std::string> Migrations::attended() const {
  const MutexLock lock(mutex_);
  std::vector<std::string> ids;
  for (const auto& inbound : inbound_) ids.push_back(inbound->id());
  for (const auto& [id, outbound] : outbound_) {
    if (std::ranges::count(ended_, id) == 0) ids.push_back(id);
  }
  return ids;
}

Result<std::shared_ptr<Outbound>> Migrations::find(const std::string& id) const {
  const MutexLock lock(mutex_);
  if (const auto found = outbound_.find(id); found != outbound_.end()) return found->second;
  return not_the_source(host_, id);
}

Result<api::Migration> Migrations::recorded_end(const std::string& id) const {
  if (const Locked locked(host_.lock); host_.registry_away)
    return error(Code::kUnavailable,
                 "only etcd can know of that migration, and it does not answer");
  const Result<MigrationEntry> entry = host_.registry.migration(id);
  if (absl::IsUnavailable(entry.status())) return entry.status();
  if (entry.ok() && !entry->open && entry->record.status().source() == host_.name())
    return entry->record.status();
  return not_the_source(host_, id);
}

// After a restart its rounds are taken up on their own.
Result<api::Migration> Migrations::cancel(const std::string& id, const std::string& reason) {
  ASSIGN_OR_RETURN(const std::shared_ptr<Outbound> whole, find(id));
  whole->cancel(reason);
  MutexLock lock(mutex_);
  const auto all = outbound_;
  lock.unlock();
  for (const auto& [each, outbound] : all) {
    if (each == id || each.starts_with(id + ".")) outbound->stop_waiting();
  }
  return whole->status();
}

Result<api::Migration> Migrations::pause(const std::string& id,
                                         const std::string& operator_name) const {
  ASSIGN_OR_RETURN(const std::shared_ptr<Outbound> outbound, find(id));
  return outbound->steer([&](Source& source) { source.pause(tidy_text(operator_name)); });
}

Result<api::Migration> Migrations::resume(const std::string& id) const {
  ASSIGN_OR_RETURN(const std::shared_ptr<Outbound> outbound, find(id));
  return outbound->steer(&Source::resume);
}

Result<api::Migration> Migrations::set(const api::SetMigrationRequest& request) const {
  if (!request.has_bandwidth_bits_per_s() && request.max_stall_us() == 0)
    return invalid("say what to set: --bandwidth, --max-stall or both");
  api::MigrationOptions options;
  options.set_bandwidth_bits_per_s(request.bandwidth_bits_per_s());
  options.set_max_stall_us(request.max_stall_us());
  RETURN_IF_ERROR(check_options(options));
  ASSIGN_OR_RETURN(const std::shared_ptr<Outbound> outbound, find(request.id()));
  return outbound->steer([&](Source& source) {
    if (request.has_bandwidth_bits_per_s()) source.set_bandwidth(request.bandwidth_bits_per_s());
    if (request.max_stall_us() > 0) source.set_max_stall(request.max_stall_us() * 1us);
  });
}

void Migrations::cancel_all(const std::string& reason) {
  {
    const Locked locked(host_.lock);
    host_.stopping = true;  // First, so that the list is complete.
  }
  MutexLock lock(mutex_);
  const auto all = outbound_;
  lock.unlock();
  for (const auto& [id, outbound] : all) outbound->cancel(reason);
  const Locked locked(host_.lock);
  host_.lock.wait_until(
      [&]() REQUIRES(host_lock) {
        if (!host_.hypervisor.select(is_committing_here).empty()) return false;
        return std::ranges::all_of(all, [](const auto& entry) {
          const api::Migration status = entry.second->status();
          return is_final(status) || awaits_operator(status);
        });
      },
      kSilenceLimit + kLeaseWait);
  finish_takeovers();
  // Once this agent has gone, only etcd can repeat the ends that it has reported.
  const auto unrecorded = [&](const auto& entry) {
    const api::Migration status = entry.second->status();
    return is_final(status) && status.quarantined_vms().empty() && attending(entry.first);
  };
  host_.lock.wait_until(
      [&]() REQUIRES(host_lock) {
        return host_.registry_away || std::ranges::none_of(all, unrecorded);
      },
      kSilenceLimit);
}

void Migrations::finish_takeovers() {
  const auto none_waits = [&]() REQUIRES(host_lock) {
    return host_.hypervisor.select(awaits_takeover).empty();
  };
  const auto words_given = [&]() REQUIRES(host_lock) {
    const MutexLock lock(mutex_);
    for (const auto& inbound : inbound_) {
      if (inbound->gives_word()) return false;
    }
    return true;
  };
  do {
    while (!host_.lock.wait_until(none_waits, kSilenceLimit)) {
      spdlog::warn(
          "the agent stops once etcd has settled the commit of VM {}, or it may run nowhere",
          host_.hypervisor.select(awaits_takeover).front()->name());
    }
    host_.lock.wait_until(words_given, kSilenceLimit);
  } while (!none_waits());
}

void Migrations::leave_unsettled(const std::string& id, const std::string& reason) {
  MutexLock lock(mutex_);
  const auto from_here = outbound_;
  const auto to_here = inbound_;
  lock.unlock();
  for (const auto& [each, outbound] : from_here) {
    if (migration_of(each) == id) outbound->tell(protocol::GoingDown{reason});
  }
  for (const auto& inbound : to_here) {
    if (inbound->id() == id) inbound->tell(protocol::GoingDown{reason});
  }
}

void Migrations::receive(const wire::Hello& hello, std::shared_ptr<Carrier> link) {
  {
    const MutexLock lock(mutex_);
    for (const auto& inbound : inbound_) {
      if (inbound->relink(hello, link)) return;
    }
  }
  std::optional<Inbound::Ending> ending = ending_of(hello);
  if (ending) ending->last_replies = last_replies_for(hello);
  const auto inbound =
      std::make_shared<Inbound>(host_, hello.migration(), hello.source(),
                                ending ? std::nullopt : std::optional(hello.attempt()));
  launch(inbound,
         [inbound, hello, link = std::move(link), ending] { inbound->run(hello, link, ending); });
}

// What to tell a source that dials again for a migration that is not under way here.
std::optional<Inbound::Ending> Migrations::ending_of(const wire::Hello& hello) const {
  // A first dial can arrive after a later one has carried the whole migration.
  const auto is_its_commit = [&](const api::Migration& status) {
    return status.id() == hello.migration() && status.state() == api::Migration::COMMITTED;
  };
  if (hello.attempt() == 0 && std::ranges::none_of(history().latest, is_its_commit))
    return std::nullopt;
  if (const std::optional<protocol::Abort> last_word = last_word_for(hello))
    return {{last_word->reason, last_word}};
  bool is_news = hello.first_link();
  for (const api::Migration& status : history().latest) {
    if (status.id() != hello.migration() || status.source() != hello.source()) continue;
    if (status.state() == api::Migration::ABORTED && !status.reason().empty())
      return {{status.reason()}};
    is_news &= status.state() != api::Migration::COMMITTED;
  }
  const MutexLock lock(mutex_);
  const bool unsettled = std::ranges::any_of(inbound_, [&](const auto& each) {
    return each->id() == hello.migration() && each->recovering();
  });
  if (is_news && !unsettled) return std::nullopt;
  return {{fmt::format("{} has given the migration up, or its agent has restarted", host_.name()),
           std::nullopt, unsettled}};
}

std::optional<protocol::Abort> Migrations::last_word_for(const wire::Hello& hello) const {
  const MutexLock lock(mutex_);
  for (const auto& inbound : inbound_) {
    if (inbound->id() != hello.migration() || inbound->source() != hello.source()) continue;
    if (std::optional<protocol::Abort> last_word = inbound->last_word()) return last_word;
  }
  for (const LastWord& each : last_words_) {
    if (each.id == hello.migration() && each.source == hello.source()) return each.abort;
  }
  return std::nullopt;
}

// An Inbound lingers for about as long as the source's clients wait.
std::vector<wire::Excerpts> Migrations::last_replies_for(const wire::Hello& hello) const {
  const MutexLock lock(mutex_);
  for (const auto& inbound : inbound_) {
    if (inbound->id() != hello.migration() || inbound->source() != hello.source()) continue;
    if (auto replies = inbound->last_replies(); !replies.empty()) return replies;
  }
  return {};
}

}  // namespace caravan
