#pragma once

#include <atomic>

#include "agent/daemon/event_log.h"
#include "agent/daemon/local_moves.h"
#include "agent/host/migrations.h"
#include "agent/host/saves.h"
#include "proto/local.grpc.pb.h"

namespace caravan {

// The gRPC face of proto/local.proto.
class LocalService final : public api::Local::Service {
 public:
  LocalService(Security security, EventLog& events)
      : security_(std::move(security)), events_(events) {}

  void open(Host& host, Migrations& migrations, Saves& saves, LocalMoves& moves, Endpoint address);
  // Calls wait a few seconds for this, so that they meet the latest revocations if a member
  // answers.
  void note_heard() { caught_up_ = true; }

 private:
  using Context = grpc::ServerContext;

  grpc::Status Inspect(Context*, const api::Empty*, api::Inspection*) override;
  grpc::Status StartSave(Context*, const api::SaveRequest*, api::Save*) override;
  grpc::Status GetSave(Context*, const api::Name*, api::Save*) override;
  grpc::Status Cancel(Context*, const api::Name*, api::Empty*) override;
  grpc::Status ResumeSaved(Context*, const api::ResumeRequest*, api::VmList*) override;
  grpc::Status StartDrain(Context*, const api::LocalDrainRequest*, api::LocalDrain*) override;
  grpc::Status GetDrain(Context*, const api::Name*, api::LocalDrain*) override;
  grpc::Status Uncordon(Context*, const api::Empty*, api::Empty*) override;
  grpc::Status PauseMigration(Context*, const api::Name*, api::Migration*) override;
  grpc::Status ResumeMigration(Context*, const api::Name*, api::Migration*) override;
  grpc::Status SetMigration(Context*, const api::SetMigrationRequest*, api::Migration*) override;

  api::LocalDrain with_remains(const api::Migration& status) const;
  Status serve(const std::function<Status()>& call) const;
  // The same, for a call that may fill in the deed by which it is recorded.
  grpc::Status obey(const Context& context, Deed& deed, const std::function<Status()>& call) const;
  grpc::Status steer(const Context& context, Deed deed, api::Migration* reply,
                     const std::function<Result<api::Migration>()>& change) const;

  const Security security_;
  EventLog& events_;
  Host* host_ = nullptr;
  Migrations* migrations_ = nullptr;
  Saves* saves_ = nullptr;
  LocalMoves* moves_ = nullptr;
  Endpoint address_;
  std::atomic<Instant> open_from_ = kNever;
  std::atomic<bool> caught_up_ = false;
};

}  // namespace caravan
