#pragma once

#include <grpcpp/channel.h>
#include <grpcpp/client_context.h>

#include <functional>
#include <map>
#include <memory>
#include <stop_token>
#include <string>
#include <string_view>
#include <vector>

#include "base/clock.h"
#include "base/status.h"
#include "proto/agent.grpc.pb.h"

namespace caravan {

// One host's API (proto/agent.proto), with no way to hang. A question gets kAnswerTimeout. Work
// takes as long as it needs, provided that the agent answers the channel's pings meanwhile. An
// agent that is dead, frozen or cut off gives UNAVAILABLE.
//
// Thread-safe, and cheap to copy.
class AgentClient {
 public:
  static constexpr Duration kAnswerTimeout = 1500ms;

  using Names = std::vector<std::string>;
  using Vms = std::vector<api::Vm>;
  // Particular VMs, by name. A uid of 0 is not known, and stands for whichever VM has the name.
  using Uids = std::map<std::string, uint64_t>;
  struct Made {
    Vms vms;
    Uids uids;
  };
  // Takes the next bytes of a stream. An error ends the call.
  using Sink = std::function<Status(std::string_view bytes)>;
  // Gives the next whole pages of a template, at most 1 MiB, or nothing at the end.
  using PageSource = std::function<Result<std::string>()>;

  AgentClient(std::string host, std::string address, std::shared_ptr<grpc::Channel> channel);

  const std::string& host() const { return host_; }

  // Questions.
  Result<api::Host> get_host() const;
  Result<Vms> list_vms(const Names& names = {}) const;
  Result<api::VmList> look_up(const Names& names) const;  // With where those that it lacks went.
  Result<api::VmList> find_copy(const std::string& vm) const;
  // UNIMPLEMENTED from an agent of an earlier release.
  Status take_revocations(const std::string& pem) const;
  // Reports a migration's status for kAnswerTimeout, or until it is final or `on_status` is false.
  // OK if there was any.
  Status sample_migration(const std::string& id,
                          const std::function<bool(const api::Migration&)>& on_status) const;

  // Work.
  Result<api::Census> get_census() const;
  Result<api::HostCheck> check_host() const;
  Status expect_restart(bool expected) const;  // An agent of an earlier version does nothing.
  // `pages` is left out for a generated template.
  Result<api::Template> create_template(const api::TemplatePiece::Header& header,
                                        const PageSource& pages = {}, uint64_t id = 0) const;
  Result<api::Template> fetch_template(const api::FetchTemplateRequest& request,
                                       const std::stop_token& stop = {}) const;
  Status undo_fetch(const api::FetchTemplateRequest& request) const;
  // Has the host read its files of these, or of all. An agent of an earlier release cannot, and
  // says what it believes.
  Result<std::vector<api::Template>> check_templates(const Names& names = {},
                                                     const std::stop_token& stop = {}) const;
  // The fleet's last copy needs `force`.
  Status delete_template(const std::string& name, bool force, bool only_if_unused = false) const;
  Result<Vms> create_vms(const api::CreateVmsRequest& request) const;
  Result<Made> create_with_uids(const api::CreateVmsRequest& request) const;
  Result<Vms> resume_made(const Uids& vms) const;
  Result<Vms> pause_vms(const Names& names) const;
  Result<Vms> resume_vms(const Names& names) const;
  // Either of those, as an order that can be undone by its `id`.
  Result<Vms> set_paused(const Names& names, bool paused, uint64_t id) const;
  Status undo_order(const Names& names, uint64_t id) const;
  Status check_deletion(const Names& names) const;
  Status delete_vms(const Uids& vms, bool if_present = false) const;
  Status revive_vm(const api::ReviveVmRequest& request) const;
  // Gives the claim that stands. An agent of an earlier release keeps none, and so grants any.
  Result<api::HookClaim> claim_hook(const api::HookClaim& claim) const;
  Status end_hook(api::HookClaim claim) const;  // It is asked as a question, so that it is brief.
  Status discard_vm(const std::string& name) const;
  Result<api::Workload> get_workload(const std::string& name) const;
  Status dump_vm(const std::string& name, const Sink& sink) const;
  Status get_page_map(const std::string& name, const Sink& sink) const;
  Result<api::Census> survey(const Names& staying) const;
  // If the call is lost on the way, the error `is_unsettled`.
  Result<api::Migration> start_migration(const api::StartMigrationRequest& request) const;
  Result<api::Migration> cancel_migration(const std::string& id) const;
  Result<api::Migration> pause_migration(const std::string& id) const;
  Result<api::Migration> resume_migration(const std::string& id) const;
  Result<api::Migration> set_migration(const api::SetMigrationRequest& request) const;

 private:
  using Stub = api::Agent::Stub;
  using Call = std::function<grpc::Status(grpc::ClientContext&)>;
  template <typename Request, typename Reply>
  using Method = grpc::Status (Stub::*)(grpc::ClientContext*, const Request&, Reply*);
  using Download = std::unique_ptr<grpc::ClientReader<api::Chunk>> (Stub::*)(grpc::ClientContext*,
                                                                             const api::Name&);

  Status ask(const Call& call) const;
  Status work(const Call& call) const;
  bool is_silence(const grpc::Status& status) const;
  Status explain(const grpc::Status& status) const;
  template <typename Request, typename Reply>
  Result<Reply> ask(Method<Request, Reply> method, const Request& request) const;
  template <typename Request, typename Reply>
  Result<Reply> work(Method<Request, Reply> method, const Request& request) const;
  // Work that changes something. If the call is lost on the way, the error says so.
  Status order(const Call& call) const;
  template <typename Request, typename Reply>
  Result<Reply> order(Method<Request, Reply> method, const Request& request) const;
  Status download(Download method, const std::string& name, const Sink& sink) const;

  std::string host_;
  std::string address_;
  std::shared_ptr<grpc::Channel> channel_;
  std::shared_ptr<Stub> stub_;
};

}  // namespace caravan
