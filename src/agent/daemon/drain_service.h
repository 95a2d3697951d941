#pragma once

#include "agent/daemon/service.h"
#include "proto/drain.grpc.pb.h"

namespace caravan {

// The event for the start of a leg.
Deed deed_of(const api::Migration& leg, bool dry_run);

// The gRPC face of an agent's drains. It admits and records calls as `agent` does.
class DrainService final : public api::Drains::Service {
 public:
  explicit DrainService(caravan::Service& agent) : agent_(agent) {}

 private:
  grpc::Status StartDrain(grpc::ServerContext*, const api::DrainOrder*, api::Drain*) override;
  grpc::Status GetDrain(grpc::ServerContext*, const api::Name*, api::Drain*) override;

  caravan::Service& agent_;
};

}  // namespace caravan
