#include "base/release.h"

#include <cstring>

namespace caravan {
namespace {

std::string api_of(const std::string& version) { return version.substr(0, version.rfind('.')); }

}  // namespace

// Every release records its version, so an empty one only means that no record was read.
Status check_same_api(const std::string& host, const std::string& version) {
  if (version.empty() || api_of(version) == api_of(CARAVAN_VERSION)) return ok();
  const bool older = ::strverscmp(version.c_str(), CARAVAN_VERSION) < 0;
  return error(Code::kFailedPrecondition,
               "the agent of {} is of Caravan {}, and this command is of {}: {}", host, version,
               CARAVAN_VERSION,
               older ? "upgrade the package on that host, which keeps its VMs running"
                     : "upgrade the package on this machine");
}

}  // namespace caravan
