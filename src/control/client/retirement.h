#pragma once

// The end of a host: the fleet forgets one whose agent has stopped for good.

#include <string>
#include <vector>

#include "control/client/client.h"

namespace caravan {

// What goes with a host.
struct Losses {
  std::vector<std::string> vms;         // That it owns, or of which it has the last copy.
  std::vector<std::string> copies;      // Of VMs that another host has, or may have.
  std::vector<std::string> templates;   // That no live host holds.
  std::vector<std::string> migrations;  // That are open, and that no live host is left to settle.
  bool may_be_more = false;             // It has not reported since etcd lost data.
};

// FAILED_PRECONDITION while its agent runs, or while a live host has yet to settle a migration with
// it. The same if anything would be lost, or the host is awaited, unless `force`. No VM is given up
// while another host is awaited.
Result<Losses> delete_host(const Client& client, const std::string& name, bool force);

}  // namespace caravan
