#include "registry/calls/grounds.h"

#include "base/outcome.h"
#include "registry/records/keys.h"

namespace caravan {

using calls::Request;

const calls::Step* step_in(const Request& request) {
  const auto* const field = Request::descriptor()->FindFieldByNumber(request.call_case());
  if (field == nullptr || field->message_type() != calls::Step::descriptor()) return nullptr;
  return static_cast<const calls::Step*>(&Request::GetReflection()->GetMessage(request, field));
}

std::string migration_named(const Request& request) {
  if (const calls::Step* const step = step_in(request)) return step->id();
  if (request.has_open_migration()) return request.open_migration().record().status().id();
  if (request.has_record_ending()) return request.record_ending().status().id();
  if (request.has_close_migration()) return request.close_migration().status().id();
  return request.find_migration();
}

Grounds grounds_of(const std::string& caller, const Request& request) {
  const auto only = KeyRange::only;
  const std::string id = migration_named(request);
  const KeyRange record = only(keys::migration_record(id));
  const std::vector<KeyRange> ends = {record, only(keys::final_status(id)),
                                      only(keys::migration_record(migration_of(id))),
                                      only(keys::final_status(migration_of(id)))};
  const KeyRange removals = only(keys::removals(caller));
  switch (request.call_case()) {
    case Request::kRegisterHost:
      return {.fences = {only(keys::incarnation(caller))}};
    case Request::kPublishRoster:
      return {.fences = {only(keys::roster(caller))}};
    case Request::kCordon:
      return {.fences = {only(keys::cordoned(caller))}};
    case Request::kReadPorts:
      return {.records = {only(keys::host_record(caller))}};
    case Request::kHoldPorts:
      return {.records = {only(keys::host_record(caller))},
              .fences = {only(keys::ports(request.hold_ports().ip()))}};

    case Request::kHoldTemplate:
      return {.fences = {removals,
                         only(keys::template_on(caller, request.hold_template().record().name()))}};
    case Request::kReportTemplate:
      return {
          .fences = {removals, only(keys::template_on(caller, request.report_template().name()))}};
    case Request::kDropTemplateUnlessLast:
      return {.fences = {only(
                  keys::template_on(caller, request.drop_template_unless_last().record().name()))}};

    case Request::kAddVms:
      return {.fences = {removals}};
    case Request::kReviveVm:
      return {.records = {only(keys::permit(caller, request.revive_vm().vm().name()))},
              .fences = {removals}};

    case Request::kOpenMigration:
      return {
          .records = ends, .advice = {KeyRange::under(keys::open(caller))}, .fences = {removals}};
    case Request::kCommit:
      return {.records = {record, only(keys::leave(id)), only(keys::outcome(id)),
                          only(keys::retracted(id, request.commit().attempt()))}};
    case Request::kTakeBack:
      return {.records = {record, only(keys::arrivals(id)), KeyRange::under(keys::word(id))}};
    case Request::kRecordKept:
      return {.records = {record}, .fences = {only(keys::kept(id))}};
    case Request::kRecordEnding:
      return {.records = ends, .fences = {only(keys::ending(id))}};
    case Request::kCloseMigration:
    case Request::kFindMigration:
      return {.records = ends};
    case Request::kExpireMigrations:
      return {.fences = {KeyRange::under(keys::claim(caller))}};
    default:
      return step_in(request) != nullptr ? Grounds{.records = {record}} : Grounds{};
  }
}

}  // namespace caravan
