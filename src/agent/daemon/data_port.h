#pragma once

#include <map>
#include <memory>
#include <semaphore>
#include <string>

#include "agent/daemon/peers.h"
#include "agent/daemon/template_exchange.h"
#include "agent/host/migrations.h"
#include "base/mutex.h"
#include "migration/transport/link.h"
#include "migration/transport/tls.h"

namespace caravan {

// Answers the sources that connect to this host, and gathers each one's streams into a link.
// Hosts that fetch a template or compare their VMs come here too.
class DataPort {
 public:
  DataPort(Host& host, Migrations& migrations, TemplateExchange& exchange, Peers& peers,
           TlsContext tls)
      : host_(host),
        migrations_(migrations),
        exchange_(exchange),
        peers_(peers),
        tls_(std::move(tls)) {}

  [[noreturn]] void serve(const Fd& listener);

 private:
  Status admit_caller(Fd socket);
  Result<std::shared_ptr<Link>> link_for(const wire::Hello& hello);
  std::shared_ptr<Allowance> allowance_of(const std::string& source) REQUIRES(mutex_);

  Host& host_;
  Migrations& migrations_;
  TemplateExchange& exchange_;
  Peers& peers_;
  const TlsContext tls_;
  // Strangers can hold up only this many threads, each for a few seconds.
  std::counting_semaphore<> greeters_{256};
  Mutex mutex_;
  // By source, id and attempt, so that no host can put a stream into another's migration.
  std::map<std::tuple<std::string, std::string, uint32_t>, std::weak_ptr<Link>> links_
      GUARDED_BY(mutex_);
  std::map<std::string, std::weak_ptr<Allowance>> allowances_ GUARDED_BY(mutex_);  // By source.
};

}  // namespace caravan
