#include "registry/calls/host_registry.h"

#include <algorithm>

#include "registry/calls/call_codec.h"
#include "registry/records/access.h"

namespace caravan {
namespace {

using calls::Answer;
using calls::Request;

Status status_of(const Answer& answer) {
  return {static_cast<Code>(answer.code()), answer.error()};
}

void set_vms(calls::Vms* message, std::span<const records::Vm> vms) {
  message->mutable_vms()->Add(vms.begin(), vms.end());
}

calls::Step* set_step(calls::Step* step, const std::string& id,
                      std::span<const std::string> vms = {},
                      std::span<const std::string> refused = {}) {
  step->set_id(id);
  step->mutable_vms()->Add(vms.begin(), vms.end());
  step->mutable_refused()->Add(refused.begin(), refused.end());
  return step;
}

Result<std::vector<records::Vm>> vms_in(const Result<Answer>& answer) {
  RETURN_IF_ERROR(answer.status());
  return vector_of(answer->vms());
}

Result<std::vector<std::string>> names_in(const Result<Answer>& answer) {
  RETURN_IF_ERROR(answer.status());
  return vector_of(answer->names());
}

Result<bool> yes_in(const Result<Answer>& answer) {
  RETURN_IF_ERROR(answer.status());
  return answer->yes();
}

Result<MigrationEntry> migration_in(const Result<Answer>& answer) {
  RETURN_IF_ERROR(answer.status());
  return from_message(answer->migration());
}

Result<std::vector<HostEntry>> hosts_in(const Result<Answer>& answer) {
  RETURN_IF_ERROR(answer.status());
  std::vector<HostEntry> hosts;
  for (const calls::Host& host : answer->hosts())
    hosts.push_back({host.record(), host.alive(), host.cordoned(), host.cordoned_by(),
                     host.cordon_reason(), host.held(), host.figures()});
  return hosts;
}

Status incomplete() { return error(Code::kUnavailable, "the registry's answer is incomplete"); }

}  // namespace

Result<Answer> HostRegistry::call(const std::function<void(Request&)>& fill) {
  Request request;
  fill(request);
  Answer answer;
  RETURN_IF_ERROR(until_applied([&]() -> Result<bool> {
    ASSIGN_OR_RETURN(answer, call_once(request));
    return !answer.overtaken();
  }));
  return answer;
}

Result<Answer> HostRegistry::call_once(Request request, std::optional<int64_t> seen) {
  request.set_host(host_);
  request.set_incarnation(incarnation_);
  ASSIGN_OR_RETURN(Answer answer, membership_.send(std::move(request), seen));
  RETURN_IF_ERROR(status_of(answer));
  return answer;
}

Result<Incarnation> HostRegistry::register_host(const records::Host& record) {
  ASSIGN_OR_RETURN(const Answer answer,
                   call([&](Request& r) { *r.mutable_register_host() = record; }));
  incarnation_ = answer.number();
  const MutexLock lock(mutex_);
  address_ = record.api_address();
  return Incarnation{host_, answer.number()};
}

Result<calls::Synced> HostRegistry::sync(const calls::Sync& request) {
  MutexLock lock(mutex_);
  const std::string address = address_;
  lock.unlock();
  ASSIGN_OR_RETURN(Answer answer, call([&](Request& r) {
                     *r.mutable_sync() = request;
                     r.mutable_sync()->set_address(address);
                   }));
  return std::move(*answer.mutable_synced());
}

Status HostRegistry::sign_off() { return call(&Request::mutable_sign_off).status(); }

Status HostRegistry::publish_roster(const records::Roster& roster) {
  return call([&](Request& r) { *r.mutable_publish_roster() = roster; }).status();
}

Result<HostEntry> HostRegistry::host(const std::string& name) {
  ASSIGN_OR_RETURN(const auto found, hosts_in(call([&](Request& r) { r.set_find_host(name); })));
  if (found.empty()) return incomplete();
  return found.front();
}

Result<std::vector<HostEntry>> HostRegistry::site() {
  return hosts_in(call(&Request::mutable_find_site));
}

Result<bool> HostRegistry::is_alive(const std::string& host) {
  return yes_in(call([&](Request& r) { r.set_is_alive(host); }));
}

Status HostRegistry::cordon(const std::string& by) {
  return call([&](Request& r) { r.set_cordon(by); }).status();
}

Status HostRegistry::record_events(std::span<const api::Event> events) {
  const auto fill = [&](Request& r) {
    r.mutable_record_events()->mutable_events()->Add(events.begin(), events.end());
  };
  return call(fill).status();
}

Status HostRegistry::expire_events() { return call(&Request::mutable_expire_events).status(); }

Status HostRegistry::hold_template(const records::Template& record) {
  return call([&](Request& r) { *r.mutable_hold_template()->mutable_record() = record; }).status();
}

Result<TemplateVerdict> HostRegistry::report_template(const records::Holding& holding) {
  ASSIGN_OR_RETURN(const Answer answer,
                   call([&](Request& r) { *r.mutable_report_template() = holding; }));
  TemplateVerdict verdict{holding, answer.yes()};
  *verdict.holding.mutable_copies() = answer.templates();
  return verdict;
}

Status HostRegistry::drop_template_unless_last(const records::Template& record,
                                               const Vouches& vouches) {
  const auto drop = [&](const std::string& witness) {
    const auto fill = [&](Request& r) {
      *r.mutable_drop_template_unless_last()->mutable_record() = record;
      r.mutable_drop_template_unless_last()->set_witness(witness);
    };
    return call(fill).status();
  };
  ASSIGN_OR_RETURN(const std::vector<HostEntry> holders, holders_of(record.name()));
  for (const HostEntry& holder : holders) {
    const std::string& other = holder.record.name();
    if (other == host_ || !vouches(other, record)) continue;
    if (Status dropped = drop(other); !absl::IsFailedPrecondition(dropped)) return dropped;
  }
  return drop("");  // The registry words the refusal.
}

Result<records::Template> HostRegistry::find_template(const std::string& name, TemplateUse use) {
  const auto fill = [&](Request& r) {
    use == TemplateUse::kNewVm ? r.set_find_template_for_vm(name) : r.set_find_template(name);
  };
  ASSIGN_OR_RETURN(const Answer answer, call(fill));
  if (answer.templates().empty()) return incomplete();
  return answer.templates(0);
}

Result<std::vector<HostEntry>> HostRegistry::holders_of(const std::string& name) {
  return hosts_in(call([&](Request& r) { r.set_holders_of(name); }));
}

Result<std::vector<std::string>> HostRegistry::own_templates() {
  return names_in(call(&Request::mutable_own_templates));
}

Status HostRegistry::add_vms(Vms vms) {
  return call([&](Request& r) { set_vms(r.mutable_add_vms(), vms); }).status();
}

Status HostRegistry::check_names_free(Vms vms) {
  return call([&](Request& r) { set_vms(r.mutable_check_names_free(), vms); }).status();
}

Status HostRegistry::remove_vms(Vms vms) {
  return call([&](Request& r) { set_vms(r.mutable_remove_vms(), vms); }).status();
}

Status HostRegistry::tombstone_vms(Vms vms) {
  return call([&](Request& r) { set_vms(r.mutable_tombstone_vms(), vms); }).status();
}

Result<bool> HostRegistry::tombstone_unless_moved(Vms vms) {
  return yes_in(call([&](Request& r) { set_vms(r.mutable_tombstone_unless_moved(), vms); }));
}

Result<HostRegistry::Bound> HostRegistry::bound_vms() {
  ASSIGN_OR_RETURN(const auto names, names_in(call(&Request::mutable_find_bound)));
  if (names.empty()) return incomplete();
  return Bound{names.front(), {names.begin() + 1, names.end()}};
}

Result<std::vector<records::Vm>> HostRegistry::own_vms() {
  return vms_in(call(&Request::mutable_own_vms));
}

Result<std::vector<records::Vm>> HostRegistry::locate(Vms vms) {
  if (vms.empty()) return std::vector<records::Vm>();
  return vms_in(call([&](Request& r) { set_vms(r.mutable_locate(), vms); }));
}

Result<HostRegistry::Located> HostRegistry::locate_after_loss(Vms vms) {
  ASSIGN_OR_RETURN(const Answer answer,
                   call([&](Request& r) { set_vms(r.mutable_locate(), vms); }));
  return Located{vector_of(answer.vms()), answer.yes(), vector_of(answer.names())};
}

Result<std::vector<std::string>> HostRegistry::prevailing(Vms peers_copies) {
  if (peers_copies.empty()) return std::vector<std::string>();
  return names_in(call([&](Request& r) { set_vms(r.mutable_prevailing(), peers_copies); }));
}

Result<std::vector<records::Vm>> HostRegistry::tombstones() {
  return vms_in(call(&Request::mutable_tombstones));
}

Result<std::vector<records::Vm>> HostRegistry::spend_saves(Vms vms) {
  return vms_in(call([&](Request& r) { set_vms(r.mutable_spend_saves(), vms); }));
}

Status HostRegistry::revive_vm(const records::Vm& vm, Epoch seen, const std::string& round) {
  const auto fill = [&](Request& r) {
    *r.mutable_revive_vm()->mutable_vm() = vm;
    r.mutable_revive_vm()->set_recorded_epoch(raw(seen));
    r.mutable_revive_vm()->set_round(round);
  };
  return call(fill).status();
}

Status HostRegistry::open_migration(const records::Migration& record, const Provisos& provisos) {
  const auto fill = [&](Request& r) {
    *r.mutable_open_migration()->mutable_record() = record;
    r.mutable_open_migration()->mutable_provisos()->insert(provisos.begin(), provisos.end());
  };
  return call(fill).status();
}

Status HostRegistry::probe(const std::string& id) {
  return call([&](Request& r) { set_step(r.mutable_probe(), id); }).status();
}

Status HostRegistry::record_leave(const std::string& id, uint32_t attempt) {
  return call([&](Request& r) { set_step(r.mutable_record_leave(), id)->set_attempt(attempt); })
      .status();
}

// Each proposal is a call of its own, here and below. If the registry went on to the second by
// itself, a commit that arrived after its sender's death could turn into an abort.
Result<Outcome> HostRegistry::settle_doubt(const std::string& id, Outcome proposal,
                                           uint32_t attempt) {
  if (proposal == Outcome::kCommit) {
    ASSIGN_OR_RETURN(const Answer answer, call([&](Request& r) {
                       set_step(r.mutable_commit(), id)->set_attempt(attempt);
                     }));
    if (const auto outcome = from_message(answer.outcome())) return *outcome;
  }
  ASSIGN_OR_RETURN(const Answer answer, call([&](Request& r) { set_step(r.mutable_abort(), id); }));
  if (const auto outcome = from_message(answer.outcome())) return *outcome;
  return incomplete();
}

Result<std::optional<Outcome>> HostRegistry::settle_attempt(const std::string& id, Outcome proposal,
                                                            uint32_t attempt) {
  ASSIGN_OR_RETURN(
      const Answer answer, call([&](Request& r) {
        set_step(proposal == Outcome::kCommit ? r.mutable_commit() : r.mutable_retract(), id)
            ->set_attempt(attempt);
      }));
  const std::optional<Outcome> outcome = from_message(answer.outcome());
  if (outcome || answer.yes()) return outcome;
  ASSIGN_OR_RETURN(const Outcome settled, settle_doubt(id, Outcome::kAbort));
  return settled;
}

Result<Outcome> HostRegistry::concede(const std::string& id, uint32_t attempt) {
  ASSIGN_OR_RETURN(const Answer answer, call([&](Request& r) {
                     set_step(r.mutable_commit(), id)->set_attempt(attempt);
                   }));
  if (const auto outcome = from_message(answer.outcome())) return *outcome;
  if (answer.yes()) return settle_doubt(id, Outcome::kAbort);
  return error(Code::kAborted, "this agent is no longer the source of migration {}", id);
}

Result<Decision> HostRegistry::list_arrivals(const std::string& id, Names arrivals) {
  const auto list = [&](bool after_withdrawal) -> Result<Decision> {
    return migration_in(call([&](Request& r) {
      set_step(r.mutable_list_arrivals(), id, arrivals)->set_after_withdrawal(after_withdrawal);
    }));
  };
  Result<Decision> first = list(false);
  return !first.ok() || first->arrivals || !first->withdrawn ? first : list(true);
}

Result<Decision> HostRegistry::withdraw_arrivals(const std::string& id, Names arrivals) {
  return migration_in(
      call([&](Request& r) { set_step(r.mutable_withdraw_arrivals(), id, arrivals); }));
}

Result<Decision> HostRegistry::seal_arrivals(const std::string& id) {
  return migration_in(call([&](Request& r) { set_step(r.mutable_seal_arrivals(), id); }));
}

Result<Decision> HostRegistry::decision(const std::string& id) {
  return migration_in(call([&](Request& r) { set_step(r.mutable_decision(), id); }));
}

Result<std::vector<records::Vm>> HostRegistry::take_back(const std::string& id, Names names,
                                                         Names reclaimed) {
  return vms_in(call([&](Request& r) { set_step(r.mutable_take_back(), id, names, reclaimed); }));
}

Status HostRegistry::give_word(const std::string& id, Names alive, Names refused) {
  return call([&](Request& r) { set_step(r.mutable_give_word(), id, alive, refused); }).status();
}

Status HostRegistry::record_kept(const std::string& id, Names vms) {
  return call([&](Request& r) { set_step(r.mutable_record_kept(), id, vms); }).status();
}

Status HostRegistry::record_ending(const api::Migration& status) {
  return call([&](Request& r) { *r.mutable_record_ending()->mutable_status() = status; }).status();
}

Status HostRegistry::close_migration(const api::Migration& status, bool overwrite) {
  const auto fill = [&](Request& r) {
    *r.mutable_close_migration()->mutable_status() = status;
    r.mutable_close_migration()->mutable_status()->clear_guests();  // They are not kept.
    r.mutable_close_migration()->set_overwrite(overwrite);
  };
  return call(fill).status();
}

Result<MigrationEntry> HostRegistry::migration(const std::string& id) {
  return migration_in(call([&](Request& r) { r.set_find_migration(id); }));
}

Result<std::vector<std::string>> HostRegistry::open_ids() {
  return names_in(call(&Request::mutable_open_ids));
}

Status HostRegistry::expire_migrations(int64_t ended_before_unix_ms, Names attended) {
  const auto fill = [&](Request& r) {
    r.mutable_expire_migrations()->set_ended_before_unix_ms(ended_before_unix_ms);
    r.mutable_expire_migrations()->mutable_attended()->Add(attended.begin(), attended.end());
  };
  return call(fill).status();
}

}  // namespace caravan
