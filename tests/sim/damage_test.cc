// Memory that changes behind the system's back. The damage must reach neither a client nor the
// other host's copy, and the report must say where it is.

#include "sim/stage.h"

namespace caravan::sim {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class Damage : public Stage {
 protected:
  static constexpr uint32_t kPage = 3;
  static constexpr size_t kByte = 1000;  // Clients write only the start of a page.

  // The oracle objects to the damage itself, so these tests judge for themselves.
  Damage() { violation_expected = true; }

  std::byte& byte_of(const std::string& vm, Machine& machine, uint32_t page = kPage) {
    return copy(vm, machine).arena().write(frame(vm, machine, page))[kByte];
  }
  void flip(const std::string& vm, Machine& machine, uint32_t page = kPage) {
    byte_of(vm, machine, page) ^= std::byte{1};
  }

  // Lends the guests, and lands `kPage`, while neither host's audit makes progress.
  void lend_unaudited(const Names& group) {
    start(group, Options::POSTCOPY);
    AWAIT(count(Kind::kReady) == 1);
    source.holds_thread =
        destination.holds_thread = [](std::string_view thread, Gap) { return thread == "work"; };
    AWAIT(count(Kind::kRunning) > 0 && landed(group[0], kPage));
  }
  // Lends the guests and has them pass the audit. The destination has leave, but no etcd.
  void lend_audited(const Names& group) {
    held = every(Kind::kLeave);
    start(group, Options::POSTCOPY);
    AWAIT(count(Kind::kLeave) == 1);
    ++etcd_cuts(destination);
    release();
    AWAIT(copy(group[0], destination).is(Standing::kInDoubt));
  }

  // The request goes unanswered on loan. At most it is executed at home.
  void expect_withheld(bool (Client::*request)(uint32_t, Duration), const std::string& vm,
                       Duration patience = kPatience) {
    Client asker = client(vm);
    EXPECT_FALSE((asker.*request)(kPage, patience) && asker.answered_on_loan());
  }

  void expect_abort_naming(const std::string& vm, uint32_t page = kPage) {
    ASSERT_EQ(finish(), api::Migration::ABORTED);
    EXPECT_THAT(move->ending->reason(), HasSubstr("the memory of VM " + vm));
    EXPECT_THAT(move->ending->reason(), testing::EndsWith(fmt::format("in page {}", page)));
  }
  void expect_whole_at_home(const std::string& vm) {
    EXPECT_TRUE(copy(vm, source).is(Standing::kResident));
    EXPECT_EQ(world.oracle.lives().at(vm).find_difference(copy(vm, source)), "");
    EXPECT_THAT(move->ending->suspect_vms(), testing::Not(testing::Contains(vm)));
  }

  const Names vms = make_guests(2);
};

TEST_F(Damage, DoesNotGoBackWithAWriteElsewhereInThePage) {
  ASSERT_TRUE(write(vms[0], kPage));
  lend_unaudited({vms[0]});
  flip(vms[0], destination);
  expect_withheld(&Client::write, vms[0]);
  expect_abort_naming(vms[0]);
  expect_whole_at_home(vms[0]);
}

TEST_F(Damage, IsNotServedThoughThePageWasSoundWhenItWasLastRead) {
  lend_unaudited({vms[0]});
  ASSERT_TRUE(read(vms[0], kPage));
  flip(vms[0], destination);
  expect_withheld(&Client::read, vms[0]);
  expect_abort_naming(vms[0]);
  expect_whole_at_home(vms[0]);
}

TEST_F(Damage, DoesNotGoBackThoughThePageWasSoundWhenItWasLastWritten) {
  lend_unaudited({vms[0]});
  ASSERT_TRUE(write(vms[0], kPage));
  flip(vms[0], destination);
  expect_withheld(&Client::write, vms[0]);
  expect_abort_naming(vms[0]);
  expect_whole_at_home(vms[0]);
}

TEST_F(Damage, DoesNotGoBackWithAPageThatFaultedAndIsYetToBeWritten) {
  lend_unaudited({vms[0]});
  flip(vms[0], destination);
  Copy& lent = copy(vms[0], destination);
  lent.region().dirty_log().mark(PageNumber{kPage});
  (void)read(vms[0], kPage + 1);
  expect_abort_naming(vms[0]);
  expect_whole_at_home(vms[0]);
}

TEST_F(Damage, IsNoticedInALineThatDoesNotGoBack) {
  lend_unaudited({vms[0]});
  ASSERT_TRUE(write(vms[0], kPage));
  EXPECT_EQ(count([](const Crossing& crossing) {
              const auto& all = crossing.header.checkpoints().checkpoints();
              return all.size() == 1 && std::ranges::count(all[0].lines(), 1) == 1;
            }),
            1);

  destination.holds_thread = [](std::string_view thread, Gap) {
    return thread == "work" || thread == "bulk-out";
  };
  expect_withheld(&Client::write, vms[0], 20ms);
  flip(vms[0], destination);
  expect_abort_naming(vms[0]);
  expect_whole_at_home(vms[0]);
}

TEST_F(Damage, IsNotLeftOnTheSourceByAnAbortThatComesBeforeTheAuditsVerdict) {
  lend_unaudited({vms[0]});
  flip(vms[0], destination);
  expect_withheld(&Client::write, vms[0]);
  (void)cancel(*move);
  EXPECT_EQ(finish(), api::Migration::ABORTED);
  expect_whole_at_home(vms[0]);
}

TEST_F(Damage, ToASharedFrameHarmsNoneOfItsGuests) {
  lend_unaudited(vms);
  AWAIT(copy(vms[1], destination).may_execute());
  ASSERT_EQ(frame(vms[0], destination, kPage), frame(vms[1], destination, kPage));
  ASSERT_TRUE(read(vms[0], kPage));
  flip(vms[0], destination);
  expect_withheld(&Client::write, vms[1]);
  expect_abort_naming(vms[1]);
  for (const std::string& vm : vms) expect_whole_at_home(vm);
}

TEST_F(Damage, ToATemplateThatTheDestinationLinksStaysThere) {
  ASSERT_TRUE(create_template(destination, image).ok());
  lend_unaudited({vms[0]});
  ASSERT_EQ(count(share(kPage)), 0);
  flip(vms[0], destination);
  expect_withheld(&Client::write, vms[0]);
  expect_abort_naming(vms[0]);
  expect_whole_at_home(vms[0]);
}

TEST_F(Damage, OnTheSourceIsNotHiddenByACheckpointThatWouldReplaceThePage) {
  lend_unaudited({vms[0]});
  ASSERT_TRUE(write(vms[0], kPage));
  flip(vms[0], source);
  expect_withheld(&Client::write, vms[0]);
  expect_abort_naming(vms[0]);
}

TEST_F(Damage, ToAPageThatNobodyUsesIsFoundAndNamedByTheAudit) {
  lend_unaudited({vms[0]});
  flip(vms[0], destination);
  ASSERT_TRUE(write(vms[0], kPage + 1));
  expect_abort_naming(vms[0]);
  expect_whole_at_home(vms[0]);
}

TEST_F(Damage, ToSeveralPagesIsReportedAsARange) {
  lend_unaudited({vms[0]});
  AWAIT(landed(vms[0], kPage + 1));
  flip(vms[0], destination);
  flip(vms[0], destination, kPage + 1);
  EXPECT_EQ(finish(), api::Migration::ABORTED);
  EXPECT_THAT(move->ending->reason(), HasSubstr("within pages 0 to 31"));
}

TEST_F(Damage, ThatIsFoundAfterLeaveStillAbortsIfTheSourceIsFirstToEtcd) {
  lend_audited({vms[0]});
  flip(vms[0], destination);
  expect_withheld(&Client::write, vms[0]);
  expect_abort_naming(vms[0]);
  expect_whole_at_home(vms[0]);
  cut_etcd(0);
}

TEST_F(Damage, ThatIsFoundTooLateToStopTheCommitMakesItsGuestSuspect) {
  ASSERT_TRUE(write(vms[0], kPage));
  lend_audited(vms);
  ++etcd_cuts(source);
  flip(vms[0], destination);
  expect_withheld(&Client::read, vms[0], kWithinLease);
  --etcd_cuts(destination);
  AWAIT(count(Kind::kWord) == 1);
  --etcd_cuts(source);

  EXPECT_EQ(finish(), api::Migration::COMMITTED);
  EXPECT_THAT(move->ending->suspect_vms(), ElementsAre(vms[0]));
  ASSERT_EQ(move->ending->mismatches_size(), 1);
  EXPECT_EQ(move->ending->mismatches(0).first_page(), kPage);
}

// The first guest has committed, and the second is on loan without its last page.
class DamageAfterARound : public Damage {
 protected:
  void SetUp() override {
    constexpr uint32_t kLatePage = 9;
    ASSERT_TRUE(write(vms[1], kLatePage));
    options.set_commit_each(true);
    held = private_page(kLatePage);
  }
  void commit_the_first() {
    start(vms, Options::POSTCOPY);
    AWAIT(count(Kind::kWord) == 1 && landed(vms[1], kPage));
  }
};

TEST_F(DamageAfterARound, ToASharedFrameMakesTheGuestThatHasCommittedSuspect) {
  commit_the_first();
  flip(vms[1], destination);
  expect_withheld(&Client::read, vms[1]);
  expect_abort_naming(vms[1]);
  expect_whole_at_home(vms[1]);
  EXPECT_THAT(move->ending->suspect_vms(), ElementsAre(vms[0]));
}

TEST_F(DamageAfterARound, ToAPrivateFrameMakesNobodySuspect) {
  commit_the_first();
  ASSERT_TRUE(write(vms[1], kPage));
  flip(vms[1], destination);
  expect_withheld(&Client::read, vms[1]);
  expect_abort_naming(vms[1]);
  EXPECT_THAT(move->ending->committed_vms(), ElementsAre(vms[0]));
  EXPECT_THAT(move->ending->suspect_vms(), IsEmpty());
}

}  // namespace
}  // namespace caravan::sim
