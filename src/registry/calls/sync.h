#pragma once

// What the registry makes of a host's Sync, when something may have changed since its last.

#include "proto/calls.pb.h"
#include "registry/registry.h"

namespace caravan {

struct SyncCall {
  Registry& registry;
  Store& store;
  const Incarnation& self;
  const calls::Sync& request;
  calls::Synced& answer;
  std::string keeper;  // See presence.h.
  // The same answer will do until the request changes, or a key that has the host's name in it.
  bool settled = true;
};

// Whether a change of figures could alter where a drain goes, or a command may be waiting for it.
bool is_news(const api::Host& before, const api::Host& now);

// A request may come twice, late, or to several members. ABORTED tells an agent that it has been
// replaced or deleted.
Status answer_sync(SyncCall& call);

}  // namespace caravan
