#pragma once

#include <atomic>

#include "agent/daemon/event_log.h"
#include "agent/daemon/notice_reader.h"
#include "agent/host/migrations.h"
#include "agent/web/page.h"
#include "base/cached.h"

namespace caravan {

// What an agent shows over HTTP: its health, its metrics, and the page. Nobody is asked who they
// are, so it tells of this host alone, and no request reaches etcd. Thread-safe.
class Monitor final : public Outlook {
 public:
  Monitor(const EventLog& events, const NoticeReader& notices)
      : events_(events), notices_(notices) {}

  void add_routes(HttpServer& server);

  // Until this is called the agent is healthy, but not ready.
  void open(Host& host, Migrations& migrations, Cached<api::Census>& census);
  void note_registry(bool answers) { registry_answers_ = answers; }

 private:
  Result<Overview> overview() override;
  Result<HostDetail> host(const std::string& name) override;
  Result<api::Migration> migration(const std::string& id) override;
  Result<std::vector<api::Event>> events() override { return events_.latest(); }

  Status check_open() const;
  Result<HttpReply> health() const;
  Result<HttpReply> readiness() const;
  Result<HttpReply> metrics() const;

  const EventLog& events_;
  const NoticeReader& notices_;
  Host* host_ = nullptr;
  Migrations* migrations_ = nullptr;
  Cached<api::Census>* census_ = nullptr;
  std::atomic<bool> open_ = false;
  std::atomic<bool> registry_answers_ = true;
};

}  // namespace caravan
