#pragma once

// Gives hosts a template ahead of time. Its bytes go from host to host, and never through here.

#include <string>
#include <vector>

#include "control/client/client.h"
#include "control/client/hosts.h"

namespace caravan {

struct CopyOrder {
  std::string name;
  uint64_t bandwidth_bits_per_s = 0;  // For each host. 0 is no limit.
  size_t max_parallel = 32;
};

// Has each host fetch the template. If one fails, the new copies are taken back, except for those
// that somebody else may count on.
Result<std::vector<api::Template>> copy_template(const Client& client, const CopyOrder& order,
                                                 const std::vector<std::string>& hosts);

// The same for every host that matches, but nothing is taken back, since some hosts of a large
// fleet are always away. It gives an entry for each. One that is not `held` says why in `problem`.
Result<std::vector<api::Template>> roll_out_template(const Client& client, const CopyOrder& order,
                                                     const Selector& selector);

}  // namespace caravan
