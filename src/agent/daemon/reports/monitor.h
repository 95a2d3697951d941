#pragma once

#include <atomic>

#include "agent/daemon/agent.h"
#include "agent/daemon/own_state.h"
#include "agent/daemon/reports/event_log.h"
#include "agent/migrations/migrations.h"
#include "agent/web/page.h"
#include "base/cached.h"

namespace caravan {

// What an agent shows over HTTP: its health, its metrics, and the page. Nobody is asked who they
// are, so it tells of this host alone, and no request reaches etcd. Thread-safe.
class Monitor final : public Outlook {
 public:
  Monitor(const AgentOptions& options, const EventLog& events, const OwnState& state)
      : options_(options), events_(events), state_(state) {}

  void add_routes(HttpServer& server);

  // Until this is called the metrics tell nothing of VMs or memory.
  void watch(Host& host, Migrations& migrations, Cached<api::Census>& census);
  // Until this is called, after `watch`, the agent is healthy but not ready.
  void open() { open_ = true; }

 private:
  Result<Overview> overview() override;
  Result<HostDetail> host(const std::string& name) override;
  Result<api::Migration> migration(const std::string& id) override;
  Result<std::vector<api::Event>> events() override { return events_.latest(); }

  Status check_open() const;
  api::Host describe() const;
  Result<HttpReply> health() const;
  Result<HttpReply> readiness() const;
  Result<HttpReply> metrics() const;

  const AgentOptions& options_;
  const EventLog& events_;
  const OwnState& state_;
  Host* host_ = nullptr;
  Migrations* migrations_ = nullptr;
  Cached<api::Census>* census_ = nullptr;
  std::atomic<bool> watching_ = false;
  std::atomic<bool> open_ = false;
};

}  // namespace caravan
