#include "registry/inventory.h"

#include "registry/calls_testing.h"
#include "registry/generation.h"
#include "registry/keys.h"
#include "registry/local_moves.h"
#include "security/testing.h"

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

class LocalMoves : public Inventories {
 protected:
  static calls::Deed deed(const std::string& from, uint64_t epoch, const std::string& to) {
    calls::Deed deed;
    deed.set_source(from);
    deed.set_destination(to);
    *deed.add_vms() = copy_on(from, epoch)[0];
    return deed;
  }

  static calls::Synced show(HostRegistry& host, const Vms& vms,
                            const std::vector<calls::Deed>& deeds,
                            Copy::State state = Copy::RESIDENT) {
    calls::Synced answer;
    for (int round = 0; round == 0 || (round < 10 && answer.again()); ++round) {
      calls::Sync request = take(host, vms, state);
      request.mutable_inventory()->mutable_deeds()->Add(deeds.begin(), deeds.end());
      answer = must(host.sync(request));
    }
    EXPECT_FALSE(answer.again());
    return answer;
  }

  const calls::Deed to_b_ = deed("a", 1, "b");
};

TEST_F(LocalMoves, TheDestinationAloneProvesOneOnceTheSourceIsAway) {
  EXPECT_THAT(show(b_, copy_on("b", 2), {to_b_}).unrecorded(), SizeIs(1));
  must(a_.sign_off());
  calls::Deed forged = to_b_;
  forged.set_disproved(true);
  show(b_, copy_on("b", 2), {forged, deed("a", 1, "c"), deed("a", 0, "b")});
  show(b_, copy_on("b", 2), {to_b_}, Copy::BUSY);
  show(b_, copy_on("b", 2), {to_b_}, Copy::STOPPED);
  show(c_, copy_on("c", 2), {to_b_});
  EXPECT_EQ(place(), "a@1");

  EXPECT_THAT(show(b_, copy_on("b", 2), {to_b_}).unrecorded(), IsEmpty());
  EXPECT_EQ(place(), "b@2");
  EXPECT_THAT(report(a_, {}).lost(), IsEmpty());
  EXPECT_THAT(must(store_->read({KeyRange::under(keys::finding_on("a"))})).entries, IsEmpty());
}

TEST_F(LocalMoves, TheLastHostProvesSeveral) {
  must(a_.sign_off());
  show(c_, copy_on("c", 5), {deed("b", 4, "c")});
  EXPECT_EQ(place(), "a@1");
  show(c_, copy_on("c", 5), {deed("a", 1, "c"), deed("a", 3, "b"), deed("b", 4, "c")});
  EXPECT_EQ(place(), "c@5");
}

TEST_F(LocalMoves, ASourceThatIsHeardFirstDoesNotCallTheVmLost) {
  show(a_, vms_, {to_b_});
  EXPECT_EQ(place(), "a@1");
  EXPECT_THAT(show(a_, {}, {deed("a", 1, "c"), to_b_}).lost(), IsEmpty());
  EXPECT_EQ(place(), "b@2");
  EXPECT_THAT(report(b_, {}).lost(), SizeIs(1));
}

TEST_F(LocalMoves, ASourceThatRunsTheVmRefutesItsDeed) {
  must(a_.sign_off());
  show(b_, copy_on("b", 2), {to_b_});
  EXPECT_THAT(report(a_, vms_).verdicts(), IsEmpty());
  EXPECT_EQ(place(), "a@1");
  show(b_, copy_on("b", 2), {to_b_});
  report(a_, vms_);
  EXPECT_THAT(show(b_, copy_on("b", 2), {to_b_}).verdicts(), Orders(Verdict::STOP));
}

TEST_F(LocalMoves, AnOldDiskOfTheSourceRefutesNothing) {
  must(a_.sign_off());
  show(b_, copy_on("b", 2), {to_b_});
  calls::Sync request = take(a_, vms_);
  request.mutable_inventory()->mutable_copies(0)->set_powered_off(true);
  EXPECT_THAT(must(a_.sync(request)).verdicts(), Orders(Verdict::STOP));
  EXPECT_EQ(place(), "b@2");
}

TEST_F(LocalMoves, ADeletionFollowsTheVmAndSparesItsNamesake) {
  must(registry_.tombstone_vms(vms_));
  must(a_.add_vms(copy_on("a", 1, /*uid=*/7)));
  EXPECT_THAT(report(a_, copy_on("a", 1, /*uid=*/7)).verdicts(), IsEmpty());
  EXPECT_THAT(show(c_, copy_on("c", 3), {to_b_, deed("b", 2, "c")}).verdicts(),
              Orders(Verdict::END));
  EXPECT_EQ(place(), "a@1");
}

TEST_F(LocalMoves, TheDeletionOfTheSourceEndsNoVmThatHadLeft) {
  must(a_.sign_off());
  must(registry_.tombstone_vms(vms_));
  must(registry_.remove_host(must(registry_.seize_host("a"))));
  EXPECT_THAT(show(b_, copy_on("b", 2), {to_b_}).verdicts(), Orders(Verdict::STOP));
  EXPECT_THAT(show(b_, copy_on("b", 2), {to_b_}, Copy::STOPPED).verdicts(), IsEmpty());
}

TEST_F(LocalMoves, ARevivalMeanwhileOutranksTheMove) {
  must(a_.sign_off());
  must(revive(c_, copy_on("c", 1 + kRevivalLeap)[0], 1));
  EXPECT_THAT(show(b_, copy_on("b", 2), {to_b_}).verdicts(), Orders(Verdict::STOP));
}

TEST_F(LocalMoves, OnlyTheSourceCanSignADeed) {
  const TestAuthority authority;
  const Security a = authority.of_host("a");
  calls::Inventory inventory;
  for (const Security& signer : {a, a, authority.of_host("b"), Security()})
    sign(*inventory.add_deeds() = to_b_, signer);
  inventory.mutable_deeds(1)->mutable_vms(0)->set_epoch(2);
  mark_forged_deeds(inventory, authority.of_member());
  std::vector<bool> disproved;
  for (const calls::Deed& each : inventory.deeds()) disproved.push_back(each.disproved());
  EXPECT_THAT(disproved, ElementsAre(false, true, true, true));
}

}  // namespace
}  // namespace caravan
