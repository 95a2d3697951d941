// A host's memory, its disk and the registry agree about a template, wherever a crash falls.

#include "agent/templates/template_file.h"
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
  bool on_disk() { return !source.disk.files.empty(); }
  std::vector<std::string> files() {
    const auto names = std::views::keys(source.disk.files);
    return {names.begin(), names.end()};
  }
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

  // The same for an agent's start, which `prepare` must leave to be done. A reboot follows each.
  void crash_at_every_step_of_a_start(const std::function<void()>& prepare,
                                      const std::function<void()>& check) {
    bool crashed = true;
    for (int step = 0; crashed && !HasFailure(); ++step) {
      SCOPED_TRACE(fmt::format("after a crash at step {}", step));
      prepare();
      crashed = false;
      int gaps = 0;
      source.holds_thread = [&](std::string_view, Gap) {
        if (crashed || gaps++ < step) return false;
        crashed = true;
        source.crash();
        return true;
      };
      source.restart();
      ASSERT_TRUE(world.await([&] { return crashed || source.healthy(); }, 1min));
      release();
      reboot();
      check();
      EXPECT_TRUE(crashed || step > 0);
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
  bool is_kept_untagged() { return files().at(0).ends_with("~untagged") && !recorded(); }

 private:
  std::map<std::string, std::vector<std::byte>> older_;
};

TEST_F(StaleFile, TakesNoNameWhereverItsAgentDies) {
  crash_at_every_step_of_a_start([&] { put_back(); },
                                 [&] {
                                   EXPECT_FALSE(takes_the_name());
                                   EXPECT_TRUE(is_kept_untagged());
                                 });
}

TEST_F(StaleFile, TakesNoNameThoughItCannotBeRenamed) {
  put_back();
  source.disk.read_only = true;
  source.restart();
  await_agent();
  source.disk.read_only = false;
  reboot();
  EXPECT_FALSE(takes_the_name());
  EXPECT_TRUE(is_kept_untagged());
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
  EXPECT_FALSE(world.await([&] { return recorded(); }, 30s, 100ms));
  source.disk.read_only = false;
  reboot();
  EXPECT_FALSE(takes_the_name());
}

// Release 0.1.0 wrote the same bytes under other file names.
class ReleasedFolder : public TemplatesOnDisk {
 protected:
  ReleasedFolder() {
    violation_expected = true;  // The judge does not expect a disk to go back in time.
    add({"web", 1, 2}, {"web~0123456789abcdef~refused"}, "~untagged");
    add({"web", 2, 2}, {"web~refused"}, "~untagged");
    add({"web", 3, 2}, {"web", "web~fedcba9876543210~refused"}, "");
    add({"db", 4, 2}, {"db~refused"}, "");
    released_["db~disputed"];
  }

  void add(const Image& made, const std::vector<std::string>& names, const std::string& ending) {
    api::TemplateFile label = label_of({made.name, "", made.pages});
    label.mutable_header()->mutable_generated()->set_seed(made.seed);
    label.set_digest(TemplateImage(label.header(), nullptr).digest().value());
    const Arena& arena = source.agent().hypervisor().store().arena();
    CHECK(TemplateDraft(source.disk, label, arena).finish(label, {}).ok());
    const auto [file, bytes] = *source.disk.files.begin();
    for (const std::string& name : names) released_[name] = bytes;
    upgraded_[file + ending] = bytes;
    source.disk.files.clear();
  }

  void put_back() {
    source.crash();
    source.disk.files = released_;
  }

  void expect_both_in_use() {
    for (const char* const name : {"web", "db"}) {
      const records::Template meant = world.etcd.truth().find_template(name).value();
      EXPECT_TRUE(upgraded_.contains(meant.name() + "@" + meant.digest()));
      const TemplateIndex& index = source.agent().hypervisor().store().templates();
      EXPECT_EQ(index.entries().at(index.held_as(name).value()).identity.digest, meant.digest());
    }
  }

  std::map<std::string, std::vector<std::byte>> released_;
  std::map<std::string, std::vector<std::byte>> upgraded_;
};

TEST_F(ReleasedFolder, OpensWholeWhereverItsAgentDies) {
  crash_at_every_step_of_a_start([&] { put_back(); },
                                 [&] {
                                   expect_both_in_use();
                                   EXPECT_TRUE(source.disk.files == upgraded_)
                                       << testing::PrintToString(files());
                                 });
}

TEST_F(ReleasedFolder, IsUsedAsItIsOnAReadOnlyDisk) {
  put_back();
  source.disk.read_only = true;
  reboot();
  expect_both_in_use();
  source.disk.read_only = false;
  reboot();
  EXPECT_TRUE(source.disk.files == upgraded_) << testing::PrintToString(files());
}

}  // namespace
}  // namespace caravan::sim
