#include "lab/bench/outcome_check.h"

#include <gmock/gmock.h>

#include "base/units.h"

namespace caravan {
namespace {

using api::Migration;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

// A drain that went well: 1 GiB, or 3 GiB without sharing, into a cap of 2 GiB.
class OutcomeCheck : public testing::Test {
 protected:
  OutcomeCheck() {
    options_.scenario.sets.push_back({.count = 10});
    result_.footprint = {kGiB, 3 * kGiB};
    status_.set_state(Migration::COMMITTED);
    status_.set_footprint_bytes(kGiB + kPageBytes);
    status_.set_pages_verified(3 * kGiB / kPageBytes);
    destination_.after.set_memory_cap_bytes(2 * kGiB);
    destination_.before = destination_.after;
  }

  std::vector<std::string> problems() const {
    BenchResult checked = result_;
    check_outcome(options_, checked);
    return checked.problems;
  }

  BenchOptions options_;
  BenchResult result_;
  Migration& status_ = result_.migration;
  HostFigures& destination_ = result_.hosts[Testbed::kDestination];
};

TEST_F(OutcomeCheck, HoldsTheEndingToTheScenario) {
  EXPECT_THAT(problems(), IsEmpty());
  options_.scenario.expect = Scenario::Expect::kRefuse;
  EXPECT_THAT(problems(), ElementsAre(HasSubstr("was committed")));

  options_.scenario.expect = Scenario::Expect::kEither;
  status_.set_state(Migration::ABORTED);
  status_.set_reason("the peer fell silent");
  EXPECT_THAT(problems(), ElementsAre(HasSubstr("fell silent")));
  status_.set_reason("the group outgrew the destination");
  EXPECT_THAT(problems(), IsEmpty());
}

TEST_F(OutcomeCheck, AllowsARefusalWithoutSharingOnlyIfItCannotFit) {
  status_.set_state(Migration::REFUSED);
  options_.migration.set_no_sharing(true);
  EXPECT_THAT(problems(), IsEmpty());
  result_.footprint.unshared_bytes = kGiB;
  EXPECT_THAT(problems(), ElementsAre(HasSubstr("was refused")));
}

TEST_F(OutcomeCheck, BelievesTheKernelAboutARefusal) {
  options_.scenario.expect = Scenario::Expect::kRefuse;
  status_.set_state(Migration::REFUSED);
  result_.traffic.sent_bytes = kMiB;
  EXPECT_THAT(problems(), ElementsAre(HasSubstr("the link carried 1.00 MiB")));
}

TEST_F(OutcomeCheck, DoubtsAFootprintThatSplitsCannotExplain) {
  for (const uint64_t claimed : {kGiB - kPageBytes, kGiB + 10 * kMiB}) {
    status_.set_footprint_bytes(claimed);
    EXPECT_THAT(problems(), ElementsAre(HasSubstr("footprint")));
  }
}

TEST_F(OutcomeCheck, CatchesAnArenaLargerThanItsCap) {
  destination_.usage.peak_store_bytes = 2 * kGiB + 100 * kMiB;
  EXPECT_THAT(problems(), ElementsAre(HasSubstr("passed its cap")));
}

}  // namespace
}  // namespace caravan
