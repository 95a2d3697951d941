#include "migration/cause.h"

#include <google/protobuf/text_format.h>
#include <gtest/gtest.h>

namespace caravan {
namespace {

std::string cause(const std::string& figures, const std::string& totals) {
  api::Migration status;
  EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(
      "source: 'a' destination: 'b' footprint_bytes: 4096000 " + figures + " timeline {" + totals +
          "}",
      &status));
  for (const auto& total : status.timeline().totals())
    status.mutable_timeline()->set_length_ms(status.timeline().length_ms() + total.length_ms());
  return cause_of_length(status);
}

const std::string kSending =
    "totals {state: COPYING length_ms: 4000} totals {state: LENT length_ms: 6000}";

TEST(Cause, IsWhatBoundedTheRate) {
  EXPECT_EQ(cause("link_busy_seconds: 9.5", kSending), "Of its time, 95% went on the link.");
  EXPECT_EQ(cause("link_busy_seconds: 1 destination_busy_seconds: 8", kSending),
            "Of its time, 80% went on the processors of b.");
  EXPECT_EQ(
      cause("link_busy_seconds: 3", kSending),
      "Of its time, 70% went on the processors of a, or round trips, and 30% went on the link.");
}

TEST(Cause, IsTheLimitOnlyIfTheLinkCameNearIt) {
  const std::string busy = "link_busy_seconds: 10 wire_bytes: 5000000 bandwidth_bits_per_s: ";
  EXPECT_EQ(cause(busy + "4000000", kSending),
            "Of its time, 100% went on the limit of 4.00 Mbit/s.");
  EXPECT_EQ(cause(busy + "40000000", kSending), "Of its time, 100% went on the link.");
}

TEST(Cause, IsTheWritersIfMostPagesWereSentAgain) {
  EXPECT_EQ(cause("link_busy_seconds: 10 pages_dirtied: 9000", kSending),
            "Of its time, 90% went on pages that the VMs wrote meanwhile.");
}

TEST(Cause, IsAWaitThatOutlastedTheCopy) {
  EXPECT_EQ(cause("link_busy_seconds: 10",
                  kSending + " totals {state: SUSPENDED waits_for: LINK length_ms: 30000}"),
            "Of its time, 75% went on a cut of the link, and 25% went on the link.");
  EXPECT_EQ(cause("", "totals {state: SUSPENDED waits_for: ETCD length_ms: 2000}"),
            "Of its time, 100% went on waiting for etcd.");
}

TEST(Cause, IsNotGivenForAMoment) {
  EXPECT_EQ(cause("", "totals {state: LENT length_ms: 999}"), "");
}

}  // namespace
}  // namespace caravan
