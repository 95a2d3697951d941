#include "control/client/agent_client.h"

#include <algorithm>
#include <utility>

#include "base/ids.h"
#include "control/client/agent_messages.h"
#include "plan/drain_plan.h"
#include "proto/drain.grpc.pb.h"
#include "registry/records/deletion.h"
#include "registry/store/doubt.h"

namespace caravan {
namespace {

api::Names to_request(const AgentClient::Names& names) {
  api::Names request;
  request.mutable_names()->Assign(names.begin(), names.end());
  return request;
}

api::VmOrder to_order(const AgentClient::Names& names, uint64_t id) {
  api::VmOrder order;
  order.mutable_names()->Assign(names.begin(), names.end());
  order.set_id(id);
  return order;
}

api::VmOrder to_order(const AgentClient::Uids& vms) {
  api::VmOrder order;
  for (const auto& [name, uid] : vms) {
    order.add_names(name);
    if (uid != 0) (*order.mutable_uids())[name] = uid;
  }
  return order;
}

Result<AgentClient::Vms> to_vms(const Result<api::VmList>& list) {
  if (!list.ok()) return list.status();
  return AgentClient::Vms(list->vms().begin(), list->vms().end());
}

// Whoever reads a census takes a share's pool as an index.
Result<api::Census> checked(Result<api::Census> census, const std::string& host) {
  RETURN_IF_ERROR(census.status());
  for (const api::Census::Guest& guest : census->guests()) {
    for (const api::Census::Share& share : guest.shares()) {
      if (std::cmp_less(share.pool(), census->pools_size())) continue;
      return error(Code::kInternal,
                   "host {} says that VM {} shares pool {}, which it does not list", host,
                   guest.name(), share.pool());
    }
  }
  return census;
}

Duration allowance_to_check(const auto& templates) {
  uint64_t bytes = 0;
  for (const api::Template& each : templates) bytes += each.pages() * kPageBytes;
  return allowance_for(2 * bytes);  // A wrong file is written again.
}

}  // namespace

template <typename Request, typename Reply>
Result<Reply> AgentClient::order(Method<Request, Reply> method, const Request& request,
                                 Duration limit) const {
  return work(method, request, limit, Effect::kChange);
}

template <typename Request, typename Reply>
Result<Reply> AgentClient::ask(Method<Request, Reply> method, const Request& request) const {
  Reply reply;
  RETURN_IF_ERROR(ask([&](auto& context) { return (*stub_.*method)(&context, request, &reply); }));
  return sanitized(std::move(reply));
}

template <typename Request, typename Reply>
Result<Reply> AgentClient::work(Method<Request, Reply> method, const Request& request,
                                Duration limit, Effect effect) const {
  Reply reply;
  RETURN_IF_ERROR(work([&](auto& context) { return (*stub_.*method)(&context, request, &reply); },
                       limit, effect));
  return sanitized(std::move(reply));
}

Result<api::Host> AgentClient::get_host() const { return ask(&Stub::GetHost, {}); }

Result<AgentClient::Vms> AgentClient::list_vms(const Names& names) const {
  return to_vms(ask(&Stub::ListVms, to_request(names)));
}

Result<api::VmList> AgentClient::find_copy(const std::string& vm) const {
  return ask(&Stub::ListVms, to_request(Names{vm}));
}

Result<api::Host> AgentClient::await_host() const { return work(&Stub::GetHost, {}); }

Result<api::Census> AgentClient::get_census() const {
  return checked(work(&Stub::GetCensus, {}, allowance_for(kWalkBytes)), host_);
}

Result<api::HostCheck> AgentClient::check_host() const {
  return work(&Stub::CheckHost, {}, allowance_for(kWalkBytes));
}

Result<api::Emptiness> AgentClient::check_empty(bool keeps_disk) const {
  api::EmptinessCheck request;
  request.set_keeps_disk(keeps_disk);
  ASSIGN_OR_RETURN(const api::Host host, get_host());
  ASSIGN_OR_RETURN(api::Emptiness answer,
                   work(&Stub::CheckEmpty, request, allowance_to_check(host.templates())));
  if (answer.host() == host_) return answer;
  return error(Code::kUnavailable, "host {} answers at the address of {}", answer.host(), host_);
}

Status AgentClient::expect_restart(bool expected) const {
  api::RestartExpectation request;
  request.set_expected(expected);
  return ask(&Stub::ExpectRestart, request).status();
}

Status AgentClient::undo_fetch(const api::FetchTemplateRequest& request) const {
  return order(&Stub::UndoFetch, request).status();
}

Result<std::vector<api::Template>> AgentClient::check_templates(const Names& names) const {
  // An agent that is starting keeps work waiting, for as long as it takes to load its templates.
  ASSIGN_OR_RETURN(const api::Host host, get_host());
  std::vector<api::Template> believed(host.templates().begin(), host.templates().end());
  std::erase_if(believed, [&](const api::Template& each) {
    return !names.empty() && std::ranges::count(names, each.name()) == 0;
  });
  if (believed.empty()) return believed;
  ASSIGN_OR_RETURN(const api::TemplateList checked,
                   work(&Stub::CheckTemplates, to_request(names), allowance_to_check(believed)));
  return std::vector(checked.templates().begin(), checked.templates().end());
}

Status AgentClient::delete_template(const std::string& name, bool force, const std::string& digest,
                                    bool only_if_unused) const {
  api::DeleteTemplateRequest request;
  request.set_only_if_unused(only_if_unused);
  request.set_digest(digest);
  request.set_name(name);
  request.set_force(force);
  return order(&Stub::DeleteTemplate, request).status();
}

Result<AgentClient::Vms> AgentClient::resume_made(const Uids& vms) const {
  return to_vms(order(&Stub::ResumeVms, to_order(vms)));
}

Result<AgentClient::Vms> AgentClient::pause_vms(const Names& names) const {
  return set_paused(names, true, 0);
}

Result<AgentClient::Vms> AgentClient::resume_vms(const Names& names) const {
  return set_paused(names, false, 0);
}

Result<AgentClient::Vms> AgentClient::set_paused(const Names& names, bool paused, uint64_t id,
                                                 const Uids& meant) const {
  api::VmOrder request = to_order(names, id);
  for (const auto& [name, uid] : meant) {
    if (uid != 0) (*request.mutable_uids())[name] = uid;
  }
  return to_vms(paused ? order(&Stub::PauseVms, request) : order(&Stub::ResumeVms, request));
}

Result<AgentClient::Vms> AgentClient::resume_saves(const Names& names, bool force) const {
  api::SaveResumption request;
  request.mutable_names()->Assign(names.begin(), names.end());
  request.set_force(force);
  ASSIGN_OR_RETURN(const api::Host host, get_host());
  return to_vms(order(&Stub::ResumeSaves, request, allowance_for(host.memory_cap_bytes())));
}

Status AgentClient::undo_order(const Names& names, uint64_t id) const {
  return order(&Stub::UndoOrder, to_order(names, id)).status();
}

Status AgentClient::check_deletion(const Names& names) const {
  return work(&Stub::CheckDeletion, to_request(names)).status();
}

Status AgentClient::delete_vms(const Uids& vms, bool if_present) const {
  api::VmOrder request = to_order(vms);
  request.set_if_present(if_present);
  return with_doubt_about_deletion(
      work(&Stub::DeleteVms, request, allowance_for(kWalkBytes)).status());
}

Status AgentClient::revive_vm(const api::ReviveVmRequest& request) const {
  return order(&Stub::ReviveVm, request, allowance_for(kWalkBytes)).status();
}

Status AgentClient::take_revocations(const std::string& pem) const {
  api::Chunk list;
  list.set_data(pem);
  return ask(&Stub::TakeRevocations, list).status();
}

// Its end is asked as a question, so that it is brief.
Status AgentClient::note_hook(const std::string& roll, bool running) const {
  api::HookClaim claim;
  claim.set_roll(roll);
  claim.set_running(running);
  if (running) return work(&Stub::ClaimHook, claim).status();
  return ask(&Stub::ClaimHook, claim).status();
}

Status AgentClient::discard_vm(const std::string& name) const {
  return order(&Stub::DiscardVm, to_request(name)).status();
}

Result<api::Workload> AgentClient::get_workload(const std::string& name) const {
  return ask(&Stub::GetWorkload, to_request(name));
}

Status AgentClient::switch_power(const api::PowerOrder& request) const {
  return order(&Stub::SwitchPower, request, allowance_for(kMakingBytes)).status();
}

Result<api::Census> AgentClient::survey(const Names& staying) const {
  return checked(work(&Stub::Survey, to_request(staying), allowance_for(kWalkBytes)), host_);
}

Result<api::Migration> AgentClient::start_migration(
    const api::StartMigrationRequest& request) const {
  api::Migration started;
  RETURN_IF_ERROR(
      start([&](auto& context) { return stub_->StartMigration(&context, request, &started); },
            request.id(), request.options().dry_run(), allowance_for()));
  return sanitized(std::move(started));
}

Result<api::Drain> AgentClient::start_drain(const api::DrainOrder& order) const {
  api::Drain started;
  const auto call = [&](grpc::ClientContext& context) {
    return api::Drains::NewStub(channel_)->StartDrain(&context, order, &started);
  };
  RETURN_IF_ERROR(start(call, order.id(), order.options().dry_run(),
                        is_one_migration(order) ? allowance_for() : allowance_for(kWalkBytes)));
  return sanitized(std::move(started));
}

Result<api::Drain> AgentClient::get_drain(const std::string& id) const {
  api::Drain drain;
  RETURN_IF_ERROR(ask([&](auto& context) {
    return api::Drains::NewStub(channel_)->GetDrain(&context, to_request(id), &drain);
  }));
  return sanitized(std::move(drain));
}

Result<api::Migration> AgentClient::cancel_migration(const std::string& id) const {
  return work(&Stub::CancelMigration, to_request(id));
}

Result<api::Migration> AgentClient::pause_migration(const std::string& id) const {
  return order(&Stub::PauseMigration, to_request(id));
}

Result<api::Migration> AgentClient::resume_migration(const std::string& id) const {
  return order(&Stub::ResumeMigration, to_request(id));
}

Result<api::Migration> AgentClient::set_migration(const api::SetMigrationRequest& request) const {
  return order(&Stub::SetMigration, request);
}

}  // namespace caravan
