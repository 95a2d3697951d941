#pragma once

// What a Client is made of when it talks to one agent and to no member, as with `--agent`.

#include <memory>

#include "control/client/settings.h"
#include "registry/store/store.h"
#include "security/credentials.h"

namespace caravan {

// A person's identity if the folder has one, and otherwise that of its only host.
Result<Security> identity_for_agent(const Settings& settings);
// It refuses everything, as bad usage.
std::shared_ptr<Store> store_without_members();

}  // namespace caravan
