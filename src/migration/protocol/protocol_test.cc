#include <gtest/gtest.h>

#include "migration/protocol/testing.h"

namespace caravan::protocol {
namespace {

const Terms kTerms{.vms = {"a"}, .resume_within = 30s};

SourceProtocol copying() {
  return {kTerms, {.copy = source_copy::Copying{}, .loans = {source_loan::Home{}}}};
}

std::string step(auto& end, const Event& event, Duration now) {
  return describe(end.step(event, at(now), all_but({})));
}

TEST(Protocol, AGuestResumesAtHomeOnlyOnceTheLongestLeaseThatWasGrantedIsOver) {
  SourceProtocol source = copying();
  step(source, Renew{.length = 1s}, 10s);
  step(source, Due{kA}, 10s);
  step(source, Paused{kA}, 10s);
  step(source, Renew{.length = 400ms}, 10100ms);
  step(source, LinkLost{}, 10200ms);
  EXPECT_EQ(step(source, Tick{}, 11s + kLeaseSlack - 1ms), "[]");
  EXPECT_EQ(step(source, Tick{}, 11s + kLeaseSlack), "[Resume(0)]");
  EXPECT_TRUE(source.suspended());
}

TEST(Protocol, ALongLeaseCountsUntilTheDestinationHoldsTheNewest) {
  SourceProtocol source = copying();
  step(source, Renew{at(1s), 400ms}, 10s);
  step(source, Renew{at(1010ms), kLongestLease}, 10010ms);
  step(source, Renew{at(1020ms), 400ms, /*holds=*/at(1s)}, 10020ms);
  step(source, Renew{at(1030ms), 400ms, /*holds=*/at(1010ms)}, 10030ms);
  EXPECT_EQ(source.state().facts.lease_end, at(10010ms + kLongestLease + kLeaseSlack));
  // The grant that answers this may be lost, so the one that it holds counts on.
  step(source, Renew{at(1040ms), 100ms, /*holds=*/at(1030ms)}, 10040ms);
  EXPECT_EQ(source.state().facts.lease_end, at(10430ms + kLeaseSlack));
}

TEST(Protocol, ADestinationThatGoesDownWithLeaveSaysNoLastWord) {
  DestinationProtocol destination = recover_destination(kTerms, {kA}, /*attempt=*/0);
  EXPECT_EQ(step(destination, GoingDown{}, 10s), "[Send(Failing([])) Quarantine(0)]");
  EXPECT_FALSE(last_word_of(destination));
}

TEST(Protocol, NoGrantIsBelievedBeyondTheLongestLease) {
  DestinationProtocol destination(kTerms);
  step(destination, Grant{at(1h)}, 10s);
  EXPECT_EQ(destination.state().facts.lease_end, at(10s + kLongestLease));
}

TEST(Protocol, ADestinationThatHasHadNoOfferHasNoLastWordOfItsOwn) {
  DestinationProtocol stranger(kTerms);
  EXPECT_EQ(step(stranger, GiveUp{}, 10s), "[Send(Failing([]))]");

  DestinationProtocol answering(kTerms);
  EXPECT_EQ(step(answering, Abort{}, 10s), "[Send(Abort(- no []))]");

  DestinationProtocol offered(kTerms);
  step(offered, Offered{}, 10s);
  EXPECT_EQ(step(offered, GiveUp{}, 10s), "[Send(Abort(- no []))]");
}

TEST(Protocol, AHandoverNeedsAFreshLeaseOverThisLink) {
  SourceProtocol source = copying();
  EXPECT_EQ(readiness_for_handover(source, at(10s)), Readiness::kNone);
  step(source, Renew{.length = kShortestLease}, 10s);
  EXPECT_EQ(readiness_for_handover(source, at(10s)), Readiness::kForLoans);
  EXPECT_EQ(readiness_for_handover(source, at(10200ms)), Readiness::kNone);
  step(source, LinkLost{}, 10s);
  step(source, Reconnected{}, 10s);
  EXPECT_EQ(readiness_for_handover(source, at(10s)), Readiness::kNone);
}

TEST(Protocol, AGuestThatWouldStandStillWaitsAtHomeUntilEtcdHasJustAnswered) {
  SourceProtocol source = copying();
  step(source, Renew{.length = kLongestLease}, 10s);
  step(source, ProbeWanted{}, 10s);
  EXPECT_EQ(readiness_for_handover(source, at(10s)), Readiness::kNone);
  step(source, Reachable{}, 10s);
  EXPECT_EQ(readiness_for_handover(source, at(10100ms)), Readiness::kForAny);
  EXPECT_EQ(readiness_for_handover(source, at(11s)), Readiness::kForLoans);
}

}  // namespace
}  // namespace caravan::protocol
