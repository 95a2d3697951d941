#pragma once

// Reads what a plan needs to know of the fleet: its hosts, and surveys of those hosts' VMs.

#include <string>
#include <vector>

#include "control/client/client.h"
#include "control/client/hosts.h"
#include "plan/layout.h"

namespace caravan {

// All hosts, as they last published themselves.
Result<Fleet> read_fleet(const Client& client);
// The same for one host and its neighbours.
Result<Fleet> read_neighbourhood(const Client& client, const std::string& host);

// With their agents' figures of this moment, unless there are too many to ask.
Fleet with_live_figures(const Client& client, Fleet fleet);

// Surveys these hosts, and brings their figures up to date. One that does not answer gets an empty
// survey.
Surveys survey_hosts(const Client& client, Fleet& fleet, const std::vector<std::string>& names);

}  // namespace caravan
