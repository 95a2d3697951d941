// A host's memory, its disk and the registry agree about a template, wherever a crash falls.

#include "sim/stage.h"

namespace caravan::sim {
namespace {

class TemplatesOnDisk : public Stage {
 protected:
  TemplatesOnDisk() { await_agent(); }

  void await_agent() {
    CHECK(world.await([&] { return source.healthy(); }, 1min));
  }
  void reboot() {
    source.crash();
    source.restart();
    await_agent();
  }

  bool in_memory() {
    return source.agent().hypervisor().store().templates().held_as(image.name).has_value();
  }
  bool on_disk() { return source.disk.files.contains(image.name); }
  bool recorded() { return world.etcd.truth().find_template(image.name).ok(); }

  // Cuts the power at the command's first gap, then at its second, and so on until it gets through.
  void crash_at_every_step(const std::function<void()>& prepare,
                           const std::function<Status()>& command) {
    bool crashed = true;
    for (int step = 0; crashed; ++step) {
      prepare();
      crashed = false;
      int gaps = 0;
      source.holds_thread = [&](std::string_view thread, Gap) {
        if (thread != "call" || gaps++ < step) return false;
        crashed = true;
        source.crash();
        return true;
      };
      const Status status = command();
      release();
      ASSERT_EQ(status.ok(), !crashed) << status;
      EXPECT_TRUE(on_disk() || !recorded()) << "after a crash at step " << step;
      reboot();
      EXPECT_EQ(in_memory(), on_disk()) << "after a crash at step " << step;
      EXPECT_EQ(recorded(), on_disk()) << "after a crash at step " << step;
    }
  }
};

TEST_F(TemplatesOnDisk, ACreationIsWholeOrNothing) {
  crash_at_every_step([&] { drop_template(source, image.name).IgnoreError(); },
                      [&] { return create_template(source, image); });
  EXPECT_TRUE(in_memory());
}

TEST_F(TemplatesOnDisk, ADeletionIsWholeOrNothing) {
  crash_at_every_step([&] { ASSERT_TRUE(create_template(source, image).ok()); },
                      [&] { return drop_template(source, image.name); });
  EXPECT_FALSE(in_memory());
}

TEST_F(TemplatesOnDisk, AReadOnlyDiskIsLoadedFromAndRefusesChanges) {
  ASSERT_TRUE(create_template(source, image).ok());
  source.disk.read_only = true;
  reboot();
  EXPECT_FALSE(create_template(source, {"other", 1, 9}).ok());
  EXPECT_FALSE(world.etcd.truth().find_template("other").ok());
  EXPECT_FALSE(drop_template(source, image.name).ok());
  EXPECT_TRUE(in_memory() && recorded());
  source.disk.read_only = false;
}

TEST_F(TemplatesOnDisk, OneThatEtcdHasForgottenIsRecordedAgain) {
  ASSERT_TRUE(create_template(source, image).ok());
  ASSERT_TRUE(world.etcd.truth().drop_template(source.agent().host().self, image.name).ok());
  reboot();
  EXPECT_TRUE(in_memory() && recorded());
}

TEST_F(TemplatesOnDisk, AFileIsNotRefusedBeforeItsDisputeIsNoted) {
  violation_expected = true;  // The judge does not expect etcd to forget a template.
  ASSERT_TRUE(create_template(source, image).ok());
  const Incarnation self = source.agent().host().self;
  source.crash();
  ASSERT_TRUE(world.etcd.truth().drop_template(self, image.name).ok());
  Image other = image;
  ++other.seed;
  ASSERT_TRUE(create_template(destination, other).ok());

  std::optional<bool> disputed;
  source.holds_thread = [&](std::string_view, Gap) {
    if (!disputed && source.disk.files.contains(image.name + "~refused"))
      disputed = source.disk.files.contains(image.name + "~disputed");
    return false;
  };
  source.restart();
  await_agent();
  release();
  EXPECT_EQ(disputed, true);
}

// The host's folder is put back from before the name was given to other bytes.
class StaleFile : public TemplatesOnDisk {
 protected:
  StaleFile() {
    violation_expected = true;  // The judge does not expect a disk to go back in time.
    CHECK(create_template(source, image).ok());
    older_ = source.disk.files;
    CHECK(drop_template(source, image.name).ok());
  }

  void put_back() {
    Image newer = image;
    ++newer.seed;
    CHECK(create_template(source, newer).ok());
    source.crash();
    source.disk.files = older_;
  }
  bool takes_the_name() {
    return world.await([&] { return in_memory(); }, 10s, 100ms);
  }

 private:
  std::map<std::string, std::vector<std::byte>> older_;
};

TEST_F(StaleFile, TakesNoNameWhereverItsAgentDies) {
  bool crashed = true;
  for (int step = 0; crashed; ++step) {
    put_back();
    crashed = false;
    int gaps = 0;
    source.holds_thread = [&](std::string_view, Gap) {
      if (crashed || !source.disk.files.contains(image.name + "~disputed") || gaps++ < step)
        return false;
      crashed = true;
      source.crash();
      return true;
    };
    source.restart();
    ASSERT_TRUE(world.await([&] { return crashed || source.healthy(); }, 1min));
    release();
    reboot();
    ASSERT_FALSE(takes_the_name()) << "after a crash at step " << step;
    EXPECT_TRUE(source.disk.files.contains(image.name + "~refused") && !recorded());
    EXPECT_TRUE(crashed || step > 0);
  }
}

TEST_F(StaleFile, TakesNoNameThoughItCannotBeRenamed) {
  put_back();
  source.disk.read_only = true;
  source.restart();
  await_agent();
  source.disk.read_only = false;
  reboot();
  EXPECT_FALSE(takes_the_name());
  EXPECT_TRUE(source.disk.files.contains(image.name + "~refused") && !recorded());
}

TEST_F(StaleFile, NorAfterADeletionThatCouldNotRemoveIt) {
  put_back();
  source.disk.read_only = true;
  source.restart();
  await_agent();
  EXPECT_FALSE(drop_template(source, image.name).ok());
  source.disk.read_only = false;
  reboot();
  EXPECT_FALSE(takes_the_name());
}

TEST_F(StaleFile, NorAfterADeletionThatCouldNotReachEtcd) {
  put_back();
  source.disk.read_only = true;
  source.restart();
  await_agent();
  etcd_cuts(source) = 1;
  const Status removed = source.call(
      [&](Agent& agent) { return agent.templates().remove(image.name, /*force=*/false); });
  EXPECT_TRUE(absl::IsUnavailable(removed)) << removed;
  etcd_cuts(source) = 0;
  EXPECT_FALSE(world.await([&] { return !recorded(); }, 30s, 100ms));
  source.disk.read_only = false;
  reboot();
  EXPECT_FALSE(takes_the_name());
}

}  // namespace
}  // namespace caravan::sim
