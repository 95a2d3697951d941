#pragma once

#include <atomic>
#include <cstdint>

#include "agent/host/sync_loop.h"
#include "agent/templates/templates.h"

namespace caravan {

// Reports all the host's templates whenever the registry asks, which it does once in a generation.
// Until then the host is awaited.
class TemplateReports {
 public:
  TemplateReports(Host& host, Templates& templates, SyncLoop& loop);

  // `Templates::restore`, which serves as a report too. Call it before the loop runs.
  Status restore();

 private:
  void hear(uint64_t generation);

  Host& host_;
  Templates& templates_;
  SyncLoop& loop_;
  std::atomic<bool> busy_ = true;  // Until `restore` is done, and while a thread reports.
  // These are generations.
  std::atomic<uint64_t> asked_in_ = 0;
  std::atomic<uint64_t> reported_in_ = 0;
};

}  // namespace caravan
