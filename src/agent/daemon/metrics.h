#pragma once

#include <string>

#include "agent/host/migrations.h"
#include "proto/agent.pb.h"

namespace caravan {

// All that a host's metrics are made from.
struct Readings {
  api::Host host;
  api::VmList vms;
  api::Census census;
  Migrations::History migrations;
  std::vector<Certificate> certificates;
  uint64_t kept_copies = 0;
  bool cordoned = false;
  bool registry_answers = false;
};

// In Prometheus's text format. docs/monitoring.md lists them.
std::string to_metrics(const Readings& readings);

}  // namespace caravan
