#include "registry/registry_testing.h"

namespace caravan {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

const auto kReplaced = FailsWith(Code::kAborted, "another agent has taken over host");
const auto kTimedOut = FailsWith(Code::kUnavailable, "timed out");

class HostsTest : public RegistryFixture {
 protected:
  bool alive(const std::string& host) { return must(registry_.host(host)).alive; }
};
ON_BOTH_STORES(HostsTest);

TEST_P(HostsTest, ListsHostsByName) {
  unruly_->repeats = true;
  start("a-1");
  must(registry_.sign_off(b_));
  must(registry_.cordon("c", "ada"));
  std::vector<std::string> seen;
  for (const HostEntry& host : must(registry_.hosts())) {
    seen.push_back(fmt::format("{} {} {}", host.record.name(), host.alive, host.cordoned));
  }
  EXPECT_THAT(seen, ElementsAre("a true false", "a-1 true false", "b false false", "c true true"));

  const auto unknown = FailsWith(Code::kNotFound, "no host is named 'x'; see `caravan host list`");
  EXPECT_THAT(registry_.host("x"), unknown);
  EXPECT_THAT(registry_.cordon("x", "ada"), unknown);
}

TEST_P(HostsTest, ARosterCountsOnlyWhileTheAgentThatWroteItIsAlive) {
  for (const Incarnation& host : {a_, b_, c_}) must(registry_.publish_roster(host, {}));
  must(registry_.sign_off(a_));
  start("b");
  EXPECT_THAT(must(registry_.rosters({"a", "b", "c"})), ElementsAre(testing::Key("c")));
}

TEST_P(HostsTest, ACordonIsInTheNameOfTheFirstToOrderIt) {
  must(registry_.cordon("a", "ada"));
  must(registry_.cordon("a", "bo"));
  EXPECT_EQ(must(registry_.host("a")).cordoned_by, "ada");
  must(registry_.uncordon("a"));
  EXPECT_EQ(must(registry_.host("a")).cordoned_by, "");
}

TEST_P(HostsTest, ARestartAtTheSameAddressTakesOverAtOnce) {
  must(registry_.cordon("a", "ada"));
  unruly_->repeats = true;
  const Incarnation next = start("a");
  EXPECT_EQ(next.number, a_.number + 1);

  EXPECT_THAT(registry_.keep_alive(a_), kReplaced);
  EXPECT_THAT(registry_.sign_off(a_), kReplaced);
  EXPECT_THAT(registry_.add_vms(a_, group_on(a_, 1)), kReplaced);
  const HostEntry host = must(registry_.host("a"));
  EXPECT_TRUE(host.alive && host.cordoned);
  EXPECT_EQ(host.record.incarnation(), next.number);
}

TEST_P(HostsTest, AnotherAddressMustWaitUntilTheLastIsMissed) {
  EXPECT_THAT(registry_.register_host(host_at("c", "192.0.2.2:1")),
              FailsWith(Code::kAlreadyExists, "already has an agent, at 192.0.2.1:7400"));
  must(registry_.sign_off(c_));
  must(registry_.register_host(host_at("c", "192.0.2.2:1")));
  EXPECT_THAT(registry_.keep_alive(c_), kReplaced);
}

TEST_P(HostsTest, AnAgentThatComesBackInTimeKeepsItsName) {
  must(registry_.sign_off(c_));
  EXPECT_FALSE(alive("c"));
  unruly_->before_next_write([&] { must(registry_.keep_alive(c_)); });
  EXPECT_THAT(registry_.register_host(host_at("c", "192.0.2.2:1")),
              FailsWith(Code::kAlreadyExists, ""));
  EXPECT_TRUE(alive("c"));
}

TEST_P(HostsTest, RivalsNeverShareAnIncarnation) {
  Incarnation rival;
  unruly_->before_next_write([&] {
    rival = start("d");
    must(registry_.sign_off(rival));
  });
  EXPECT_EQ(start("d").number, 2);
  EXPECT_EQ(rival.number, 1);
}

TEST_P(HostsTest, StayingAliveTakesOneRequestAlsoAfterALostReply) {
  must(registry_.sign_off(c_));
  unruly_->delay_next_write();
  EXPECT_THAT(registry_.keep_alive(c_), kTimedOut);
  unruly_->deliver();
  must(registry_.keep_alive(c_));

  const int before = unruly_->requests();
  must(registry_.keep_alive(c_));
  EXPECT_EQ(unruly_->requests(), before + 1);
  start("c");
  EXPECT_THAT(registry_.keep_alive(c_), kReplaced);
}

TEST_P(HostsTest, AnUncordonThatIsSentAgainLiftsNoLaterCordon) {
  must(registry_.cordon("a", "ada"));
  unruly_->before_next_write([&] {
    must(registry_.uncordon("a"));  // As the first run of that write, whose reply is lost.
    must(registry_.cordon("a", "bo"));
  });
  EXPECT_THAT(registry_.uncordon("a"), FailsWith(Code::kAborted, "cordoned again"));
  EXPECT_EQ(must(registry_.host("a")).cordoned_by, "bo");
}

TEST_P(HostsTest, ALateCordonDoesNotUndoALaterWord) {
  unruly_->delay_next_write();
  EXPECT_THAT(registry_.cordon("a", "ada"), kTimedOut);
  must(registry_.uncordon("a"));
  unruly_->deliver();
  EXPECT_FALSE(must(registry_.host("a")).cordoned);
}

using TemplatesTest = HostsTest;
ON_BOTH_STORES(TemplatesTest);

records::Template web(const std::string& digest) {
  records::Template record;
  record.set_name("web");
  record.set_digest(digest);
  record.set_pages(1);
  return record;
}

TEST_P(TemplatesTest, ANameMeansOneThingWhileAnyHostHoldsIt) {
  unruly_->repeats = true;
  must(registry_.hold_template(a_, web("11")));
  must(registry_.hold_template(b_, web("11")));
  must(registry_.drop_template(a_, "web"));
  EXPECT_THAT(registry_.hold_template(c_, web("22")), FailsWith(Code::kAlreadyExists, "host 'b'"));
  EXPECT_THAT(must(registry_.templates_held_by("a")), IsEmpty());
  EXPECT_THAT(must(registry_.templates_held_by("b")), ElementsAre("web"));

  must(registry_.drop_template(b_, "web"));
  EXPECT_THAT(registry_.find_template("web"), FailsWith(Code::kNotFound, "no template is named"));
  must(registry_.hold_template(c_, web("22")));
  EXPECT_EQ(must(registry_.find_template("web")).digest(), "22");
}

TEST_P(TemplatesTest, ARaceForANameHasOneWinner) {
  unruly_->before_next_write([&] { must(registry_.hold_template(b_, web("22"))); });
  EXPECT_THAT(registry_.hold_template(a_, web("11")), FailsWith(Code::kAlreadyExists, ""));

  unruly_->before_next_write([&] {
    must(registry_.drop_template(b_, "web"));
    must(registry_.hold_template(b_, web("33")));
  });
  EXPECT_THAT(registry_.hold_template(a_, web("22")), FailsWith(Code::kAlreadyExists, ""));
}

TEST_P(TemplatesTest, OfTwoLastHoldersThatLetGoAtOnceOneIsRefused) {
  must(registry_.hold_template(a_, web("11")));
  must(registry_.hold_template(b_, web("11")));
  EXPECT_THAT(registry_.drop_template_unless_last(c_, web("22"), always_vouches),
              FailsWith(Code::kFailedPrecondition, "last copy"));

  unruly_->before_next_write(
      [&] { must(registry_.drop_template_unless_last(b_, web("11"), always_vouches)); });
  EXPECT_THAT(registry_.drop_template_unless_last(a_, web("11"), always_vouches),
              FailsWith(Code::kFailedPrecondition, "last copy"));
  EXPECT_THAT(must(registry_.templates_held_by("a")), ElementsAre("web"));
  EXPECT_THAT(must(registry_.templates_held_by("b")), IsEmpty());
}

TEST_P(TemplatesTest, ACopyCountsOnlyIfItsHostVouchesAndStillHoldsIt) {
  for (const Incarnation& holder : {a_, b_, c_}) must(registry_.hold_template(holder, web("11")));
  const auto b_vouches_and_lets_go = [&](const std::string& host, const records::Template&) {
    return host == "b" && registry_.drop_template(b_, "web").ok();
  };
  EXPECT_THAT(registry_.drop_template_unless_last(a_, web("11"), b_vouches_and_lets_go),
              FailsWith(Code::kFailedPrecondition, "last copy"));
  must(registry_.drop_template_unless_last(a_, web("11"), always_vouches));
}

TEST_P(TemplatesTest, LateWritesDoNotUndoLaterOnes) {
  unruly_->delay_next_write();
  EXPECT_THAT(registry_.hold_template(a_, web("11")), kTimedOut);
  must(registry_.drop_template(a_, "web"));
  unruly_->deliver();
  EXPECT_THAT(must(registry_.templates_held_by("a")), IsEmpty());

  unruly_->delay_next_write();
  EXPECT_THAT(registry_.drop_template(a_, "web"), kTimedOut);
  must(registry_.hold_template(a_, web("11")));
  unruly_->deliver();
  EXPECT_THAT(must(registry_.templates_held_by("a")), ElementsAre("web"));
}

}  // namespace
}  // namespace caravan
