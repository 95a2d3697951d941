#pragma once

#include <string>
#include <vector>

#include "base/status.h"
#include "proto/model.pb.h"

namespace caravan {

// Where to drain `source` to: the ready host with the most free memory among those that have the
// same `site` label. Whether the VMs fit there is for admission to say.
Result<std::string> choose_destination(const std::vector<api::Host>& hosts,
                                       const std::string& source);

}  // namespace caravan
