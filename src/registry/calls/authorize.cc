#include "registry/calls/authorize.h"

#include <algorithm>
#include <set>

#include "base/ids.h"
#include "base/socket.h"
#include "base/units.h"
#include "registry/calls/grounds.h"
#include "registry/records/access.h"
#include "registry/records/deed.h"
#include "registry/records/keys.h"
#include "registry/records/ownership.h"
#include "registry/records/validation.h"

namespace caravan {
namespace {

using calls::Request;
using Names = google::protobuf::RepeatedPtrField<std::string>;

constexpr uint64_t kMostEpoch = uint64_t{1} << 63;  // No move can then make one overflow.
constexpr size_t kMostProvisos = 16;
// For what other hosts read, or share a key with.
constexpr size_t kMostSharedBytes = 64 * kKiB;

enum class End { kEither, kSource, kDestination };

template <typename... Args>
Status denied(fmt::format_string<Args...> format, Args&&... args) {
  return error(Code::kPermissionDenied, format, std::forward<Args>(args)...);
}

Status check_small(const google::protobuf::Message& message) {
  if (message.ByteSizeLong() <= kMostSharedBytes) return ok();
  return invalid("a record may have at most {}", format_bytes(kMostSharedBytes));
}

// Every name that is in `lists` must be that of a VM of the migration.
Status check_members(const records::Migration& move, std::initializer_list<const Names*> lists) {
  std::set<std::string_view> members;
  for (const records::Vm& vm : move.vms()) members.insert(vm.name());
  for (const Names* const names : lists) {
    for (const std::string& name : *names) {
      if (!members.contains(name))
        return denied("VM '{}' is not in migration {}", name, move.status().id());
    }
  }
  return ok();
}

Status check_members(const records::Migration& move, const api::Migration& status) {
  return check_members(move, {&status.vms(), &status.committed_vms(), &status.quarantined_vms(),
                              &status.resolved_vms(), &status.missing_vms()});
}

Request registration_of(const calls::Rejoining& rejoining) {
  Request request;
  *request.mutable_register_host() =
      rejoining.has_record() ? rejoining.record() : rejoining.memo().registration();
  return request;
}

class Rules {
 public:
  Rules(const std::string& caller, const Snapshot& records) : caller_(caller), records_(records) {}

  Status judge(const Request& request) const {
    switch (request.call_case()) {
      // These take all that they need from the caller's name.
      case Request::kSignOff:
      case Request::kCordon:
      case Request::kFindSite:
      case Request::kExpireEvents:
      case Request::kOwnTemplates:
      case Request::kOwnVms:
      case Request::kFindBound:
      case Request::kTombstones:
      case Request::kOpenIds:
      case Request::kExpireMigrations:
        return ok();

      case Request::kRejoin:
        return request.rejoin().has_record() ||
                       request.rejoin().memo().registration().name() == caller_
                   ? judge(registration_of(request.rejoin()))
                   : ok();
      case Request::kRegisterHost:
        RETURN_IF_ERROR(check_caller(request.register_host().name()));
        RETURN_IF_ERROR(check_small(request.register_host()));
        return validate(request.register_host(), keys::host_record(caller_));
      case Request::kSync:
        RETURN_IF_ERROR(validate(request.sync().figures(), keys::figures(caller_)));
        return check_inventory(request.sync().inventory());
      case Request::kPublishRoster:
        return validate(request.publish_roster(), keys::roster(caller_));
      case Request::kFindHost:
        return check_name("host", request.find_host());
      case Request::kIsAlive:
        return check_name("host", request.is_alive());
      case Request::kRecordEvents:
        return check_events(request.record_events());
      case Request::kReadPorts:
        return check_address(request.read_ports());
      case Request::kHoldPorts:
        return check_ports(request.hold_ports());

      case Request::kHoldTemplate:
        return check_template(request.hold_template().record());
      case Request::kDropTemplateUnlessLast:
        return check_template(request.drop_template_unless_last().record());
      case Request::kReportTemplate:
        return check_holding(request.report_template());
      case Request::kFindTemplateForVm:
        return check_name("template", request.find_template_for_vm());
      case Request::kFindTemplate:
        return check_name("template", request.find_template());
      case Request::kHoldersOf:
        return check_name("template", request.holders_of());

      case Request::kAddVms:
        return check_own(request.add_vms().vms());
      case Request::kRemoveVms:
        return check_own(request.remove_vms().vms());
      case Request::kTombstoneVms:
        return check_own(request.tombstone_vms().vms());
      case Request::kTombstoneUnlessMoved:
        return check_own(request.tombstone_unless_moved().vms());
      case Request::kSpendSaves:
        return check_own(request.spend_saves().vms());
      case Request::kCheckNamesFree:
        return check_named(request.check_names_free());
      case Request::kLocate:
        return check_named(request.locate());
      case Request::kPrevailing:
        return check_named(request.prevailing());
      case Request::kReviveVm:
        return check_revival(request.revive_vm());

      case Request::kOpenMigration:
        return check_opening(request.open_migration());
      case Request::kProbe:
      case Request::kAbort:
      case Request::kListArrivals:
      case Request::kDecision:
      case Request::kGiveWord:
        return check_step(*step_in(request), End::kEither).status();
      case Request::kRecordLeave:
      case Request::kRetract:
      case Request::kSealArrivals:
        return check_step(*step_in(request), End::kSource).status();
      case Request::kWithdrawArrivals:
      case Request::kRecordKept:
        return check_step(*step_in(request), End::kDestination).status();
      case Request::kCommit:
        return check_commit(request.commit());
      case Request::kTakeBack:
        return check_return(request.take_back());
      case Request::kRecordEnding:
        return check_ending(request.record_ending().status(), End::kSource);
      case Request::kCloseMigration:
        return check_ending(request.close_migration().status(),
                            request.close_migration().overwrite() ? End::kSource : End::kEither);
      case Request::kFindMigration:
        return check_reader(request.find_migration());

      case Request::CALL_NOT_SET:
        break;
    }
    return error(Code::kUnimplemented, "the registry does not know this call; upgrade its members");
  }

 private:
  Status check_caller(const std::string& host) const {
    if (host == caller_) return ok();
    return denied("host '{}' cannot speak for host '{}'", caller_, host);
  }

  // An agent records what operators have had it do, so an event may be in a person's name, and
  // a person may have a host's.
  Status check_events(const calls::Events& batch) const {
    if (batch.events().empty() || batch.events().size() > std::ptrdiff_t{kMostEventsAtOnce})
      return invalid("1 to {} events can be recorded at a time", kMostEventsAtOnce);
    for (const api::Event& event : batch.events()) {
      RETURN_IF_ERROR(check_small(event));
      RETURN_IF_ERROR(check_name("event", event.id()));
      RETURN_IF_ERROR(validate(event, keys::events()));
      RETURN_IF_ERROR(check_caller(event.hosts().empty() ? "" : event.hosts(0)));
    }
    return ok();
  }

  Status check_address(const std::string& ip) const {
    if (!records_.has(keys::host_record(caller_))) return unknown_host(caller_);
    ASSIGN_OR_RETURN(const auto host, decode<records::Host>(records_, keys::host_record(caller_)));
    ASSIGN_OR_RETURN(const Endpoint address, Endpoint::parse(host.api_address()));
    return address.ip() == ip ? ok()
                              : denied("host '{}' does not have the address {}", caller_, ip);
  }

  Status check_ports(const calls::Ports& ports) const {
    RETURN_IF_ERROR(check_address(ports.ip()));
    RETURN_IF_ERROR(check_small(ports));
    for (const auto& holding : ports.own().holdings())
      RETURN_IF_ERROR(check_caller(holding.host()));
    return validate(ports.own(), keys::ports(ports.ip()));
  }

  Status check_holding(const records::Holding& holding) const {
    RETURN_IF_ERROR(check_small(holding));
    RETURN_IF_ERROR(check_name("template", holding.name()));
    if (upgraded(holding).copies().empty()) return ok();
    return validate(holding, keys::template_holder(holding.name(), caller_));
  }

  Status check_template(const records::Template& record) const {
    RETURN_IF_ERROR(check_small(record));
    return validate(record, keys::template_holder(record.name(), caller_));
  }

  Status check_own(const records::Vm& vm) const {
    RETURN_IF_ERROR(check_caller(vm.host()));
    if (vm.epoch() >= kMostEpoch) return invalid("{} is no epoch", vm.epoch());
    return validate(vm, keys::vm(vm.name()));
  }

  Status check_own(const google::protobuf::RepeatedPtrField<records::Vm>& vms) const {
    for (const records::Vm& vm : vms) RETURN_IF_ERROR(check_own(vm));
    return ok();
  }

  static Status check_named(const calls::Vms& group) {
    for (const records::Vm& vm : group.vms()) RETURN_IF_ERROR(check_name("VM", vm.name()));
    return ok();
  }

  // The order comes through the agent, which could make it up. So the operator leaves a permit.
  Status check_revival(const calls::Revival& revival) const {
    const records::Vm& vm = revival.vm();
    RETURN_IF_ERROR(check_own(vm));
    if (!revival.round().empty()) RETURN_IF_ERROR(check_name("migration", revival.round()));
    if (records_.has(keys::permit(caller_, vm.name()),
                     permit_for(vm.uid(), revival.recorded_epoch())))
      return ok();
    return denied(
        "no operator has let host {0} revive VM {1}; run `caravan vm revive {1} --host {0}`",
        caller_, vm.name());
  }

  Status check_inventory(const calls::Inventory& inventory) const {
    for (const calls::Copy& copy : inventory.copies()) RETURN_IF_ERROR(check_own(copy.vm()));
    return ok();
  }

  Status check_end(const api::Migration& status, End end) const {
    if ((end != End::kDestination && status.source() == caller_) ||
        (end != End::kSource && status.destination() == caller_))
      return ok();
    return denied("host '{}' is not {} of migration {}", caller_,
                  end == End::kEither   ? "an end"
                  : end == End::kSource ? "the source"
                                        : "the destination",
                  status.id());
  }

  Result<records::Migration> record_of(const std::string& id) const {
    RETURN_IF_ERROR(check_name("migration", id));
    if (!records_.has(keys::migration_record(id))) return forgotten(caller_, id);
    return decode<records::Migration>(records_, keys::migration_record(id));
  }

  // Whose the id is, by its record or, if it was never opened, by its final status.
  Result<std::optional<api::Migration>> ends_of(const std::string& id) const {
    if (records_.has(keys::migration_record(id))) {
      ASSIGN_OR_RETURN(const records::Migration move, record_of(id));
      return move.status();
    }
    if (!records_.has(keys::final_status(id))) return std::nullopt;
    ASSIGN_OR_RETURN(auto status, decode<api::Migration>(records_, keys::final_status(id)));
    return status;
  }

  // For the first write under an id. A round is its migration's, and goes between the same hosts.
  Status check_id(const api::Migration& status) const {
    const std::string& id = status.id();
    if (status.round_of() != (is_round(id) ? migration_of(id) : ""))
      return invalid("migration {} is not a round of '{}'", id, status.round_of());
    for (const std::string& each : {id, migration_of(id)}) {
      ASSIGN_OR_RETURN(const std::optional<api::Migration> known, ends_of(each));
      if (known &&
          (known->source() != status.source() || known->destination() != status.destination()))
        return denied("migration {} is between other hosts", each);
    }
    return ok();
  }

  Status check_opening(const calls::Opening& opening) const {
    const records::Migration& move = opening.record();
    const api::Migration& status = move.status();
    RETURN_IF_ERROR(check_end(status, End::kSource));
    const std::string key = keys::migration_record(status.id());
    RETURN_IF_ERROR(has_nothing_to_move(move) ? validate(status, key) : validate(move, key));
    RETURN_IF_ERROR(check_id(status));
    RETURN_IF_ERROR(check_members(move, status));
    if (is_round(status.id())) RETURN_IF_ERROR(record_of(status.round_of()).status());
    if (opening.provisos().size() > kMostProvisos)
      return invalid("a migration can have at most {} provisos", kMostProvisos);
    const auto is_another = [&](const auto& open) {
      return open.second.value == keys::kSource && open.first != keys::open(caller_, status.id());
    };
    const size_t others =
        std::ranges::count_if(records_.within(KeyRange::under(keys::open(caller_))), is_another);
    if (others < kMostOpenMigrations) return ok();
    return error(Code::kFailedPrecondition,
                 "host {} has {} migrations open, which is the most; see `caravan migration list`",
                 caller_, others);
  }

  Result<records::Migration> check_step(const calls::Step& step, End end) const {
    if (step.attempt() > UINT16_MAX) return invalid("{} is no attempt", step.attempt());
    ASSIGN_OR_RETURN(records::Migration move, record_of(step.id()));
    RETURN_IF_ERROR(check_end(move.status(), end));
    RETURN_IF_ERROR(check_members(move, {&step.vms(), &step.refused()}));
    return move;
  }

  // Until it has recorded its leave, a source may take its guests home without asking etcd. A round
  // is recorded as its leave is given. Once a proposal cannot win, it only learns what has. But a
  // destination that has had a leave which etcd has lost is not told of an abort: a source that has
  // lost its guests writes one then, and the destination would end their only copies.
  Status check_commit(const calls::Step& step) const {
    const std::string& id = step.id();
    ASSIGN_OR_RETURN(const records::Migration move, check_step(step, End::kEither));
    const bool decided = caller_ == move.status().source()
                             ? records_.has(keys::outcome(id))
                             : records_.has(keys::outcome(id), keys::kCommit);
    if (is_round(id) || records_.has(keys::leave(id)) || decided ||
        records_.has(keys::retracted(id, step.attempt())))
      return ok();
    return error(Code::kDataLoss, "etcd has no record that migration {} has leave to commit", id);
  }

  // A destination may refuse a VM over the link alone, so only its word can show that it has not.
  Status check_return(const calls::Step& step) const {
    ASSIGN_OR_RETURN(const records::Migration move, check_step(step, End::kSource));
    if (!records_.has(keys::arrivals(step.id()))) return forgotten(caller_, step.id());
    const std::string& destination = move.status().destination();
    const std::string key = keys::word(step.id(), destination);
    if (!records_.has(key)) return ok();
    ASSIGN_OR_RETURN(const auto word, decode<records::Word>(records_, key));
    const auto running = std::ranges::find_first_of(step.vms(), word.alive());
    if (running == step.vms().end()) return ok();
    return denied("host {} has said that it runs VM {}", destination, *running);
  }

  Status check_ending(const api::Migration& status, End end) const {
    const bool opened = records_.has(keys::migration_record(status.id()));
    RETURN_IF_ERROR(check_end(status, opened ? end : End::kSource));
    RETURN_IF_ERROR(validate(status, keys::final_status(status.id())));
    RETURN_IF_ERROR(check_id(status));
    if (!opened) return ok();
    ASSIGN_OR_RETURN(const records::Migration move, record_of(status.id()));
    return check_members(move, status);
  }

  // A record has its VMs' uids, which only the hosts that are offered those VMs may learn.
  Status check_reader(const std::string& id) const {
    ASSIGN_OR_RETURN(const std::optional<api::Migration> known, ends_of(id));
    return known && check_end(*known, End::kEither).ok() ? ok() : unknown_migration(id);
  }

  const std::string& caller_;
  const Snapshot& records_;
};

}  // namespace

Status authorize(const std::string& caller, const Request& request, const Snapshot& records) {
  RETURN_IF_ERROR(check_name("host", caller));
  return Rules(caller, records).judge(request);
}

}  // namespace caravan
