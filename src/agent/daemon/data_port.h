#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <semaphore>
#include <string>

#include "agent/daemon/rivals.h"
#include "agent/daemon/template_exchange.h"
#include "agent/migrations/migrations.h"
#include "base/mutex.h"
#include "migration/transport/link.h"
#include "migration/transport/tls.h"

namespace caravan {

// Answers the sources that connect to this host, and gathers each one's streams into a link.
// Hosts that fetch a template or compare their VMs come here too.
class DataPort {
 public:
  explicit DataPort(TlsContext tls, Rivals* rivals = nullptr)
      : tls_(std::move(tls)), rivals_(rivals) {}

  // Until then it answers only comparisons, and leaves other callers to wait.
  void open(Migrations& migrations, TemplateExchange& exchange);

  void serve(const Fd& listener);  // For good.
  void greet(Fd caller);           // In the background.

 private:
  // A link has its place from before its first stream is welcomed, so a caller learns if there is
  // none. The migration receives it only afterwards, since that may take long.
  struct Gathering {
    Gathering(const wire::Hello& hello, std::shared_ptr<Allowance> allowance)
        : link(hello.bandwidth_bits_per_s(), hello.compress(), std::move(allowance)) {}

    Link link;
    std::atomic<bool> received = false;
  };

  Status admit_caller(Fd socket);
  Result<std::shared_ptr<Gathering>> gathering_for(const wire::Hello& hello);
  std::shared_ptr<Allowance> allowance_of(const std::string& source) REQUIRES(mutex_);

  const TlsContext tls_;
  Rivals* const rivals_;
  Migrations* migrations_ = nullptr;
  TemplateExchange* exchange_ = nullptr;
  Notifier starting_;
  // Strangers can hold up only this many threads, each for a few seconds.
  std::counting_semaphore<> greeters_{256};
  Mutex receiving_;  // Two links of one migration must not both begin it.
  Mutex mutex_;
  // By source, id and attempt, so that no host can put a stream into another's migration.
  std::map<std::tuple<std::string, std::string, uint32_t>, std::weak_ptr<Gathering>> links_
      GUARDED_BY(mutex_);
  std::map<std::string, std::weak_ptr<Allowance>> allowances_ GUARDED_BY(mutex_);  // By source.
};

}  // namespace caravan
