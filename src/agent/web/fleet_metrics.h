#pragma once

#include <vector>

#include "agent/web/scrape.h"
#include "proto/fleet.pb.h"

namespace caravan {

// No agent may read rolls, and one that is down tells nothing, so `caravan web` serves these.
// docs/monitoring.md lists them.
void add_hosts(Scrape& scrape, const std::vector<api::Host>& hosts);
void add_rolls(Scrape& scrape, const std::vector<api::Roll>& rolls);

}  // namespace caravan
