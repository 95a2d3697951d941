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
  std::vector<std::string> templates;    // Whose last copy is not safe on its disk.
  std::vector<std::string> saved_vms;    // With `keeps_disk`. They are not among `vms`.

  bool empty = false;
};

// Adds the keys that tell which VMs the host has, or is about to get, for `Client::reading_ahead`.
std::vector<KeyRange> with_keys_of_vms_at(const std::string& host,
                                          std::vector<KeyRange> ranges = {});

// The ids of those that may yet bring it VMs.
Result<std::vector<std::string>> migrations_bound_for(const Client& client,
                                                      const std::string& host);

// Only its own agent can call a host empty. One that is silent, or has yet to act on a commit, is
// given a few seconds, and then this fails. With `keeps_disk`, it may have VMs that are saved.
Result<Remains> look_for_remains(const Client& client, const AgentClient& agent,
                                 const std::vector<std::string>& moved = {},
                                 bool keeps_disk = false);

}  // namespace caravan
