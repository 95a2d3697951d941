// No undo takes a template's last copy, and a deletion that fails does not free its name.

#include "agent/templates/template_file.h"
#include "sim/stage.h"

namespace caravan::sim {
namespace {

class LastCopy : public Stage {
 protected:
  LastCopy() {
    CHECK(world.await([&] { return source.healthy() && destination.healthy(); }, 1min));
    CHECK(create_template(destination, image).ok());
    label_ = find_template_files(destination.disk, destination.disk.list().value()).at(0).label;
  }

  Status fetch() {
    return source.call([&](Agent& agent) {
      TemplateImage bytes(label_.header(), nullptr);
      return agent.templates().import_copy(label_, bytes).status();
    });
  }
  void undo_fetch() {
    source
        .call([&](Agent& agent) {
          agent.templates().undo_import(image.name);
          return ok();
        })
        .IgnoreError();
  }
  void let_the_other_copy_count(bool counts) {
    source.agent().templates().ask_holders_with([=](const auto&, const auto&) { return counts; });
  }

  // etcd makes the next change to the source's record of the template, but its answer is lost.
  void lose_an_answer() {
    const auto before = std::make_shared<std::optional<bool>>(recorded());
    const auto cut_at = std::make_shared<std::optional<Time>>();
    world.etcd.on_step = [=, this, others = world.etcd.on_step](const std::string& host) {
      others(host);
      if (*cut_at && world.scheduler.now() - **cut_at > 100ms) etcd_cuts(source) = 0;
    };
    world.etcd.on_change = [=, this, others = world.etcd.on_change](const Etcd::Caller& caller) {
      others(caller);
      if (!*before || **before == recorded()) return;
      before->reset();
      *cut_at = world.scheduler.now();
      etcd_cuts(source) = 1;
    };
  }

  bool on_disk() { return source.disk.files.contains(TemplateFile{label_}.proper_name()); }
  bool recorded() { return !world.etcd.truth().templates_held_by(source.name()).value().empty(); }

  api::TemplateFile label_;
};

TEST_F(LastCopy, AFetchThatFailsKeepsItsFileIfNoOtherHostVouches) {
  let_the_other_copy_count(false);
  lose_an_answer();
  EXPECT_FALSE(fetch().ok());
  EXPECT_TRUE(on_disk() && recorded());
}

TEST_F(LastCopy, AFetchThatFailsLeavesNothingIfAnotherHostVouches) {
  let_the_other_copy_count(true);
  lose_an_answer();
  EXPECT_FALSE(fetch().ok());
  EXPECT_FALSE(on_disk() || recorded());
}

TEST_F(LastCopy, AFetchIsUndoneOnlyIfNobodyElseGaveTheHostThatTemplate) {
  let_the_other_copy_count(true);
  ASSERT_TRUE(fetch().ok());
  undo_fetch();
  EXPECT_FALSE(on_disk());

  ASSERT_TRUE(create_template(source, image).ok());  // While a fetch was under way.
  ASSERT_TRUE(fetch().ok());
  undo_fetch();
  EXPECT_TRUE(on_disk() && recorded());
}

TEST_F(LastCopy, ADeletionWhoseAnswerIsLostKeepsTheName) {
  ASSERT_TRUE(fetch().ok());
  lose_an_answer();
  EXPECT_FALSE(drop_template(source, image.name).ok());
  EXPECT_TRUE(world.await([&] { return recorded(); }, 10s, 10ms));
  EXPECT_TRUE(on_disk());
}

}  // namespace
}  // namespace caravan::sim
