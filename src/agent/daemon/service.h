#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <set>

#include "agent/daemon/native/memo_file.h"
#include "agent/daemon/notice_reader.h"
#include "agent/daemon/open_calls.h"
#include "agent/daemon/own_state.h"
#include "agent/daemon/parts.h"
#include "agent/daemon/reports/event_log.h"
#include "agent/daemon/uptime.h"
#include "agent/migrations/migrations.h"
#include "agent/templates/templates.h"
#include "agent/vms/vms.h"
#include "base/cached.h"
#include "base/mutex.h"
#include "proto/agent.grpc.pb.h"
#include "security/order_numbers.h"

namespace caravan {

// The gRPC face of an agent: it passes calls on, and records who changed what. service.cc has
// how any call is served, and the calls about the host itself.
class Service final : public api::Agent::Service {
 public:
  Service(const AgentOptions& options, EventLog& events, NoticeReader& notices, Uptime& uptime,
          MemoFile& memo, const OwnState& state)
      : security_(options.security),
        events_(events),
        notices_(notices),
        uptime_(uptime),
        memo_(memo),
        state_(state) {}

  // Those that change nothing, and show nothing of a VM's memory.
  static std::set<std::string> calls_for_viewers();
  // Those by which a host that is cut off saves and resumes its VMs.
  static std::set<std::string> calls_for_own_host();

  // The port is bound early, to learn its number. Calls wait until the agent has caught up.
  void open(Cached<api::Census>& census);
  // This comes first. A caller who has come by `--agent` need not wait for a registry that is away.
  void open_directly(Parts& parts);

 private:
  friend class DrainService;

  using Context = grpc::ServerContext;
  template <typename T>
  using Writer = grpc::ServerWriter<T>;

  grpc::Status GetHost(Context*, const api::Empty*, api::Host*) override;
  grpc::Status GetCensus(Context*, const api::Empty*, api::Census*) override;
  grpc::Status CheckHost(Context*, const api::Empty*, api::HostCheck*) override;
  grpc::Status CheckEmpty(Context*, const api::EmptinessCheck*, api::Emptiness*) override;
  grpc::Status ExpectRestart(Context*, const api::RestartExpectation*, api::Empty*) override;
  grpc::Status CreateTemplate(Context*, grpc::ServerReader<api::TemplatePiece>*,
                              api::Template*) override;
  grpc::Status FetchTemplate(Context*, const api::FetchTemplateRequest*, api::Template*) override;
  grpc::Status DeleteTemplate(Context*, const api::DeleteTemplateRequest*, api::Empty*) override;
  grpc::Status UndoFetch(Context*, const api::FetchTemplateRequest*, api::Empty*) override;
  grpc::Status CheckTemplates(Context*, const api::Names*, api::TemplateList*) override;
  grpc::Status CreateVms(Context*, const api::CreateVmsRequest*, api::VmList*) override;
  grpc::Status CreateVmsInPieces(Context*, grpc::ServerReader<api::RequestPiece>*,
                                 api::VmList*) override;
  grpc::Status ListVms(Context*, const api::Names*, api::VmList*) override;
  grpc::Status GetWorkload(Context*, const api::Name*, api::Workload*) override;
  grpc::Status PauseVms(Context*, const api::VmOrder*, api::VmList*) override;
  grpc::Status ResumeVms(Context*, const api::VmOrder*, api::VmList*) override;
  grpc::Status ResumeSaves(Context*, const api::SaveResumption*, api::VmList*) override;
  grpc::Status UndoOrder(Context*, const api::VmOrder*, api::Empty*) override;
  grpc::Status CheckDeletion(Context*, const api::Names*, api::Empty*) override;
  grpc::Status DeleteVms(Context*, const api::VmOrder*, api::Empty*) override;
  grpc::Status SwitchPower(Context*, const api::PowerOrder*, api::Empty*) override;
  grpc::Status ExportDisk(Context*, const api::Name*, Writer<api::DiskChunk>*) override;
  grpc::Status DumpVm(Context*, const api::Name*, Writer<api::Chunk>*) override;
  grpc::Status GetPageMap(Context*, const api::Name*, Writer<api::Chunk>*) override;
  grpc::Status OpenConsole(
      Context*, grpc::ServerReaderWriter<api::ConsoleReply, api::ConsoleRequest>*) override;
  grpc::Status Survey(Context*, const api::Names*, api::Census*) override;
  grpc::Status StartMigration(Context*, const api::StartMigrationRequest*,
                              api::Migration*) override;
  grpc::Status WatchMigration(Context*, const api::Name*, Writer<api::Migration>*) override;
  grpc::Status CancelMigration(Context*, const api::Name*, api::Migration*) override;
  grpc::Status PauseMigration(Context*, const api::Name*, api::Migration*) override;
  grpc::Status ResumeMigration(Context*, const api::Name*, api::Migration*) override;
  grpc::Status SetMigration(Context*, const api::SetMigrationRequest*, api::Migration*) override;
  grpc::Status ReviveVm(Context*, const api::ReviveVmRequest*, api::Empty*) override;
  grpc::Status DiscardVm(Context*, const api::Name*, api::Empty*) override;
  grpc::Status ClaimHook(Context*, const api::HookClaim*, api::HookClaim*) override;
  grpc::Status TakeRevocations(Context*, const api::Chunk*, api::Empty*) override;

  static Status check_wanted(const Context* context);
  // These drop a call that has been cancelled, or it could land on its caller's next one.
  grpc::Status serve(const Context* context, const std::function<Status()>& call) const;
  template <typename Reply, typename Call>
  grpc::Status serve(const Context* context, Reply* reply, Call call) const;
  // The same for an order that a later one for the same `subjects` may have overtaken.
  template <typename... Rest>
  grpc::Status serve_in_order(Context* context, const std::vector<std::string>& subjects,
                              Rest... rest);
  // For a call that only takes something back, and so is better late than never.
  grpc::Status serve_even_late(const Context* context, const std::function<Status()>& call) const;
  // A dry run has its VMs for a second or so, and must make no order fail. `call` fails without
  // effect while it does, so that is tried again, unless `context` has been cancelled. A dry run
  // that drags on is ended, so this is for no call that a viewer may make.
  Status after_dry_runs(const Context* context, const std::function<Status()>& call) const;
  std::shared_ptr<Outbound> dry_run_of(const Vm& vm) const REQUIRES(host_lock);
  // For a call that reads the templates' files, and so may write some again.
  template <typename Call>
  auto record_repairs(const Context* context, Call call) const;
  // Serves and records a call in which `send` streams what a VM holds.
  template <typename Chunk, typename Send>
  grpc::Status download(Context* context, const Deed& deed, Writer<Chunk>* writer, Send send) const;
  std::string caller(const Context* context) const;
  // The deed's `what` begins with words of ours, so that a caller cannot add fields to the log.
  grpc::Status record(const Context* context, Deed deed, grpc::Status outcome) const;

  const Security security_;
  EventLog& events_;
  NoticeReader& notices_;
  Uptime& uptime_;
  MemoFile& memo_;
  const OwnState& state_;
  PauseOrders pauses_;
  OrderNumbers orders_;
  mutable OpenCalls open_calls_{security_};
  Parts* parts_ = nullptr;
  Host* host_ = nullptr;
  Templates* templates_ = nullptr;
  TemplateExchange* exchange_ = nullptr;
  Migrations* migrations_ = nullptr;
  Cached<api::Census>* census_ = nullptr;
  std::atomic<bool> open_ = false;
  std::atomic<Instant> open_directly_at_ = kNever;
  Mutex recounting_;  // Taken before the host's lock.
};

template <typename Reply, typename Call>
grpc::Status Service::serve(const Context* context, Reply* reply, Call call) const {
  return serve(context, [&]() -> Status {
    ASSIGN_OR_RETURN(*reply, Result<Reply>(call()));
    return ok();
  });
}

template <typename... Rest>
grpc::Status Service::serve_in_order(Context* context, const std::vector<std::string>& subjects,
                                     Rest... rest) {
  const grpc::Status taken = serve(context, [&] { return orders_.take(*context, subjects); });
  return taken.ok() ? serve(context, rest...) : taken;
}

template <typename Call>
auto Service::record_repairs(const Context* context, Call call) const {
  std::map<std::string, uint64_t> before = templates_->repairs();
  auto outcome = call();
  for (const auto& [name, repairs] : templates_->repairs()) {
    if (repairs > before[name]) record(context, {"repair-template", "template " + name}, {});
  }
  return outcome;
}

}  // namespace caravan
