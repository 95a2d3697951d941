// What a peer with a good certificate can try, and the fuzzer is too slow or too random to find.

#include <gmock/gmock.h>

#include "exchange.h"

namespace caravan {
namespace {

using testing::HasSubstr;

class HostilePeer : public testing::Test {
 protected:
  void TearDown() override { exchange_->end(); }

  void begin(const std::string& refusal = "") {
    api::MigrationOptions options;
    options.set_mode(api::MigrationOptions::POSTCOPY);
    exchange_.emplace(hosts_, options, refusal);
  }

  // Runs until a message of this kind is in flight.
  wire::Header& intercept(wire::Header::KindCase kind) {
    for (int rounds = 0; rounds < kEnoughRounds; ++rounds) {
      exchange_->round();
      for (size_t name = 0; name < Exchange::kStreams; ++name) {
        for (Message& message : exchange_->stream(name).in_flight) {
          if (message.header.kind_case() == kind) return message.header;
        }
      }
    }
    throw std::runtime_error("the message was never sent");
  }

  void forge(Exchange::StreamName name, const wire::Header& header) {
    exchange_->stream(name).to.consume(exchange_->stream(name).lane, {header});
  }

  void cut_and_relink() {
    exchange_->cut();
    exchange_->relink();
  }

  api::Migration outcome() {
    for (int rounds = 0; rounds < kEnoughRounds; ++rounds) exchange_->round();
    return exchange_->source().status();
  }

  static constexpr int kEnoughRounds = 200;  // For a guest to come home, rest and go again.
  Exchange::Hosts hosts_;
  std::optional<Exchange> exchange_;
};

// The fuzzer counts on this to reach the last phases.
TEST_F(HostilePeer, LeftAloneTheExchangeCommits) {
  begin();
  EXPECT_EQ(outcome().state(), api::Migration::COMMITTED);
}

TEST_F(HostilePeer, WhereverItIsCutTheExchangeGoesOnAndCommits) {
  for (int rounds = 0; rounds < 12; ++rounds) {
    if (exchange_) exchange_->end();
    begin();
    for (int round = 0; round < rounds; ++round) exchange_->round();
    cut_and_relink();
    const api::Migration status = outcome();
    EXPECT_EQ(status.state(), api::Migration::COMMITTED) << rounds << ": " << status.reason();
    EXPECT_EQ(status.shared_frames_resent(), 0) << rounds;
  }
}

class Sounding : public HostilePeer {
 protected:
  void deliver_accept() {
    Exchange::Stream& back = exchange_->stream(Exchange::kControlBack);
    while (sends(Exchange::kControlForward)) continue;
    hosts_.world.time += kTickInterval;
    while (!back.in_flight.empty()) exchange_->deliver(back);
  }

  bool sends(Exchange::StreamName name) { return exchange_->produce(exchange_->stream(name)); }
};

TEST_F(Sounding, AHeartbeatGoesAheadOfTheCopy) {
  begin();
  intercept(wire::Header::kAccept);
  deliver_accept();
  EXPECT_FALSE(sends(Exchange::kBulkForward));
  ASSERT_TRUE(sends(Exchange::kControlForward));
  EXPECT_TRUE(exchange_->stream(Exchange::kControlForward).in_flight.back().header.has_heartbeat());
  EXPECT_EQ(outcome().state(), api::Migration::COMMITTED);
}

TEST_F(HostilePeer, CannotFillAZeroPageOfAHeldTemplate) {
  // The source's own copy of the template is forged, so that the audit passes.
  TemplateIndex& forged = hosts_.source.host().store().templates();
  const TemplateSlot slot = *forged.slot_of(Victim::kHeld);
  begin();
  const FrameId frame =
      hosts_.source.host().find("one")->memory().identify(PageNumber{Victim::kHeldPages + 1});
  forged.set_held(slot, false);
  forged.insert({slot, PageNumber{Victim::kHeldPages - 1}}, frame);
  forged.set_held(slot, true);

  EXPECT_EQ(outcome().state(), api::Migration::COMMITTED);
  EXPECT_EQ(
      hosts_.destination.host().store().templates().find(Victim::kHeld)->frames.slots().back(),
      kZeroFrame);
}

// With commits guest by guest, the source would go on to send those pages, from freed frames.
TEST_F(HostilePeer, CannotPassTheAuditWithoutThePages) {
  begin();
  const wire::Header remembered = intercept(wire::Header::kDigests);
  exchange_->end();

  begin();
  intercept(wire::Header::kRenew);
  Exchange::Stream& back = exchange_->stream(Exchange::kControlBack);
  while (!back.in_flight.empty()) exchange_->deliver(back);
  exchange_->pass(kTickInterval);  // The guests are handed over, and none of their pages is sent.
  while (exchange_->source().work()) continue;
  forge(Exchange::kBulkBack, remembered);
  EXPECT_THAT(outcome().reason(), HasSubstr("digests that were not expected"));
}

TEST_F(HostilePeer, CannotKeepGuestsBusyAfterACancel) {
  begin();
  intercept(wire::Header::kRunning);
  exchange_->source().tell(protocol::GiveUp{"cancelled"});
  wire::Header heartbeat;
  for (Duration waited{}; waited < 2 * kSilenceLimit; waited += 100ms) {
    heartbeat.mutable_heartbeat()->set_echo_ns(hosts_.world.now().time_since_epoch().count());
    forge(Exchange::kControlBack, heartbeat);
    exchange_->pass(100ms);
  }
  EXPECT_TRUE(exchange_->source().finished());
}

TEST_F(HostilePeer, CannotPileUpAnswersThatItDoesNotRead) {
  begin();
  intercept(wire::Header::kHandover);
  wire::Header recall;
  recall.mutable_recall()->set_loan(1);
  for (int i = 0; i < 1'000'000; ++i) forge(Exchange::kControlForward, recall);
  EXPECT_FALSE(exchange_->destination().link_up());
  exchange_->pass(kDefaultResumeWithin);
  EXPECT_THAT(exchange_->destination().reason(), HasSubstr("does not read"));
}

TEST_F(HostilePeer, CannotReturnPagesThatAGuestDoesNotHave) {
  begin();
  intercept(wire::Header::kRunning);
  wire::Header returned;
  returned.mutable_returned()->set_loan(1);
  returned.mutable_returned()->mutable_written()->add_pages(Victim::kGuestPages);
  forge(Exchange::kControlBack, returned);
  EXPECT_THAT(outcome().reason(), HasSubstr("there is no page"));
}

TEST_F(HostilePeer, CannotRecallAGuestThatIsNotOfTheGroup) {
  begin();
  intercept(wire::Header::kRunning);
  wire::Header recall;
  recall.mutable_recall()->set_guest(2);
  forge(Exchange::kControlForward, recall);
  EXPECT_THAT(outcome().reason(), HasSubstr("there is no VM 2"));
}

TEST_F(HostilePeer, CannotCommitByClaimingWhatWasLostWithALink) {
  begin();
  intercept(wire::Header::kFrames);
  cut_and_relink();
  wire::Resumed& resumed = *intercept(wire::Header::kResumed).mutable_resumed();
  resumed.set_stamps_settled(UINT32_MAX);
  resumed.add_later_stamps(UINT32_MAX);
  EXPECT_NE(outcome().state(), api::Migration::COMMITTED);
}

TEST_F(HostilePeer, CannotPileUpFetches) {
  begin();
  intercept(wire::Header::kRunning);
  wire::Header fetch;
  fetch.mutable_fetch()->add_pages()->mutable_pages()->Resize(2'000'000, 0);
  forge(Exchange::kControlBack, fetch);
  EXPECT_THAT(outcome().reason(), HasSubstr("a fetch that no VM can be waiting for"));
}

TEST_F(HostilePeer, CannotPutAnythingItLikesInLogsAndRecords) {
  begin();
  wire::Header abort;
  abort.mutable_abort()->set_reason("\x1b[2J\n" + std::string(2'000'000, 'x'));
  forge(Exchange::kControlBack, abort);
  forge(Exchange::kControlForward, abort);
  for (const std::string& reason : {outcome().reason(), exchange_->destination().reason()}) {
    EXPECT_EQ(reason.substr(0, 6), "?[2J?x");
    EXPECT_LT(reason.size(), 10'000);
  }
}

TEST(HostilePeers, TheTablesOfAllOffersTogetherAreBounded) {
  Exchange::Hosts hosts;
  const auto refusal_by = [](Destination& destination) {
    Message message;
    wire::Offer::Guest& guest = *message.header.mutable_offer()->add_guests();
    guest.set_name("vast");
    guest.set_pages(20 << 20);  // 160 MiB of tables, where 256 MiB are allowed.
    destination.consume(Lane::kControl, message);
    return destination.reason();
  };
  const Destination::Ticket ticket{"m-1", "a", "b", {{"vast"}}};
  Destination first(hosts.destination.host(), ticket, [](Duty) {});
  Destination second(hosts.destination.host(), ticket, [](Duty) {});
  EXPECT_EQ(refusal_by(first), "");
  EXPECT_THAT(refusal_by(second), HasSubstr("other VMs and migrations"));
}

TEST_F(HostilePeer, ADestinationThatCouldNotReadTheRecordSaysSo) {
  begin("etcd did not answer");
  EXPECT_THAT(outcome().reason(), HasSubstr("etcd did not answer"));
}

}  // namespace
}  // namespace caravan
