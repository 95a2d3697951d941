#pragma once

// Reads what a plan needs to know of some sites: their hosts, and surveys of those hosts' VMs.

#include <string>
#include <vector>

#include "control/client/client.h"
#include "control/client/hosts.h"
#include "control/fleet/layout.h"

namespace caravan {

// The hosts that the selector picks, and their neighbours, as they last published themselves.
Result<Fleet> read_fleet(const Client& client, const Selector& selector = {});
// The same for one host.
Result<Fleet> read_neighbourhood(const Client& client, const std::string& host);

// With their agents' figures of this moment, unless there are too many to ask.
Fleet with_live_figures(const Client& client, Fleet fleet);

// Surveys these hosts, and brings their figures up to date. One that does not answer gets an empty
// survey.
Surveys survey_hosts(const Client& client, Fleet& fleet, const std::vector<std::string>& names);

}  // namespace caravan
