// A Sender and a Receiver on their own, with the test in place of the link.

#include <gmock/gmock.h>

#include "boundary/heap_guest.h"
#include "migration/transfer/receiver.h"
#include "migration/transfer/sender.h"

namespace caravan {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr GuestIndex kGuest{0};
constexpr uint32_t kPages = 8;
constexpr uint32_t kShares = 2;  // Each is mapped twice, in the first pages. The rest are private.

class TransferTest : public testing::Test, public Environment {
 protected:
  Instant now() const override { return Instant{1h}; }
  void unlocked(absl::FunctionRef<void()> work) override { work(); }
  void yield() override {}

  void SetUp() override {
    here.push_back(
        from.create({"one", VmId{1}, Epoch{1}, kPages, "", Standing::kResident}).value());
    there.push_back(to.create({"one", VmId{1}, Epoch{2}, kPages, "", Standing::kArriving}).value());
    ASSERT_TRUE(from.launch(here[kGuest]).ok());
    here[kGuest]->start();
    map_shares();
    for (uint32_t page = 2 * kShares; page < kPages; ++page) write(page, 1);

    sender.emplace(from, here, /*sharing=*/true);
    while (sender->survey_some()) continue;
    wire::Offer offer;
    sender->describe(offer);
    receiver.emplace(to, there, reservation, offer);
    ASSERT_TRUE(sender->accept(receiver->link()).ok());
    while (receiver->place_some().value()) continue;
  }

  void map_shares() {
    Reservation unreserved(from.store());
    Pins shares(from.store());
    while (shares.size() < kShares) {
      const auto fill = static_cast<std::byte>(shares.size() + 1);
      std::ranges::fill(from.store().arena().write(shares.add_new(unreserved).value()), fill);
    }
    for (const uint32_t first : {0U, kShares})
      here[kGuest]->memory().map(PageNumber{first}, shares.frames());
  }

  void write(uint32_t page, uint8_t value) {
    Reservation unreserved(from.store());
    ASSERT_TRUE(here[kGuest]->allow_write(PageNumber{page}, Access::kWrite, unreserved));
    ASSERT_TRUE(HeapGuest::of(*here[kGuest]).write(PageNumber{page}, value));
  }

  // Each of these makes a message, which is lost unless it is delivered.
  Message map() {
    Message message;
    EXPECT_TRUE(sender->pack_map(message));
    return message;
  }
  Message frames(size_t most = kPages) {
    Sender::Batch batch(*sender, most);
    batch.add_shares();
    for (int heat = 0; heat < kHeats; ++heat) batch.add_pages(kGuest, heat);
    Message message;
    EXPECT_TRUE(batch.pack(message));
    return message;
  }
  Message stale() {
    Message message;
    sender->harvest(kGuest, *message.header.mutable_stale());
    sender->stamp(*message.header.mutable_stale());
    return message;
  }

  void deliver(const Message& message) {
    const wire::Header& header = message.header;
    if (header.has_map()) return note(receiver->install(header.map()), header.map().stamp());
    if (header.has_stale()) return note(receiver->forget(header.stale()), header.stale().stamp());
    note(receiver->land(header.frames(), message.payload), header.frames().stamp());
  }
  void note(const Status& landing, uint32_t stamp) {
    ASSERT_TRUE(landing.ok() && landed.insert(stamp)) << landing;
  }

  void relink() {
    wire::Resumed resumed;
    landed.describe(resumed);
    sender->resume(resumed);
  }

  std::vector<uint32_t> absent_pages() const {
    std::vector<uint32_t> pages;
    for (uint32_t page = 0; page < kPages; ++page) {
      if (!there[kGuest]->memory().present(PageNumber{page})) pages.push_back(page);
    }
    return pages;
  }

  void expect_whole() {
    ASSERT_THAT(absent_pages(), IsEmpty());
    const auto bytes_of = [](const Group& group, uint32_t page) {
      HeapGuest::Bytes bytes;
      group[kGuest]->memory().read(std::array{PageNumber{page}})->copy_to(bytes);
      return bytes;
    };
    for (uint32_t page = 0; page < kPages; ++page)
      EXPECT_TRUE(bytes_of(here, page) == bytes_of(there, page)) << "page " << page;
    EXPECT_EQ(sender->frames_left(), 0);
    EXPECT_EQ(receiver->shares_resent(), 0);
  }

  HeapBackend backend;
  Hypervisor from{*this, FrameStore::create(64).value(), backend};
  Hypervisor to{*this, FrameStore::create(64).value(), backend};
  Group here;
  Group there;
  Reservation reservation{to.store()};
  std::optional<Sender> sender;
  std::optional<Receiver> receiver;
  StampsLanded landed;
};

TEST_F(TransferTest, WhatAGuestWaitsForOvertakesAllThatWasChosenAhead) {
  deliver(map());
  Sender::Batch batch(*sender, /*message_pages=*/1, /*messages=*/kPages);
  batch.add_shares();
  for (int heat = 0; heat < kHeats; ++heat) batch.add_pages(kGuest, heat);
  batch.enqueue();
  for (const PageNumber page : {PageNumber{kPages - 1}, PageNumber{kShares - 1}}) {
    ASSERT_FALSE(there[kGuest]->memory().present(page));
    sender->hurry(kGuest, page);
    Message message;
    ASSERT_TRUE(sender->packer().pack(*sender->packer().take(), message));
    deliver(message);
    EXPECT_TRUE(there[kGuest]->memory().present(page));
  }
}

TEST_F(TransferTest, ALostMapIsSentAgainAndOneThatLandedIsNot) {
  map();
  relink();
  deliver(map());
  relink();
  Message another;
  EXPECT_FALSE(sender->pack_map(another));
  deliver(frames());
  expect_whole();
}

TEST_F(TransferTest, OnlyTheFramesThatWereLostAreSentAgain) {
  deliver(map());
  deliver(frames(1));
  frames(2);  // A share and a private page.
  deliver(frames());
  relink();
  deliver(stale());
  EXPECT_EQ(sender->frames_left(), 2);
  deliver(frames());
  EXPECT_EQ(sender->counts().shares_sent, kShares);
  expect_whole();
}

TEST_F(TransferTest, ALostStaleIsRepeatedUntilItLands) {
  deliver(map());
  deliver(frames());
  write(0, 9);
  write(5, 9);
  for (int links = 0; links < 2; ++links) {
    stale();
    relink();
  }
  deliver(stale());
  EXPECT_THAT(absent_pages(), ElementsAre(0, 5));
  deliver(frames());
  expect_whole();
}

TEST_F(TransferTest, AnOldCopyDoesNotOutliveTheLossOfANewerOne) {
  deliver(map());
  const Message old = frames();
  write(5, 9);
  stale();
  frames();
  deliver(old);
  relink();
  deliver(stale());
  EXPECT_THAT(absent_pages(), ElementsAre(5));
  deliver(frames());
  expect_whole();
}

TEST_F(TransferTest, DistrustedPagesAreForgottenAndSentAgainEvenIfTheyWereShared) {
  deliver(map());
  deliver(frames());
  wire::Pages written;
  for (const uint32_t page : {1, 6}) written.add_pages(page);
  sender->distrust(written);
  deliver(stale());
  EXPECT_THAT(absent_pages(), ElementsAre(1, 6));
  deliver(frames());
  expect_whole();
}

TEST_F(TransferTest, APageCannotDifferFromBytesThatItNeverHad) {
  deliver(map());
  wire::Frames frames;
  frames.set_stamp(2);
  frames.add_private_pages()->add_pages(5);
  frames.add_differences()->add_bases(Base{Base::Kind::kStale}.code());
  Payload no_lines;
  no_lines.resize(sizeof(Lines));
  std::ranges::fill(no_lines.bytes(), std::byte{0});
  EXPECT_THAT(message_of(receiver->land(frames, no_lines)), testing::HasSubstr("is not here"));
  EXPECT_FALSE(there[kGuest]->memory().present(PageNumber{5}));
}

TEST_F(TransferTest, AfterARollBackEveryWriteFaultsAgain) {
  deliver(map());
  deliver(frames());
  ASSERT_TRUE(to.launch(there[kGuest]).ok());
  there[kGuest]->execution().set_lease(kNever);
  there[kGuest]->start();
  HeapGuest& lent = HeapGuest::of(*there[kGuest]);
  receiver->seal(kGuest);
  receiver->unprotect(kGuest, 0, kPages);
  EXPECT_TRUE(lent.write(PageNumber{5}, 9));

  receiver->unseal(kGuest);
  receiver->seal(kGuest);
  EXPECT_FALSE(lent.write(PageNumber{5}, 9));
}

TEST_F(TransferTest, AGroupIsRefusedIfTheIndexCouldNotNameItsTemplate) {
  wire::Offer offer;
  sender->describe(offer);
  wire::Offer::Template& offered = *offer.add_templates();
  offered.set_name("new");
  offered.set_pages(1);
  offered.set_mapped(std::string(1, 1));
  TemplateIndex& index = to.store().templates();
  const auto hold_up_to = [&](size_t count) {
    while (index.entries().size() < count)
      index.set_held(index.open({fmt::format("t{}", index.entries().size()), "d", 1}).value(),
                     true);
  };
  hold_up_to(TemplateIndex::kMaxHeld);
  EXPECT_TRUE(Receiver::validate(offer, to).ok());
  EXPECT_TRUE(index.open({"new", "", 1}).has_value());
  index.set_held(index.open({"other", "", 1}).value(), true);
  hold_up_to(TemplateIndex::kMaxTemplates);
  EXPECT_EQ(Receiver::validate(offer, to).code(), Code::kResourceExhausted);
}

}  // namespace
}  // namespace caravan
