// P13. The oracle holds each guest that runs against its twin, its clients and its epoch in etcd,
// so a save that is stale, torn or resumed twice is a violation.

#include "sim/stage.h"

namespace caravan::sim {
namespace {

using api::Migration;
using Condition = SaveNote::Condition;
using testing::HasSubstr;

class Saving : public Stage {
 protected:
  // Two from a template, and a clone of one of those.
  Names make_family(double writes_per_s = 300) {
    CHECK(create_template(source, image).ok());
    WorkloadSpec spec{.set = fmt::format("set{}", world.oracle.lives().size()),
                      .private_fraction = 0.3,
                      .writes_per_s = writes_per_s,
                      .reads_per_s = 0};
    Names vms = create_set(source, image, spec, 2).value();
    spec.set += "-clone";
    spec.private_fraction = 0;
    vms.push_back(clone_set(source, vms[0], spec, 1).value().at(0));
    for (const std::string& vm : vms) world.oracle.lives().at(vm).may_be_saved = true;
    return vms;
  }

  Migration save() {
    Names vms;
    for (const auto& [name, vm] : source.agent().hypervisor().vms()) vms.push_back(name);
    return sim::save(source, vms);
  }
  Status resume(const std::string& vm, bool force = false) {
    return sim::resume(source, vm, force);
  }

  // Lets the agent do all that it does by itself.
  void restart() {
    source.restart();
    CHECK(world.await([&] { return source.healthy() || source.agent().process().dead; }, 1min));
    const auto at_rest = [&] {
      return source.agent().process().dead || source.save_disk.list()->empty();
    };
    world.await(at_rest, 5s, 20ms);
    world.scheduler.sleep(100ms);
  }
  void reboot() {
    source.crash();
    restart();
  }
  void reboot_with(const SaveDisk::Image& disk) {
    source.crash();
    source.save_disk.put_back(disk);
    restart();
  }

  std::shared_ptr<Vm> find(const std::string& vm) { return source.agent().hypervisor().find(vm); }
  std::optional<Condition> condition(const std::string& name) {
    const auto vm = find(name);
    return vm && vm->saved ? std::optional(vm->saved->condition) : std::nullopt;
  }
  bool runs(const std::string& vm) {
    return find(vm) && find(vm)->alive() && read(vm, 0) && write(vm, 0);
  }
  ptrdiff_t running(const Names& vms) {
    return std::ranges::count_if(vms, [&](const auto& vm) { return runs(vm); });
  }
  // Each frame is numbered by its first page.
  std::vector<size_t> sharing(const Names& vms) {
    std::map<FrameId, size_t> numbers;
    std::vector<size_t> pages;
    for (const std::string& vm : vms) {
      for (uint32_t page = kClientPages; page < image.pages; ++page)
        pages.push_back(numbers.emplace(frame(vm, source, page), numbers.size()).first->second);
    }
    return pages;
  }
  void clear_away(const Names& vms) {
    for (const std::string& vm : vms) ASSERT_EQ(remove(source, vm), ok());
    ASSERT_TRUE(world.await([&] { return source.save_disk.list()->empty(); }, 5s, 20ms));
  }

  // A step is either side of an operation of the disk, or a release of the lock by a save's thread.
  void at_step(int step, const std::function<void()>& fault) {
    steps_left = step;
    const auto count = [this, fault] {
      if (steps_left-- != 0) return;
      world.scheduler.spawn(fault);
      world.scheduler.sleep(1ms);
    };
    source.save_disk.on_step = [count] { return count(), ok(); };
    source.on_unlock = [this, count] {
      if (std::string_view(world.scheduler.thread_name()).starts_with("save")) count();
    };
  }
  bool struck() {
    const bool was_struck = std::exchange(steps_left, INT_MAX) < 0;
    world.scheduler.sleep(1ms);  // The fault has a thread of its own.
    return was_struck;
  }

  int steps_left = INT_MAX;
};

TEST_F(Saving, VmsOutliveAPowerCutWithTheirBytesAndTheirSharing) {
  const Names vms = make_family(/*writes_per_s=*/0);
  ASSERT_EQ(running(vms), 3);
  const std::vector<size_t> before = sharing(vms);
  const uint32_t frames = source.agent().hypervisor().store().used();

  const Migration status = save();
  ASSERT_EQ(status.state(), Migration::COMMITTED) << status.reason();
  EXPECT_EQ((status.shared_frames_sent() + status.private_pages_sent()) * kPageBytes,
            status.footprint_bytes());
  EXPECT_EQ(status.pages_verified(), 3 * image.pages);
  world.scheduler.sleep(5s);
  EXPECT_EQ(condition(vms[0]), Condition::kSound);
  EXPECT_EQ(source.agent().hypervisor().store().used(), image.pages);

  reboot();
  EXPECT_EQ(running(vms), 3);
  EXPECT_EQ(sharing(vms), before);
  EXPECT_EQ(source.agent().hypervisor().store().used(), frames);
  EXPECT_TRUE(source.save_disk.image().empty());
}

enum class Fault { kAgentKilled, kPowerCut, kBoth };

class Killed : public Saving, public testing::WithParamInterface<Fault> {
 protected:
  void arm(int step) {
    at_step(step,
            [this] { GetParam() == Fault::kPowerCut ? source.crash() : source.kill_agent(); });
  }
  // Guests that run on without their agent take writes, which no save may undo.
  void recover(const Names& vms) {
    if (GetParam() != Fault::kBoth) return restart();
    world.scheduler.sleep(6s);
    for (const std::string& vm : vms) write(vm, 0);
    reboot();
  }
};

TEST_P(Killed, AtEveryStepOfASave) {
  std::set<ptrdiff_t> outcomes;
  for (int step = 0;; ++step) {
    SCOPED_TRACE(step);
    const Names vms = make_family(/*writes_per_s=*/40);
    ASSERT_EQ(running(vms), 3);
    arm(step);
    const Migration status = save();
    const bool was_struck = struck();
    if (!was_struck) {
      ASSERT_EQ(status.state(), Migration::COMMITTED) << status.reason();
    }
    was_struck ? recover(vms) : reboot();
    const ptrdiff_t survivors = running(vms);
    const bool owed = status.state() == Migration::COMMITTED || GetParam() == Fault::kAgentKilled;
    ASSERT_TRUE(survivors == 3 || (!owed && source.agent().hypervisor().vms().empty()));
    if (!was_struck) break;
    outcomes.insert(survivors);
    ASSERT_NO_FATAL_FAILURE(clear_away(vms));
  }
  EXPECT_TRUE(outcomes.contains(3));
}

TEST_P(Killed, AtEveryStepOfAResume) {
  int forced = 0;
  for (int step = 0;; ++step) {
    SCOPED_TRACE(step);
    const Names vms = make_family(/*writes_per_s=*/40);
    ASSERT_EQ(running(vms), 3);
    ASSERT_EQ(save().state(), Migration::COMMITTED);
    const Life& life = world.oracle.lives().at(vms[0]);
    const uint64_t epoch = life.record->epoch();
    const Time saved_at = world.scheduler.now();
    source.crash();
    arm(step);
    restart();
    if (!struck()) break;
    world.scheduler.sleep(100ms);
    const bool spent = life.record->epoch() > epoch && GetParam() != Fault::kAgentKilled;
    recover(vms);
    if (spent && condition(vms[0]) == Condition::kSpent) {
      ASSERT_EQ(running(vms), 0);
      if (!life.free_since(saved_at)) {
        ASSERT_EQ(resume(vms[0], /*force=*/true), ok());
      }
      forced += runs(vms[0]) ? 1 : 0;
    }
    // Once they have run, they share their host's fate again.
    const ptrdiff_t survivors = running(vms);
    ASSERT_TRUE(survivors == 3 || (survivors == 0 && spent && life.free_since(saved_at)));
    ASSERT_NO_FATAL_FAILURE(clear_away(vms));
  }
  EXPECT_EQ(forced > 0, GetParam() != Fault::kAgentKilled);
}

INSTANTIATE_TEST_SUITE_P(Saving, Killed,
                         testing::Values(Fault::kAgentKilled, Fault::kPowerCut, Fault::kBoth));

TEST_F(Saving, AnErrorAtAnyStepOfTheDiskLeavesTheVmsRunningOrSaved) {
  const Names vms = make_family(/*writes_per_s=*/2);
  source.save_disk.on_step = [&] {
    return steps_left-- == 0 ? error(Code::kInternal, "an I/O error") : ok();
  };
  for (int step = 0;; ++step) {
    SCOPED_TRACE(step);
    steps_left = step;
    const Migration status = save();
    if (status.state() != Migration::COMMITTED) {
      EXPECT_THAT(status.reason(), HasSubstr("an I/O error"));
    } else if (!resume(vms[0]).ok()) {
      ASSERT_EQ(resume(vms[0]), ok());
    }
    ASSERT_EQ(running(vms), 3);
    ASSERT_TRUE(world.await([&] { return source.save_disk.list()->empty(); }, 5s, 20ms));
    if (!struck()) break;
  }
}

// The file gets its name, and from then on the disk answers only with errors. No member answers.
class FailingDisk : public Saving {
 protected:
  void fail_at_the_commit(bool agent_dies) {
    vms = make_family(/*writes_per_s=*/2);
    for (const std::string& vm : vms) world.oracle.lives().at(vm).epoch_may_lead = true;
    ASSERT_EQ(running(vms), 3);
    cut_etcd(1);
    source.save_disk.on_step = [this, agent_dies, struck = false]() mutable {
      if (!source.save_disk.keeps(vms[0])) return ok();
      if (agent_dies && !std::exchange(struck, true)) {
        world.scheduler.spawn([this] { source.kill_agent(); });
        world.scheduler.sleep(1ms);
      }
      return error(Code::kInternal, "an I/O error");
    };
    ASSERT_NE(save().state(), Migration::COMMITTED);
    if (agent_dies) source.restart();
    world.scheduler.sleep(20s);
  }

  void lose_power_with_a_sound_disk() {
    source.crash();
    source.save_disk.on_step = ok;
    cut_etcd(0);
    restart();
  }

  Names vms;
};

class FileInDoubt : public FailingDisk, public testing::WithParamInterface<bool> {
  void SetUp() override { fail_at_the_commit(/*agent_dies=*/GetParam()); }
};

TEST_P(FileInDoubt, NoWriteIsTakenThatTheFileWouldUndo) {
  for (const std::string& vm : vms) write(vm, 0);
  lose_power_with_a_sound_disk();
  EXPECT_EQ(running(vms), 3);
}

TEST_P(FileInDoubt, TheVmsRunOnceTheRegistryHasOutdatedTheFile) {
  ASSERT_EQ(running(vms), 0);
  cut_etcd(0);
  world.scheduler.sleep(20s);
  ASSERT_EQ(running(vms), 3);
  lose_power_with_a_sound_disk();
  EXPECT_EQ(condition(vms[0]), Condition::kSpent);
  clear_away(vms);
}

TEST_P(FileInDoubt, TheVmsRunOnceTheDiskHasDroppedTheFile) {
  ASSERT_EQ(running(vms), 0);
  source.save_disk.on_step = ok;
  world.scheduler.sleep(5s);
  EXPECT_EQ(running(vms), 3);
  EXPECT_FALSE(source.save_disk.keeps(vms[0]));
  cut_etcd(0);
}

TEST_F(FailingDisk, AnOperatorCanRunVmsThatAreInDoubt) {
  fail_at_the_commit(/*agent_dies=*/false);
  ASSERT_EQ(running(vms), 0);
  EXPECT_THAT(message_of(resume(vms[0])), HasSubstr("--force"));
  ASSERT_EQ(resume(vms[0], /*force=*/true), ok());
  EXPECT_TRUE(runs(vms[0]));
  source.save_disk.on_step = ok;
  cut_etcd(0);
}

INSTANTIATE_TEST_SUITE_P(Saving, FileInDoubt, testing::Bool());

TEST_F(Saving, AnAgentThatStandsStillAtAnyStepSavesNothingStale) {
  const Names vms = make_family(/*writes_per_s=*/2);
  ASSERT_EQ(running(vms), 3);
  int aborted = 0;
  for (int step = 0;; ++step) {
    SCOPED_TRACE(step);
    at_step(step, [&] {
      ++source.agent().process().freezes;
      world.scheduler.sleep(6s);
      for (const std::string& vm : vms) client(vm).read(1, 10ms);
      world.scheduler.thaw(source.agent().process());
    });
    const bool saved = save().state() == Migration::COMMITTED;
    const bool was_struck = struck();
    aborted += saved ? 0 : 1;
    if (saved) {
      ASSERT_EQ(resume(vms[0]), ok());
    }
    ASSERT_EQ(running(vms), 3);
    if (!was_struck) break;
  }
  EXPECT_GT(aborted, 0);
}

TEST_F(Saving, AnOldDiskRunsNothingThatHasResumedMovedOrBeenDeleted) {
  const Names vms = make_family();
  ASSERT_EQ(save().state(), Migration::COMMITTED);
  const SaveDisk::Image old = source.save_disk.image();
  reboot();
  ASSERT_EQ(running(vms), 3);
  start({vms[1]}, Options::PRECOPY);
  ASSERT_EQ(finish(), Migration::COMMITTED);
  ASSERT_EQ(remove(source, vms[2]), ok());
  world.scheduler.sleep(10s);  // Its tombstone goes too.

  reboot_with(old);
  world.scheduler.sleep(2min);
  EXPECT_EQ(running(vms), 0);
  EXPECT_THAT(message_of(resume(vms[0])), HasSubstr("resumed before"));
  EXPECT_NE(resume(vms[1]), ok());
  EXPECT_NE(resume(vms[2]), ok());
  ASSERT_EQ(remove(source, vms[0]), ok());
  for (const std::string& vm : {vms[1], vms[2]}) {
    EXPECT_FALSE(find(vm)->alive());
    EXPECT_NE(resume(vm, /*force=*/true), ok());
    EXPECT_EQ(discard(source, vm), ok());
  }
  AWAIT(source.save_disk.image().empty());
}

TEST_F(Saving, TheOthersResumeWithoutOneThatWasDeletedWhileItsHostWasOff) {
  const Names vms = make_family();
  ASSERT_EQ(save().state(), Migration::COMMITTED);
  source.crash();
  remove_by_force(world, vms[0]);
  restart();
  EXPECT_EQ(find(vms[0]), nullptr);
  EXPECT_EQ(running(vms), 2);
  EXPECT_TRUE(source.save_disk.image().empty());
}

TEST_F(Saving, ADeletionDuringTheLoadWins) {
  const Names vms = make_family();
  ASSERT_EQ(save().state(), Migration::COMMITTED);
  const Time saved_at = world.scheduler.now();
  source.crash();
  source.restart();
  ASSERT_TRUE(world.await([&] { return copy(vms[0], source).is(Standing::kArriving); }, 1min));
  remove_by_force(world, vms[0]);
  restart();
  EXPECT_FALSE(world.oracle.lives().at(vms[0]).free_since(saved_at));
  EXPECT_EQ(running(vms), 2);
}

TEST_F(Saving, LostAnswersOfTheRegistryCostOnlyTime) {
  const Names vms = make_family(/*writes_per_s=*/2);
  for (int round = 0; round < 40; ++round) {
    ASSERT_EQ(save().state(), Migration::COMMITTED);
    source.crash();
    world.etcd.trouble(source.name()) = {.timeouts = 1, .stale_reads = round % 2};
    source.restart();
    world.scheduler.sleep(30s);
    world.etcd.trouble(source.name()) = {};
    ASSERT_TRUE(world.await([&] { return source.healthy() && running(vms) == 3; }, 2min, 1s));
  }
}

TEST_F(Saving, WithoutTheRegistryTheyWaitForAnOperatorAndStillResumeOnce) {
  const Names vms = make_family();
  cut_etcd(1);
  ASSERT_EQ(save().state(), Migration::COMMITTED);
  const SaveDisk::Image old = source.save_disk.image();
  EXPECT_THAT(message_of(resume(vms[0])), HasSubstr("--force"));
  ASSERT_EQ(running(vms), 0);

  for (const std::string& vm : vms) world.oracle.lives().at(vm).epoch_may_lead = true;
  ASSERT_EQ(resume(vms[0], /*force=*/true), ok());
  cut_etcd(0);
  world.scheduler.sleep(20s);
  ASSERT_EQ(running(vms), 3);
  reboot_with(old);
  EXPECT_EQ(running(vms), 0);
  EXPECT_EQ(condition(vms[0]), Condition::kSpent);
  clear_away(vms);
}

TEST_F(Saving, AnUnattendedHostResumesItsOwnFileWithoutTheRegistryAndNoCopyOfIt) {
  const Names vms = make_family();
  for (const std::string& vm : vms) world.oracle.lives().at(vm).epoch_may_lead = true;
  source.resumes_unattended = true;
  ASSERT_EQ(save().state(), Migration::COMMITTED);
  const SaveDisk::Image copied = source.save_disk.image();
  cut_etcd(1);
  source.crash();
  source.restart();
  world.scheduler.sleep(15s);
  ASSERT_EQ(running(vms), 3);

  source.crash();
  source.save_disk.put_back(copied);
  source.restart();
  world.scheduler.sleep(2min);
  EXPECT_EQ(running(vms), 0);
  EXPECT_THAT(find(vms[0])->saved->why, HasSubstr("may be a copy"));
  for (const std::string& vm : vms) remove_by_force(world, vm);
  cut_etcd(0);
}

TEST_F(Saving, AResumeTakesNoMoreFramesThanItsVmsEndWith) {
  const Names vms = make_family(/*writes_per_s=*/300);
  ASSERT_EQ(drop_template(source, image.name), ok());
  ASSERT_EQ(remove(source, vms[1]), ok());
  uint32_t frames = 0;
  source.save_disk.on_step = [&] {
    if (find(vms[0])->alive()) frames = source.agent().hypervisor().store().used();
    return ok();
  };
  ASSERT_EQ(save().state(), Migration::COMMITTED);
  source.save_disk.on_step = ok;
  AWAIT(source.agent().hypervisor().store().used() == 0);
  fill(source, frames);
  EXPECT_EQ(resume(vms[0]), ok());
}

TEST_F(Saving, ABitThatFlipsInTheHostsTemplateKeepsNoVmSaved) {
  const Names vms = make_family(/*writes_per_s=*/0);
  uint32_t page = kClientPages;
  while (frame(vms[0], source, page) != frame(vms[1], source, page)) ++page;
  const FrameId shared = frame(vms[0], source, page);
  ASSERT_EQ(save().state(), Migration::COMMITTED);
  source.agent().hypervisor().store().arena().write(shared)[0] ^= std::byte{1};
  ASSERT_EQ(resume(vms[0]), ok());
  EXPECT_EQ(running(vms), 3);
  EXPECT_EQ(frame(vms[0], source, page), frame(vms[1], source, page));
}

TEST_F(Saving, ADiskThatHangsHoldsNoVm) {
  const Names vms = make_family();
  bool hangs = true;
  source.save_disk.on_step = [&] {
    while (hangs && find(vms[0])->stopped()) world.scheduler.sleep(10min);
    return ok();
  };
  const Migration status = save();
  hangs = false;
  EXPECT_EQ(status.state(), Migration::ABORTED);
  EXPECT_THAT(status.reason(), HasSubstr("the disk has not answered"));
  EXPECT_EQ(running(vms), 3);
  start(vms, Options::PRECOPY);
  EXPECT_EQ(finish(), Migration::COMMITTED);
  EXPECT_TRUE(world.await([&] { return source.save_disk.list()->empty(); }, 11min, 1s));
}

TEST_F(Saving, ASaveWhoseDiskComesLateResumes) {
  const Names vms = make_family(/*writes_per_s=*/2);
  ASSERT_EQ(save().state(), Migration::COMMITTED);
  const SaveDisk::Image disk = source.save_disk.image();
  reboot_with({});
  source.save_disk.put_back(disk);
  world.scheduler.sleep(10s);
  EXPECT_EQ(running(vms), 3);
}

TEST_F(Saving, DamageToAnyPageOfTheFileIsFound) {
  const Names vms = make_family(/*writes_per_s=*/0);
  ASSERT_EQ(save().state(), Migration::COMMITTED);
  const SaveDisk::Image sound = source.save_disk.image();
  const Time saved_at = world.scheduler.now();
  for (size_t at = 0; at < sound.begin()->second.size(); at += kPageBytes) {
    for (const bool cut : {false, true}) {
      SaveDisk::Image disk = sound;
      SaveDisk::Bytes& bytes = disk.begin()->second;
      bytes[at] ^= std::byte{1};
      if (cut) bytes.resize(at);
      reboot_with(disk);
      ASSERT_NE(condition(vms[0]), Condition::kSound) << at;
      ASSERT_FALSE(world.oracle.lives().at(vms[0]).free_since(saved_at)) << at;
    }
    if (at == 0) at += kPageBytes;  // A mark that is damaged holds back only its own VM.
  }
  reboot_with(sound);
  EXPECT_EQ(running(vms), 3);
}

TEST_F(Saving, TheAuditFindsAWriteThatTheDirtyLogHasMissed) {
  const Names vms = make_family(/*writes_per_s=*/0);
  ASSERT_EQ(running(vms), 3);
  const std::shared_ptr<Vm> vm = find(vms[0]);
  bool writing = false;
  source.save_disk.on_step = [&] {
    if (vm->stopped() || std::exchange(writing, true)) return ok();
    write(vm->name(), 0);
    vm->memory().harvest([](PageNumber) {});
    writing = false;
    return ok();
  };
  const Migration status = save();
  EXPECT_EQ(status.state(), Migration::ABORTED);
  EXPECT_THAT(status.reason(), HasSubstr("differs from VM " + vms[0] + " at page 0"));
  EXPECT_EQ(running(vms), 3);
}

TEST_F(Saving, ASmallDiskIsARefusalThatChangesNothing) {
  const Names vms = make_family();
  source.save_disk.capacity = image.pages * kPageBytes;
  const Migration status = save();
  EXPECT_EQ(status.state(), Migration::REFUSED);
  EXPECT_THAT(status.reason(), HasSubstr("has 128 KiB free"));
  EXPECT_EQ(running(vms), 3);
}

TEST_F(Saving, AShutdownSavesAsManyAsItCan) {
  const Names vms = make_guests(8, /*private_fraction=*/1);
  for (const std::string& vm : vms) world.oracle.lives().at(vm).may_be_saved = true;
  source.save_disk.capacity = 4 * image.pages * kPageBytes;
  cut_etcd(1);
  ASSERT_EQ(source.call([](Agent& agent) { return save_all_that_can_be(agent.saves()), ok(); }),
            ok());
  cut_etcd(0);
  reboot();
  EXPECT_THAT(running(vms), testing::AllOf(testing::Ge(4), testing::Lt(8)));
}

}  // namespace
}  // namespace caravan::sim
