#pragma once

// Whether a drained host may be switched off.

#include <string>
#include <vector>

#include "control/client/client.h"

namespace caravan {

// What a drain has left on its source.
struct Remains {
  std::vector<std::string> vms;          // That it runs, or has copies of.
  std::vector<std::string> migrations;   // That may yet bring it others.
  std::vector<std::string> lost_vms;     // That were its own, and gone before they could move.
  std::vector<std::string> unknown_vms;  // That etcd gives it, and that only another host may have.
  std::vector<std::string> templates;    // Whose last copy is only in its memory.

  bool empty() const { return vms.empty() && migrations.empty() && templates.empty(); }
};

// From the agent, from the registry, or from both. It fails if neither answers. An agent that has
// yet to act on a commit is waited for, and it fails too if that takes more than a few seconds. If
// the agent is silent, it fails unless the VMs that have `moved` are seen to run, and each last
// copy of a template is among those that were `read` during the drain (file_watch.h).
Result<Remains> look_for_remains(const Client& client, const std::string& source,
                                 const AgentClient& agent,
                                 const std::vector<std::string>& moved = {},
                                 const std::vector<api::Template>& read = {});

}  // namespace caravan
