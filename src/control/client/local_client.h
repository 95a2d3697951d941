#pragma once

#include <functional>
#include <memory>
#include <string>

#include "control/client/client.h"
#include "proto/local.grpc.pb.h"

namespace caravan {

// The calls of one agent that need no member (proto/local.proto). Thread-safe, and cheap to copy.
class LocalClient {
 public:
  static Result<LocalClient> find(const Client& client, const std::string& host);
  // With an operator's certificate if the settings' folder has one, and otherwise with a host's.
  // `host` may be empty.
  static Result<LocalClient> at(const std::string& address, const Settings& settings,
                                const std::string& host);

  Result<api::Inspection> inspect() const;
  // A call that is lost on the way `is_unsettled`.
  Result<api::Save> start_save(const api::SaveRequest& request) const;
  // Until it has ended, or `on_status` says no. A failure `is_unsettled`.
  using Watcher = std::function<bool(const api::Save&)>;
  Result<api::Save> follow(const std::string& id, const Watcher& on_status) const;
  Status cancel(const std::string& id) const;
  Result<std::vector<api::Vm>> resume(const std::vector<std::string>& vms, bool force) const;

  Result<api::LocalDrain> start_drain(const api::LocalDrainRequest& request) const;
  // Of any migration from that host, and otherwise like `follow`.
  Result<api::LocalDrain> follow_drain(
      const std::string& id, const std::function<bool(const api::Migration&)>& on_status) const;
  Status uncordon() const;
  Result<api::Migration> pause_migration(const std::string& id) const;
  Result<api::Migration> resume_migration(const std::string& id) const;
  Result<api::Migration> set_migration(const api::SetMigrationRequest& request) const;

 private:
  using Stub = api::Local::Stub;

  LocalClient(const Security& security, const std::string& host, std::string address);
  template <typename Request, typename Reply>
  Result<Reply> call(grpc::Status (Stub::*method)(grpc::ClientContext*, const Request&, Reply*),
                     const Request& request, Duration limit = allowance_for()) const;

  std::string address_;
  std::shared_ptr<Stub> stub_;
};

}  // namespace caravan
