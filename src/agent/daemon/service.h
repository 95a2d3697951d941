#pragma once

#include <atomic>
#include <functional>

#include "agent/daemon/template_exchange.h"
#include "agent/host/migrations.h"
#include "agent/host/templates.h"
#include "base/cached.h"
#include "base/mutex.h"
#include "proto/agent.grpc.pb.h"

namespace caravan {

// The gRPC face of an agent: it passes calls on, and logs who changed what.
class Service final : public api::Agent::Service {
 public:
  explicit Service(Security security) : security_(std::move(security)) {}

  // The port is bound early, to learn its number. Calls wait until the agent has caught up.
  void open(Host& host, Templates& templates, TemplateExchange& exchange, Migrations& migrations,
            Cached<api::Census>& census);

 private:
  using Context = grpc::ServerContext;
  template <typename T>
  using Writer = grpc::ServerWriter<T>;

  // What an operator asked for.
  struct Deed {
    const char* action;
    std::string
        object;  // Begins with words of ours, so that a caller cannot add fields to the log.
    std::string migration;
  };

  grpc::Status GetHost(Context*, const api::Empty*, api::Host*) override;
  grpc::Status GetCensus(Context*, const api::Empty*, api::Census*) override;
  grpc::Status CheckHost(Context*, const api::Empty*, api::HostCheck*) override;
  grpc::Status CreateTemplate(Context*, grpc::ServerReader<api::TemplatePiece>*,
                              api::Template*) override;
  grpc::Status FetchTemplate(Context*, const api::FetchTemplateRequest*, api::Template*) override;
  grpc::Status DeleteTemplate(Context*, const api::DeleteTemplateRequest*, api::Empty*) override;
  grpc::Status CreateVms(Context*, const api::CreateVmsRequest*, api::VmList*) override;
  grpc::Status ListVms(Context*, const api::Names*, api::VmList*) override;
  grpc::Status GetWorkload(Context*, const api::Name*, api::Workload*) override;
  grpc::Status PauseVms(Context*, const api::Names*, api::VmList*) override;
  grpc::Status ResumeVms(Context*, const api::Names*, api::VmList*) override;
  grpc::Status DeleteVms(Context*, const api::Names*, api::Empty*) override;
  grpc::Status DumpVm(Context*, const api::Name*, Writer<api::Chunk>*) override;
  grpc::Status GetPageMap(Context*, const api::Name*, Writer<api::Chunk>*) override;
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

  grpc::Status serve(const Context* context, const std::function<Status()>& call) const;
  template <typename Reply, typename Call>
  grpc::Status serve(const Context* context, Reply* reply, Call call) const;
  std::string caller(const Context* context) const;
  grpc::Status record(const Context* context, const Deed& deed, grpc::Status outcome) const;

  const Security security_;
  Host* host_ = nullptr;
  Templates* templates_ = nullptr;
  TemplateExchange* exchange_ = nullptr;
  Migrations* migrations_ = nullptr;
  Cached<api::Census>* census_ = nullptr;
  std::atomic<bool> open_ = false;
  Mutex recounting_;  // Taken before the host's lock.
};

}  // namespace caravan
