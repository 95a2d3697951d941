#include "registry/calls/inventory.h"

#include "registry/calls/calls_testing.h"
#include "registry/records/host_removal.h"
#include "registry/records/keys.h"
#include "registry/recovery/generation.h"

namespace caravan {
namespace {

using calls::Copy;
using calls::Verdict;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;
using Vms = std::vector<records::Vm>;

auto Orders(Verdict::Action action) {
  return ElementsAre(testing::Property(&Verdict::action, action));
}

Vms copy_on(const std::string& host, uint64_t epoch, uint64_t uid = 1) {
  Vms vms = group_on({host}, 1, "vm", uid);
  vms[0].set_epoch(epoch);
  return vms;
}

// Host a has vm0 in epoch 1, and every host has spoken.
class Inventories : public CallsFixture {
 protected:
  Inventories() {
    must(a_.add_vms(vms_ = copy_on("a", 1)));
    report(a_, vms_);
    report(b_, {});
    report(c_, {});
  }

  // As the host would take it now.
  static calls::Sync take(HostRegistry& host, const Vms& vms, Copy::State state = Copy::RESIDENT,
                          const std::string& migration = "") {
    const calls::Synced heard = must(host.sync());
    calls::Sync request;
    calls::Inventory& inventory = *request.mutable_inventory();
    inventory.set_taken_after(heard.revision());
    inventory.set_generation(heard.revision_in());
    request.set_templates_reported_in(heard.revision_in());
    for (const records::Vm& vm : vms) {
      Copy& copy = *inventory.add_copies();
      *copy.mutable_vm() = vm;
      copy.set_state(state);
      copy.set_migration(migration);
    }
    return request;
  }

  static calls::Synced report(HostRegistry& host, const Vms& vms,
                              Copy::State state = Copy::RESIDENT,
                              const std::string& migration = "") {
    for (int round = 0; round < 10; ++round) {
      calls::Synced answer = must(host.sync(take(host, vms, state, migration)));
      if (!answer.again()) return answer;
    }
    ADD_FAILURE() << "the registry asks for ever";
    return {};
  }

  // The records are as they are now, and whatever the hosts report has happened since.
  void restore() {
    records::Generation next;
    next.set_id(generations_ + 1);
    must(begin_generation(*store_, GenerationId{generations_++}, next));
  }

  std::vector<std::string> awaited() { return must(read_recovery(*store_)).awaited; }
  std::string place() {
    const std::optional<records::Vm> vm = must(registry_.record_of("vm0"));
    return vm ? fmt::format("{}@{}", vm->host(), vm->epoch()) : "nowhere";
  }
  Status revive(HostRegistry& agent, const records::Vm& vm, uint64_t seen) {
    return registry_.permit_revival(vm.host(), vm.name(), VmId{vm.uid()}, Epoch{seen},
                                    [&] { return agent.revive_vm(vm, Epoch{seen}, ""); });
  }

  uint64_t generations_ = 0;
};

TEST_F(Inventories, ADigestServesUntilTheRecordsChange) {
  calls::Sync brief;
  brief.set_inventory_digest(report(a_, vms_).inventory_digest());
  EXPECT_FALSE(must(a_.sync(brief)).wants_inventory());
  must(registry_.tombstone_vms(vms_));
  EXPECT_TRUE(must(a_.sync(brief)).wants_inventory());
  EXPECT_THAT(report(a_, vms_).verdicts(), Orders(Verdict::END));
}

TEST_F(Inventories, AnOldOneCallsNoNewVmLost) {
  const calls::Sync old = take(b_, {});
  const Vms made = group_on({"b"}, 1, "new", 2);
  must(b_.add_vms(made));
  for (int times = 0; times < 2; ++times) EXPECT_THAT(must(b_.sync(old)).lost(), IsEmpty());
  EXPECT_THAT(must(read_findings(*store_, made)), IsEmpty());
  EXPECT_THAT(report(b_, {}).lost(), SizeIs(1));
}

TEST_F(Inventories, AnOldOneBringsBackNoVmThatHasMovedOnAndBeenDeleted) {
  const calls::Sync old = take(a_, vms_);
  const records::Migration move = move_of(vms_, "m-1", {"b"});
  must(a_.open_migration(move));
  commit();
  must(registry_.tombstone_vms(copy_on("b", 2)));
  must(a_.sync(old));
  EXPECT_EQ(place(), "nowhere");
}

TEST_F(Inventories, ATombstoneStaysUntilAHostHasObeyedIt) {
  must(registry_.tombstone_vms(vms_));
  report(a_, {});  // It may be another machine under the same name.
  EXPECT_THAT(must(a_.tombstones()), SizeIs(1));
  const calls::Sync late = take(a_, vms_);
  calls::Sync obeyed = take(a_, {});
  obeyed.mutable_inventory()->add_ended(1);
  must(a_.sync(obeyed));
  EXPECT_THAT(must(a_.tombstones()), IsEmpty());
  must(a_.sync(late));
  EXPECT_EQ(place(), "nowhere");
}

TEST_F(Inventories, OutsideARecoveryNoClaimTakesAVmFromAHostThatIsAway) {
  must(a_.sign_off());
  EXPECT_THAT(report(c_, copy_on("c", 9)).unrecorded(), ElementsAre("vm0"));
  EXPECT_THAT(report(start("a"), vms_).verdicts(), IsEmpty());
  EXPECT_THAT(report(c_, copy_on("c", 9)).verdicts(), Orders(Verdict::STOP));
  EXPECT_EQ(place(), "a@1");
}

TEST_F(Inventories, ButItsOwnersWordLetsItGo) {
  report(c_, copy_on("c", 2));
  EXPECT_THAT(report(a_, {}).lost(), IsEmpty());
  report(c_, copy_on("c", 2));
  EXPECT_EQ(place(), "c@2");
  report(a_, {});
  EXPECT_THAT(must(read_findings(*store_, vms_)), IsEmpty());
}

TEST_F(Inventories, AThirdHostGetsNoVmWhileItsMigrationIsOpen) {
  const records::Migration move = move_of(vms_, "m-1", {"b"});
  must(a_.open_migration(move));
  commit();
  must(b_.list_arrivals("m-1", {{"vm0"}}));
  EXPECT_THAT(report(b_, {}).lost(), IsEmpty());
  EXPECT_THAT(report(c_, copy_on("c", 9)).verdicts(), IsEmpty());  // So a true copy runs on.
  EXPECT_THAT(must(a_.decision("m-1")).gone, IsEmpty());
  must(a_.close_migration(move.status(), /*overwrite=*/true));
  report(c_, copy_on("c", 9));
  EXPECT_EQ(place(), "c@9");
}

TEST_F(Inventories, ASourceDoesNotGetBackWhatACommitHasGivenAway) {
  must(a_.open_migration(move_of(vms_, "m-1", {"b"})));
  const calls::Sync claim = take(a_, copy_on("a", 9));
  store_->before_next_write([&] { commit(); });
  must(a_.sync(claim));
  report(a_, copy_on("a", 9));
  EXPECT_EQ(place(), "b@2");
}

TEST_F(Inventories, ACopyThatARevivalHasPassedOverIsStoppedThoughTheVmIsDeleted) {
  must(revive(c_, copy_on("c", 9)[0], 1));
  EXPECT_THAT(report(a_, vms_).verdicts(), Orders(Verdict::STOP));
  must(registry_.tombstone_vms(copy_on("c", 9)));
  EXPECT_THAT(report(a_, vms_).verdicts(), Orders(Verdict::STOP));
  EXPECT_EQ(place(), "nowhere");
}

TEST_F(Inventories, InARecoveryTheLaterCopyWinsWhicheverHostSpeaksFirst) {
  restore();
  EXPECT_THAT(report(a_, vms_).verdicts(), IsEmpty());
  EXPECT_THAT(report(b_, copy_on("b", kRevivalLeap)).verdicts(), IsEmpty());
  EXPECT_THAT(report(a_, vms_).verdicts(), Orders(Verdict::STOP));
  EXPECT_THAT(report(c_, copy_on("c", 2)).verdicts(), Orders(Verdict::STOP));
  EXPECT_THAT(awaited(), ElementsAre("c"));  // Until it has obeyed.
  report(c_, copy_on("c", 2), Copy::STOPPED);
  EXPECT_THAT(awaited(), IsEmpty());
}

TEST_F(Inventories, AndTheEarlierCopysMigrationIsCalledOff) {
  restore();
  report(a_, vms_);
  must(a_.open_migration(move_of(vms_, "m-1", {"c"})));
  EXPECT_THAT(report(a_, vms_, Copy::LEAVING, "m-1").verdicts(), IsEmpty());
  report(b_, copy_on("b", kRevivalLeap));
  EXPECT_THAT(report(a_, vms_, Copy::LEAVING, "m-1").verdicts(), Orders(Verdict::CALL_OFF));
}

TEST_F(Inventories, ButNotOverAnOperatorsOrderInThatRecovery) {
  restore();
  report(a_, vms_, Copy::STOPPED);
  must(revive(a_, copy_on("a", 9)[0], 1));
  EXPECT_THAT(report(b_, copy_on("b", kRevivalLeap)).verdicts(), Orders(Verdict::STOP));
  EXPECT_EQ(place(), "a@9");
}

TEST_F(Inventories, ADeletionReachesAHostThatHasYetToSpeak) {
  restore();
  report(a_, {});
  must(registry_.tombstone_vms(vms_));
  EXPECT_THAT(report(b_, copy_on("b", 2)).verdicts(), Orders(Verdict::STOP));
  restore();
  EXPECT_THAT(report(b_, copy_on("b", 2)).verdicts(), Orders(Verdict::STOP));
  EXPECT_EQ(place(), "nowhere");
}

TEST_F(Inventories, NothingIsLostFreeOrMissingWhileAHostIsAwaited) {
  restore();
  report(c_, {});
  EXPECT_THAT(report(a_, {}).lost(), IsEmpty());
  const Vms made = group_on({"a"}, 1, "new", 2);
  const auto waits = FailsWith(Code::kFailedPrecondition, "from b; see `caravan etcd recovery`");
  EXPECT_THAT(a_.check_names_free(made), waits);
  EXPECT_THAT(a_.add_vms(made), waits);
  EXPECT_THAT(registry_.vm("new0"), waits);
  must(give_up_host(*store_, "b"));
  EXPECT_THAT(report(a_, {}).lost(), SizeIs(1));
  must(a_.add_vms(made));
}

TEST_F(Inventories, AVmIsNotLostWhileAnotherHostHasItInQuarantine) {
  report(b_, copy_on("b", 2), Copy::STOPPED);
  EXPECT_THAT(report(a_, {}).lost(), IsEmpty());
  report(b_, {});
  EXPECT_THAT(report(a_, {}).lost(), SizeIs(1));
}

TEST_F(Inventories, ADamagedRecordIsWrittenAnew) {
  must(
      store_->transact({.writes = {{keys::vm("vm0"), "\xff"}, {keys::vm_on("a", "vm0"), "\xff"}}}));
  report(a_, vms_);
  EXPECT_EQ(place(), "a@1");
}

TEST_F(Inventories, ThousandsOfVmsAreRecordedLostAndDeleted) {
  Vms many = group_on({"b"}, 2 * kMaxGroup + 1, "many");
  for (uint64_t uid = 100; records::Vm & vm : many) vm.set_uid(++uid);
  report(b_, many);
  EXPECT_THAT(must(b_.own_vms()), SizeIs(many.size()));
  restore();
  report(a_, vms_);
  report(c_, {});
  EXPECT_THAT(report(b_, {}).lost(), SizeIs(many.size()));
  must(b_.tombstone_vms(many));
  EXPECT_THAT(report(b_, {}).lost(), IsEmpty());
}

TEST_F(Inventories, ARealMoveOutranksTheRestoredGuessOfAHostsDeletion) {
  must(a_.sign_off());
  const Revision now = must(store_->read({KeyRange::only(keys::unused())})).revision;
  must(remove_host(*store_, {.host = "a", .since = now, .vms = vms_, .heirs = {{"vm0", "b"}}}));
  restore();
  EXPECT_THAT(report(c_, copy_on("c", 1)).verdicts(), Orders(Verdict::STOP));
  EXPECT_THAT(report(c_, copy_on("c", 2)).verdicts(), IsEmpty());
  EXPECT_EQ(must(registry_.vm("vm0")).host(), "c");
}

}  // namespace
}  // namespace caravan
