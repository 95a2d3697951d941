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
#include "control/client/deadline.h"
#include "hypervisor/disk/sparse_file.h"
#include "proto/agent.grpc.pb.h"
#include "registry/store/receipts.h"
#include "security/credentials.h"

namespace caravan {
namespace api {
class Drain;
class DrainOrder;
}  // namespace api

// One host's API (proto/agent.proto), with no way to hang. A question gets kAnswerTimeout, and the
// time for its round trips. Work gets what deadline.h allows, provided that the agent answers the
// channel's pings meanwhile. An agent that is dead, frozen, cut off or too slow gives UNAVAILABLE.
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
  // Takes a console's reply, and gives the next keys, which may be none, or nothing to hang up.
  using Typist = std::function<Result<std::optional<std::string>>(const api::ConsoleReply&)>;

  AgentClient(std::string host, std::string address, std::shared_ptr<grpc::Channel> channel,
              std::string version = "", Security security = nullptr, OrdersSent sent = nullptr);

  const std::string& host() const { return host_; }
  // The same agent, for a caller who can allow no work more than `limit`.
  AgentClient within(Duration limit) const;
  // The same agent, whose calls are cancelled at `stop`.
  AgentClient until(std::stop_token stop) const;
  // The same agent, which is to answer what it can although it has not reached the registry.
  AgentClient directly() const;

  // Questions.
  Result<api::Host> get_host() const;
  Result<Vms> list_vms(const Names& names = {}) const;
  Result<api::VmList> find_copy(const std::string& vm) const;
  Result<api::Drain> get_drain(const std::string& id) const;
  Status take_revocations(const std::string& pem) const;
  // Reports a migration's status for kAnswerTimeout, or until it is final or `on_status` is false.
  // OK if there was any.
  Status sample_migration(const std::string& id,
                          const std::function<bool(const api::Migration&)>& on_status) const;

  // Work.
  Result<api::Host> await_host() const;  // `get_host`, for an agent that is known to be busy.
  Result<api::Census> get_census() const;
  Result<api::HostCheck> check_host() const;
  Result<api::Emptiness> check_empty(bool keeps_disk = false) const;
  Status expect_restart(bool expected) const;
  // `pages` is left out for a generated template.
  Result<api::Template> create_template(const api::TemplatePiece::Header& header,
                                        const PageSource& pages = {}, uint64_t id = 0,
                                        const disk::ChunkSource& disk = {}) const;
  Result<api::Template> fetch_template(const api::FetchTemplateRequest& request, uint64_t pages,
                                       const std::stop_token& stop = {}) const;
  Status undo_fetch(const api::FetchTemplateRequest& request) const;
  // Has the host read its files of these, or of all.
  Result<std::vector<api::Template>> check_templates(const Names& names = {}) const;
  // The fleet's last copy needs `force`.
  Status delete_template(const std::string& name, bool force, const std::string& digest = "",
                         bool only_if_unused = false) const;
  Result<Vms> create_vms(const api::CreateVmsRequest& request) const;
  Result<Made> create_with_uids(const api::CreateVmsRequest& request) const;
  Result<Vms> resume_made(const Uids& vms) const;
  Result<Vms> pause_vms(const Names& names) const;
  Result<Vms> resume_vms(const Names& names) const;
  // Either of those, as an order that can be undone by its `id`.
  Result<Vms> set_paused(const Names& names, bool paused, uint64_t id,
                         const Uids& meant = {}) const;
  // Gives the named, and all that have resumed with them.
  Result<Vms> resume_saves(const Names& names, bool force) const;
  Status undo_order(const Names& names, uint64_t id) const;
  Status check_deletion(const Names& names) const;
  Status delete_vms(const Uids& vms, bool if_present = false) const;
  Status revive_vm(const api::ReviveVmRequest& request) const;
  // Gives the claim that stands.
  Status note_hook(const std::string& roll, bool running) const;
  Status discard_vm(const std::string& name) const;
  Result<api::Workload> get_workload(const std::string& name) const;
  Status switch_power(const api::PowerOrder& request) const;
  Status export_disk(const std::string& name,
                     const std::function<Status(const api::DiskChunk&)>& take) const;
  Status dump_vm(const std::string& name, const Sink& sink) const;
  Status get_page_map(const std::string& name, const Sink& sink) const;
  Status open_console(api::ConsoleRequest request, const Typist& typist) const;
  Result<api::Census> survey(const Names& staying) const;
  // If the call is lost on the way, the error `is_unsettled`.
  Result<api::Migration> start_migration(const api::StartMigrationRequest& request) const;
  Result<api::Drain> start_drain(const api::DrainOrder& order) const;  // Likewise.
  Result<api::Migration> cancel_migration(const std::string& id) const;
  Result<api::Migration> pause_migration(const std::string& id) const;
  Result<api::Migration> resume_migration(const std::string& id) const;
  Result<api::Migration> set_migration(const api::SetMigrationRequest& request) const;

 private:
  using Stub = api::Agent::Stub;
  using Call = std::function<grpc::Status(grpc::ClientContext&)>;
  template <typename Request, typename Reply>
  using Method = grpc::Status (Stub::*)(grpc::ClientContext*, const Request&, Reply*);
  template <typename Chunk>
  using Download = std::unique_ptr<grpc::ClientReader<Chunk>> (Stub::*)(grpc::ClientContext*,
                                                                        const api::Name&);

  using StreamCall = std::function<grpc::Status(grpc::ClientContext&, Watchdog&)>;
  enum class Effect { kNone, kChange };  // If a change is lost on the way, the error says so.

  grpc::Status send(const Call& call, Duration limit) const;
  Duration time_for_an_answer() const;
  Status ask(const Call& call) const;
  Status start(const Call& call, const std::string& id, bool dry_run, Duration limit) const;
  Status work(const Call& call, Duration limit, Effect effect = Effect::kNone) const;
  // `limit` is for each wait that `call` has the watchdog time.
  Status stream(const StreamCall& call, Duration limit, Effect effect = Effect::kNone,
                const Watchdog::Pulse& pulse = {}) const;
  // A stream that may take hours, and so ends as soon as the file of its template hangs.
  Status make(const StreamCall& call, const std::string& template_name, Duration limit,
              Effect effect) const;
  Status feel_pulse(const std::string& template_name, const std::stop_token& stop) const;
  // Nothing has been sent if this fails. A call that fails does not tell.
  Status connect() const;
  Status conclude(const grpc::Status& status, Duration limit, Effect effect,
                  const Status& verdict = {}) const;
  bool is_silence(const grpc::Status& status) const;
  Status explain(const grpc::Status& status) const;
  template <typename Request, typename Reply>
  Result<Reply> ask(Method<Request, Reply> method, const Request& request) const;
  template <typename Request, typename Reply>
  Result<Reply> work(Method<Request, Reply> method, const Request& request,
                     Duration limit = allowance_for(), Effect effect = Effect::kNone) const;
  template <typename Request, typename Reply>
  Result<Reply> order(Method<Request, Reply> method, const Request& request,
                      Duration limit = allowance_for()) const;
  template <typename Chunk, typename Take>
  Status download(Download<Chunk> method, const std::string& name, Duration limit,
                  const Take& take) const;

  std::string host_;
  std::string address_;
  std::string version_;  // As it has recorded that. See release.h.
  std::shared_ptr<grpc::Channel> channel_;
  std::shared_ptr<Stub> stub_;
  // It is measured only if a connection is slow to come up.
  std::shared_ptr<std::atomic<Duration>> round_trip_ = std::make_shared<std::atomic<Duration>>();
  OrdersSent sent_;
  Security security_;
  std::stop_token stop_;
  Duration most_ = Duration::max();
  bool direct_ = false;
};

}  // namespace caravan
