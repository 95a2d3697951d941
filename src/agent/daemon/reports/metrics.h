#pragma once

#include <optional>
#include <string>

#include "agent/migrations/migrations.h"
#include "proto/agent.pb.h"

namespace caravan {

// All that a host's metrics are made from. What the agent does not know yet has no metric.
struct Readings {
  api::Host host;
  std::vector<Certificate> certificates;
  bool registry_answers = false;
  bool caught_up = false;  // With the registry, which says what has been lost.

  struct Guests {
    api::VmList vms;
    api::Census census;
    Migrations::History migrations;
    uint64_t migrations_in_doubt = 0;
    uint64_t kept_copies = 0;
  };
  std::optional<Guests> guests;  // Once it has looked for those of the last agent.
};

// In Prometheus's text format. docs/monitoring.md lists them.
std::string to_metrics(const Readings& readings);

}  // namespace caravan
