#pragma once

// Gives hosts a template ahead of time. Its bytes go from host to host, and never through here.

#include <string>
#include <vector>

#include "control/client/client.h"

namespace caravan {

// Has each host fetch the template. If one fails, the new copies are taken back, except for those
// that somebody else may count on.
Result<std::vector<api::Template>> copy_template(const Client& client, const std::string& name,
                                                 const std::vector<std::string>& hosts,
                                                 uint64_t bandwidth_bits_per_s);

}  // namespace caravan
