#pragma once

// Hosts, templates and VMs, for people to read.

#include <string>
#include <vector>

#include "proto/agent.pb.h"

namespace caravan {

std::string format_list(const std::vector<api::Host>& hosts);
std::string format_list(const std::vector<api::Template>& templates);
std::string format_list(const std::vector<api::Vm>& vms);

std::string format_details(const api::Host& host);
std::string format_details(const api::HostCheck& check);
std::string format_details(const api::Vm& vm);

}  // namespace caravan
