// A file that cannot be read or found may be a sound last copy, and stands in for no other.

#include "agent/templates/template_file.h"
#include "sim/stage.h"

namespace caravan::sim {
namespace {

// The source has the only copy, in a file that has all of its pages.
class TemplateInAFile : public Stage {
 protected:
  TemplateInAFile() {
    violation_expected = true;  // The judge does not expect a disk to fail.
    CHECK(world.await([&] { return source.healthy() && destination.healthy(); }, 1min));
    CHECK(upload(/*pieces=*/1).ok());
    sound_ = source.disk.files;
  }

  Status upload(int pieces) {
    const auto read = [&](api::TemplatePiece& piece) {
      piece.mutable_header()->set_name(image.name);
      piece.mutable_header()->set_pages(image.pages);
      piece.set_data(std::string(image.pages * kPageBytes, 'x'));
      return pieces-- > 0;
    };
    return source.call([&](Agent& agent) { return agent.templates().create(read).status(); });
  }
  void reboot(const std::function<void()>& meanwhile = [] {}) {
    source.crash();
    meanwhile();
    source.restart();
    CHECK(world.await([&] { return source.healthy(); }, 1min));
  }
  Status remove(bool force) {
    return source.call([&](Agent& agent) { return agent.templates().remove(image.name, force); });
  }
  Status vouch() {
    return source.call(
        [&](Agent& agent) { return agent.templates().vouch(image.name, "", ok).status(); });
  }
  api::TemplateList check() {
    api::TemplateList list;
    const Status called = source.call([&](Agent& agent) {
      list = agent.templates().check({});
      return ok();
    });
    CHECK(called.ok());
    return list;
  }
  bool comes_back() {
    const TemplateIndex& index = source.agent().hypervisor().store().templates();
    return world.await([&] { return index.held_as(image.name).has_value(); }, 1min, 100ms);
  }
  bool recorded() { return world.etcd.truth().find_template(image.name).ok(); }
  void flip_a_bit() { source.disk.files.begin()->second.at(2 * kPageBytes) ^= std::byte{1}; }

  std::map<std::string, std::vector<std::byte>> sound_;
};

TEST_F(TemplateInAFile, ThePageCacheDoesNotVouchForIt) {
  source.disk.cached = sound_;
  flip_a_bit();
  EXPECT_TRUE(absl::IsDataLoss(vouch()));
  source.disk.cached = sound_;
  EXPECT_TRUE(check().templates(0).on_disk());
  EXPECT_TRUE(source.disk.files == sound_);
}

TEST_F(TemplateInAFile, IsDeletedAsDamagedOnlyIfItStillIs) {
  reboot([&] { flip_a_bit(); });
  EXPECT_FALSE(world.await([&] { return recorded(); }, 1min, 100ms));  // Looks are rare by now.
  flip_a_bit();
  EXPECT_TRUE(absl::IsFailedPrecondition(remove(/*force=*/false)));
  ASSERT_TRUE(recorded());

  reboot([&] { flip_a_bit(); });
  EXPECT_TRUE(remove(/*force=*/false).ok());
  EXPECT_TRUE(source.disk.files.empty());
}

TEST_F(TemplateInAFile, IsTakenUpWheneverItsFileAppears) {
  ASSERT_TRUE(remove(/*force=*/true).ok());
  source.disk.files = sound_;
  EXPECT_TRUE(comes_back() && recorded());
}

TEST_F(TemplateInAFile, IsListedThoughItsFileAppearsWithoutTheRegistry) {
  ASSERT_TRUE(remove(/*force=*/true).ok());
  etcd_cuts(source) = 1;
  source.disk.files = sound_;
  EXPECT_FALSE(comes_back());
  EXPECT_EQ(check().templates_size(), 1);
  etcd_cuts(source) = 0;
  EXPECT_TRUE(comes_back() && recorded());
}

TEST_F(TemplateInAFile, AnUploadThatIsTooLongIsRefused) {
  ASSERT_TRUE(remove(/*force=*/true).ok());
  EXPECT_TRUE(absl::IsInvalidArgument(upload(/*pieces=*/2)));
  EXPECT_TRUE(source.disk.files.empty() && !recorded());
}

enum Trouble { kBadLabel, kBadPage, kBadFolder, kNotMounted, kBadFileOfTheRelease };

class UnreadableTemplate : public TemplateInAFile, public testing::WithParamInterface<Trouble> {
 protected:
  UnreadableTemplate() {
    reboot([&] {
      if (GetParam() == kNotMounted) source.disk.files.clear();
      if (GetParam() == kBadFileOfTheRelease)
        source.disk.files = {{image.name, sound_.begin()->second}};
      source.disk.trouble = [this](const std::string& file, uint64_t offset) {
        const bool strikes = file.empty() ? GetParam() == kBadFolder
                                          : file.starts_with(image.name) &&
                                                (GetParam() != kBadPage || offset == kPageBytes);
        return strikes ? error(Code::kInternal, "Input/output error") : ok();
      };
    });
  }

  void mend() {
    source.disk.trouble = MemoryFolder().trouble;
    if (GetParam() == kNotMounted) source.disk.files = sound_;
  }
};

TEST_P(UnreadableTemplate, IsGuardedUntilItComesBackByItself) {
  EXPECT_TRUE(recorded());
  const api::TemplateList listed = check();
  ASSERT_FALSE(listed.templates().empty());
  for (const api::Template& each : listed.templates())
    EXPECT_TRUE(each.unreadable() && !each.on_disk());
  EXPECT_FALSE(vouch().ok());
  EXPECT_TRUE(absl::IsFailedPrecondition(remove(/*force=*/false)));
  EXPECT_TRUE(absl::IsAlreadyExists(create_template(destination, image)));

  mend();
  EXPECT_TRUE(comes_back() && recorded() && vouch().ok());
  EXPECT_TRUE(source.disk.files == sound_);
}

TEST_P(UnreadableTemplate, StaysOnRecordThroughOtherTemplatesAndReboots) {
  ASSERT_TRUE(create_template(source, {"other", 1, 9}).ok());
  reboot();
  EXPECT_TRUE(recorded());
}

TEST_P(UnreadableTemplate, LosesItsRecordOnceItIsSeenToBeDamaged) {
  ASSERT_TRUE(recorded());
  mend();
  flip_a_bit();
  EXPECT_TRUE(world.await([&] { return !recorded(); }, 1min, 100ms));
}

TEST_P(UnreadableTemplate, CanBeGivenUpByForce) {
  // Nothing shows that a file without a digest in its name is the copy that is on record.
  for (int left = check().templates_size(); left > 0; --left)
    EXPECT_TRUE(remove(/*force=*/true).ok());
  EXPECT_TRUE(source.disk.files.empty() && !recorded());
  EXPECT_TRUE(check().templates().empty());
}

INSTANTIATE_TEST_SUITE_P(Each, UnreadableTemplate,
                         testing::Values(kBadLabel, kBadPage, kBadFolder, kNotMounted,
                                         kBadFileOfTheRelease));

}  // namespace
}  // namespace caravan::sim
