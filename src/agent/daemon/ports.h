#pragma once

#include <memory>

#include "agent/daemon/agent.h"
#include "agent/daemon/data_port.h"
#include "agent/daemon/drain_service.h"
#include "agent/daemon/reports/monitor.h"
#include "agent/daemon/service.h"
#include "migration/transport/tls.h"
#include "security/api_server.h"

namespace caravan {

// Where an agent listens: for the API, for other agents' data, and for HTTP
// if that was asked for.
//
// They are bound before anything else, so that a port in use is found out while it is still safe to
// return. Until `open`, callers are told that the agent is starting, or are left to wait.
class Ports {
 public:
  // From the API's port to that for migrations. It is this large so that the agents of one machine
  // can have neighbouring ports.
  static constexpr int kMigrationPortOffset = 1500;

  // All must outlive it.
  Ports(const AgentOptions& options, const TlsContext& tls, EventLog& events, NoticeReader& notices,
        Uptime& uptime, MemoFile& memo)
      : options_(options),
        tls_(tls),
        service_(options, events, notices, uptime, memo, state_),
        monitor_(options, events, state_) {}

  Status listen();
  // From here on, it and these must last as long as the process.
  void open_for(Rivals& rivals);  // This comes first.
  void open_directly(Parts& parts) { service_.open_directly(parts); }
  void open(Parts& parts, Cached<api::Census>& census);

  Endpoint api_address() const { return api_->address(); }
  Endpoint data_address() const { return Endpoint::of_socket(data_listener_); }
  const TlsContext& tls() const { return tls_; }
  Monitor& monitor() { return monitor_; }
  OwnState& state() { return state_; }

 private:
  Status listen_for_api();
  Status listen_for_http(Endpoint address);

  const AgentOptions& options_;
  const TlsContext& tls_;
  OwnState state_;
  Service service_;
  DrainService drain_service_{service_};
  std::unique_ptr<ApiServer> api_;
  Fd data_listener_;
  std::unique_ptr<DataPort> data_port_;
  Monitor monitor_;
  std::unique_ptr<HttpServer> http_;
};

}  // namespace caravan
