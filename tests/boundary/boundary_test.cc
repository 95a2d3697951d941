// The real Source and Destination, moving a kind of guest that the product does not have.

#include <gtest/gtest.h>

#include <map>

#include "boundary/heap_guest.h"
#include "hypervisor/recount.h"
#include "migration/destination.h"
#include "migration/source.h"

namespace caravan {
namespace {

using Options = api::MigrationOptions;
using namespace protocol;

constexpr uint32_t kPages = 600;
constexpr uint32_t kSharedPages = 200;  // The first. As many are private, and the rest are zeros.

// Whatever a guest must hold after the writes that it has made, wherever it made them.
struct Model {
  std::vector<HeapGuest::Bytes> memory{kPages};
  std::string state = std::string(HeapGuest::kStateBytes, '\0');
  uint32_t writes = 0;

  // Every other write is to a private page, as are all while it pauses, when no fault is served.
  PageNumber next_page(bool pausing) const {
    const uint32_t spread = writes * 37;
    return PageNumber{pausing || writes % 2 == 0 ? kSharedPages + spread % kSharedPages
                                                 : spread % kPages};
  }
  uint8_t next_value() const { return static_cast<uint8_t>(writes % 255 + 1); }
  void write(PageNumber page) {
    memory[raw(page)][next_value()] = std::byte{next_value()};
    state[state.size() - 1 - raw(page)] = static_cast<char>(next_value());
    ++writes;
  }
};

class BoundaryTest : public testing::Test, public Environment {
 protected:
  Instant now() const override { return time; }
  void unlocked(absl::FunctionRef<void()> work) override { work(); }
  void yield() override {}

  void SetUp() override {
    Reservation unreserved(from.store());
    while (shared.size() < kSharedPages) {
      const auto fill = static_cast<std::byte>(shared.size() + 1);
      std::ranges::fill(from.store().arena().write(shared.add_new(unreserved).value()), fill);
    }
  }

  void add_guest(const std::string& name, const std::string& boot) {
    const auto vm =
        from.create({name, VmId{1}, Epoch{1}, kPages, boot, Standing::kResident}).value();
    Model& model = models[name];
    vm->memory().map(PageNumber{0}, shared.frames());
    for (uint32_t page = 0; page < kSharedPages; ++page)
      model.memory[page].fill(static_cast<std::byte>(page + 1));
    ASSERT_TRUE(from.launch(vm).ok());
    vm->start();
    Reservation unreserved(from.store());
    for (uint32_t page = kSharedPages; page < 2 * kSharedPages; ++page) {
      ASSERT_TRUE(vm->allow_write(PageNumber{page}, Access::kWrite, unreserved));
      ASSERT_TRUE(HeapGuest::of(*vm).write(PageNumber{page}, 7));
      model.memory[page][7] = std::byte{7};
      model.state[model.state.size() - 1 - page] = 7;
    }
    group.push_back(vm);
  }

  void begin(Options::Mode mode) {
    shared.drop(kSharedPages);
    Source::Order order;
    order.status.set_id("m-1");
    order.options.set_mode(mode);
    Destination::Ticket ticket{.id = "m-1"};
    ticket.resume_within = resume_within(order.options);
    for (const auto& vm : group) ticket.guests.push_back({vm->name(), VmId{1}, Epoch{2}});
    source.emplace(from, order, group, [](Duty) {});
    destination.emplace(to, ticket, [](Duty) {});
  }

  // A millisecond, in which each guest tries a write, and each lane carries a message.
  void step() {
    time += 1ms;
    for (Hypervisor* host : {&from, &to}) run_guests(*host);
    for (const Lane lane : {Lane::kControl, Lane::kBulk}) {
      carry(*source, *destination, lane);
      carry(*destination, *source, lane);
    }
    for (Participant* end : std::array<Participant*, 2>{&*source, &*destination}) {
      end->work();
      if (time.time_since_epoch() % kTickInterval == 0s) end->tick();
      if (const std::optional<Request> request = end->registry_request(); request && etcd_answers)
        end->tell(std::visit([](const auto& each) { return answer(each); }, *request));
    }
    if (source->finished()) destination->link_failed(error(Code::kUnavailable, "it hung up"));
  }

  void run_guests(Hypervisor& host) {
    host.tidy_some();
    for (const auto& vm : host.copies()) {
      HeapGuest::of(*vm).notice_time();
      if (vm->metadata().standing == Standing::kGone) continue;
      Model& model = models[vm->name()];
      const bool pausing = vm->execution().run_state() == Execution::RunState::kPausing;
      const PageNumber page = model.next_page(pausing);
      if (writing && HeapGuest::of(*vm).write(page, model.next_value())) {
        model.write(page);
        if (pausing) ++writes_while_pausing;
        if (&host == &to && vm->metadata().standing != Standing::kResident) ++writes_on_loan;
      }
      host.guest_signalled(*vm);
    }
  }

  void carry(Participant& sender, Participant& receiver, Lane lane) {
    Message message;
    if (!sender.produce(lane, message)) return;
    if (&sender == &*destination && message.header.has_heartbeat())
      tally = message.header.heartbeat().tally();
    for (const auto& handed : message.header.handover().guests()) last_loan = handed.loan();
    tamper(message);
    receiver.consume(lane, message);
  }

  // Without its digests no guest can commit, so each stays on loan.
  static void drop_digests(Message& message) {
    if (message.header.has_digests()) message.fill_with_padding(0);
  }

  // Every message is lost for a while, and then there is a new link.
  void cut_for(Duration outage) {
    const auto before = std::exchange(tamper, [](Message& lost) { lost.fill_with_padding(0); });
    run_until([&, end = time + outage] { return time >= end; });
    tamper = before;
    source->link_failed(error(Code::kUnavailable, "cut"));
    destination->link_failed(error(Code::kUnavailable, "cut"));
    destination->relinked();
    source->relinked();
  }

  static Event answer(const Record& record) { return Recorded{record.round.number}; }
  static Event answer(const Decide& decide) {
    return Decided{decide.round.number, decide.proposal};
  }
  static Event answer(const List& list) { return Listed{list.round.number, list.arrivals}; }
  static Event answer(const Vouch& vouch) { return Vouched{vouch.round.number}; }
  static Event answer(const auto&) { return Reachable{}; }

  bool run_until(const std::function<bool()>& done) {
    for (const Instant limit = time + 20s; time < limit && !done();) step();
    return done();
  }
  api::Migration finish() {
    EXPECT_TRUE(run_until([&] {
      return source->finished() && destination->finished() && !from.dismantling() &&
             !to.dismantling();
    }));
    return source->status();
  }

  void expect_guests_whole_on(Hypervisor& host) {
    writing = false;
    for (const auto& [name, model] : models) {
      const std::shared_ptr<Vm> vm = host.find(name);
      ASSERT_TRUE(vm && vm->metadata().standing == Standing::kResident && !vm->stopped());
      const Vm::Stop stop(*vm);
      ASSERT_TRUE(run_until([&] { return vm->stopped(); }));
      EXPECT_TRUE(vm->execution().save_state() == model.state) << name;
      for (uint32_t page = 0; page < kPages; ++page) {
        HeapGuest::Bytes bytes;
        vm->memory().read(std::array{PageNumber{page}})->copy_to(bytes);
        ASSERT_TRUE(bytes == model.memory[page]) << name << " page " << page;
      }
    }
    // Only shared frames are in the arena, and there is one of each.
    EXPECT_LE(host.store().used(), kSharedPages);
    const Recount::Findings recount = Recount::of(host);
    EXPECT_EQ(recount.leaked + recount.wrong, 0);
    const FrameStore& other = (&host == &from ? to : from).store();
    EXPECT_EQ(other.used() + other.reserved(), 0);
  }

  Instant time{1h};
  HeapBackend backend;
  Hypervisor from{*this, FrameStore::create(4096).value(), backend};
  Hypervisor to{*this, FrameStore::create(4096).value(), backend};
  Pins shared{from.store()};
  Group group;
  std::optional<Source> source;
  std::optional<Destination> destination;

  std::map<std::string, Model> models;
  bool etcd_answers = true;
  bool writing = true;
  uint32_t writes_while_pausing = 0;
  uint32_t writes_on_loan = 0;
  uint32_t last_loan = 0;
  wire::Tally tally;
  std::function<void(Message&)> tamper = [](Message&) {};
};

TEST_F(BoundaryTest, GuestsThatCannotBeLentStayPausedUntilTheCommitAndArriveWhole) {
  add_guest("one", "");
  add_guest("two", "");
  begin(Options::RELAY);
  const api::Migration status = finish();

  EXPECT_EQ(status.state(), api::Migration::COMMITTED) << status.reason();
  EXPECT_EQ(status.pages_verified(), 2 * kPages);
  EXPECT_LE(status.shared_frames_sent(), kSharedPages);
  EXPECT_EQ(status.checkpoints(), 0);
  EXPECT_EQ(writes_on_loan, 0);
  EXPECT_GT(writes_while_pausing, 0);
  EXPECT_GT(to.store().used(), kSharedPages / 2);
  expect_guests_whole_on(to);
}

TEST_F(BoundaryTest, OneGuestThatCannotBeLentKeepsItsGroupFromALoan) {
  add_guest("one", HeapGuest::kLendable);
  add_guest("two", "");
  begin(Options::POSTCOPY);
  EXPECT_EQ(finish().state(), api::Migration::COMMITTED);
  EXPECT_EQ(writes_on_loan, 0);
  expect_guests_whole_on(to);
}

TEST_F(BoundaryTest, TheAuditFindsDamageOutsideTheArena) {
  add_guest("one", "");
  writing = false;
  tamper = [](Message& message) {
    if (!message.header.frames().private_pages().empty())
      message.payload.bytes().back() ^= std::byte{1};
  };
  begin(Options::PRECOPY);
  const api::Migration status = finish();

  EXPECT_EQ(status.state(), api::Migration::ABORTED);
  EXPECT_EQ(status.mismatches_size(), 1);
  expect_guests_whole_on(from);
}

TEST_F(BoundaryTest, AGuestWithoutAReadSetIsLentAndWhatThatCostsIsMeasured) {
  add_guest("one", HeapGuest::kLendable);
  add_guest("two", HeapGuest::kLendable);
  begin(Options::POSTCOPY);
  etcd_answers =
      false;  // Or the loan could be over before a heartbeat has told of its first pause.
  ASSERT_TRUE(run_until([&] { return tally.checkpoint_pause_us() > 0; }));
  etcd_answers = true;
  const api::Migration status = finish();

  EXPECT_EQ(status.state(), api::Migration::COMMITTED) << status.reason();
  EXPECT_GT(writes_on_loan, 0);
  EXPECT_GT(status.faults(), 0);
  EXPECT_GT(status.checkpoints(), 0);
  EXPECT_GE(tally.checkpoint_pause_us() * 1us, HeapGuest::kPauseTime);
  EXPECT_LE(tally.checkpoint_pause_us() * 1us, 2 * HeapGuest::kPauseTime);
  expect_guests_whole_on(to);
}

TEST_F(BoundaryTest, ALentGuestComesBackWithEveryWriteThatAClientHeardOf) {
  add_guest("one", HeapGuest::kLendable);
  tamper = drop_digests;
  begin(Options::POSTCOPY);
  ASSERT_TRUE(run_until([&] { return writes_on_loan >= 100; }));
  writing = false;
  ASSERT_TRUE(
      run_until([&] { return HeapGuest::of(*from.find("one")).replies() == writes_on_loan; }));

  source->tell(GiveUp{"cancelled"});
  EXPECT_EQ(finish().state(), api::Migration::ABORTED);
  expect_guests_whole_on(from);
}

TEST_F(BoundaryTest, AGuestThatIsRecalledGentlyLosesNoWriteAndIsLentAgain) {
  add_guest("one", HeapGuest::kLendable);
  tamper = drop_digests;
  begin(Options::POSTCOPY);
  ASSERT_TRUE(run_until([&] { return writes_on_loan >= 100; }));
  source->tell(Wanted{GuestIndex{0}});
  ASSERT_TRUE(run_until([&] { return !from.find("one")->stopped(); }));
  EXPECT_EQ(HeapGuest::of(*from.find("one")).replies(), writes_on_loan);

  tamper = [](Message&) {};
  const api::Migration status = finish();
  EXPECT_EQ(status.state(), api::Migration::COMMITTED) << status.reason();
  EXPECT_EQ(last_loan, 2);
  expect_guests_whole_on(to);
}

TEST_F(BoundaryTest, WhatALentGuestWroteBehindACutLinkIsUndone) {
  add_guest("one", HeapGuest::kLendable);
  tamper = drop_digests;
  begin(Options::POSTCOPY);
  ASSERT_TRUE(run_until([&] { return writes_on_loan >= 100; }));
  writing = false;
  HeapGuest& lent = HeapGuest::of(*to.find("one"));
  ASSERT_TRUE(
      run_until([&] { return HeapGuest::of(*from.find("one")).replies() == writes_on_loan; }));

  // The model does not have this write, and no client may hear of it.
  ASSERT_TRUE(run_until([&] { return lent.write(PageNumber{kSharedPages}, 0xff); }));
  cut_for(1s);
  EXPECT_FALSE(from.find("one")->stopped());
  EXPECT_EQ(HeapGuest::of(*from.find("one")).replies(), writes_on_loan);

  tamper = [](Message&) {};
  const api::Migration status = finish();
  EXPECT_EQ(status.state(), api::Migration::COMMITTED) << status.reason();
  EXPECT_EQ(last_loan, 2);
  expect_guests_whole_on(to);
}

TEST_F(BoundaryTest, ACopyGoesOnOverOneLinkAfterAnother) {
  add_guest("one", "");
  add_guest("two", "");
  begin(Options::PRECOPY);
  for (uint64_t frames = 100; frames <= 500; frames += 200) {
    ASSERT_TRUE(run_until([&] { return destination->bytes_received() > frames * kPageBytes; }));
    cut_for(15ms);
  }
  const api::Migration status = finish();

  EXPECT_EQ(status.state(), api::Migration::COMMITTED) << status.reason();
  EXPECT_EQ(status.pages_verified(), 2 * kPages);
  EXPECT_EQ(status.shared_frames_resent(), 0);
  expect_guests_whole_on(to);
}

}  // namespace
}  // namespace caravan
