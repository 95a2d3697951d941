#include "client/placement.h"

#include "base/ids.h"
#include "security/testing.h"

namespace caravan {
namespace {

api::Host host(const std::string& name, const std::string& site, uint64_t frames_reserved,
               api::Host::State state = api::Host::READY) {
  api::Host host;
  host.set_name(name);
  host.set_state(state);
  (*host.mutable_labels())["site"] = site;
  host.set_memory_cap_bytes(100 * kPageBytes);
  host.set_frames_reserved(frames_reserved);
  return host;
}

TEST(Placement, PicksTheRoomiestReadyNeighbour) {
  const std::vector hosts = {host("source", "oslo", 0), host("full", "oslo", 90),
                             host("roomy", "oslo", 10), host("far", "lima", 0),
                             host("closed", "oslo", 0, api::Host::CORDONED)};
  EXPECT_EQ(must(choose_destination(hosts, "source")), "roomy");
  EXPECT_THAT(choose_destination(hosts, "far"), FailsWith(Code::kFailedPrecondition, "site lima"));
  EXPECT_THAT(choose_destination(hosts, "nobody"), FailsWith(Code::kNotFound, "nobody"));
}

}  // namespace
}  // namespace caravan
