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

  api::Migration outcome() {
    for (int rounds = 0; rounds < kEnoughRounds; ++rounds) exchange_->round();
    return exchange_->source().status();
  }

  static constexpr int kEnoughRounds = 20;
  Exchange::Hosts hosts_;
  std::optional<Exchange> exchange_;
};

// The fuzzer counts on this to reach the last phases.
TEST_F(HostilePeer, LeftAloneTheExchangeCommits) {
  begin();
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
  intercept(wire::Header::kReady);
  Exchange::Stream& back = exchange_->stream(Exchange::kControlBack);
  while (!back.in_flight.empty()) exchange_->deliver(back);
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
  wire::Header handover;
  handover.mutable_handover();
  for (int i = 0; i < 1'000'000; ++i) forge(Exchange::kControlForward, handover);
  EXPECT_THAT(exchange_->destination().reason(), HasSubstr("does not read"));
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

TEST_F(HostilePeer, ADestinationThatCouldNotReadTheRecordSaysSo) {
  begin("etcd did not answer");
  EXPECT_THAT(outcome().reason(), HasSubstr("etcd did not answer"));
}

}  // namespace
}  // namespace caravan
