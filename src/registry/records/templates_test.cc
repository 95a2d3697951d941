// What a template's name means, as hosts report their copies and the registry loses data.

#include "registry/records/keys.h"
#include "registry/records/template_tag.h"
#include "registry/recovery/generation.h"
#include "registry/registry_testing.h"

namespace caravan {
namespace {

class TemplateNames : public RegistryFixture {
 protected:
  // A digest that ends in '~' is that of an untagged copy.
  static records::Template web(const std::string& digest) {
    records::Template copy;
    copy.set_name("web");
    copy.set_digest(digest.substr(0, digest.find('~')));
    copy.set_untagged(digest.ends_with('~'));
    copy.set_pages(1);
    return copy;
  }

  // Gives the verdict in the same form.
  std::string report(const Incarnation& host, const std::vector<std::string>& digests) {
    records::Holding holding;
    holding.set_name("web");
    for (const std::string& digest : digests) *holding.add_copies() = web(digest);
    const TemplateVerdict verdict = must(registry_.report_template(host, holding));
    std::string text;
    for (const records::Template& copy : verdict.holding.copies())
      text += copy.digest() + (copy.untagged() ? "~" : "");
    return verdict.conflicted ? text + " conflicted" : text;
  }

  void begin_recovery() {
    records::Generation next;
    next.set_id(static_cast<uint64_t>(generation_) + 1);
    must(begin_generation(*store_, generation_, next));
    generation_ = GenerationId{next.id()};
  }
  void end_recovery() {
    const Recovery recovery = must(read_recovery(*store_));
    for (const std::string& host : recovery.awaited) must(note_spoken(*store_, generation_, host));
  }

  Result<records::Template> for_vm() { return registry_.find_template("web", TemplateUse::kNewVm); }

  GenerationId generation_ = GenerationId::kNone;
};

ON_BOTH_STORES(TemplateNames);

const auto kWaits = FailsWith(Code::kFailedPrecondition, "cannot tell");
const auto kConflicted = FailsWith(Code::kFailedPrecondition, "caravan template pick web");

TEST_P(TemplateNames, NoReportChangesWhatAnOperatorHasDecided) {
  must(registry_.hold_template(a_, web("22")));
  EXPECT_EQ(report(b_, {"11"}), "11~");
  EXPECT_EQ(must(for_vm()).digest(), "22");
  EXPECT_EQ(report(a_, {"11"}), "11~");
  EXPECT_THAT(for_vm(), FailsWith(Code::kNotFound, "no template"));
}

TEST_P(TemplateNames, AfterARestoreHostsThatAgreeOverruleTheSnapshot) {
  must(registry_.hold_template(a_, web("11")));
  must(registry_.hold_template(b_, web("11")));
  begin_recovery();
  EXPECT_EQ(report(a_, {"22"}), "22");
  EXPECT_EQ(report(b_, {"11~"}), "11~");
  end_recovery();
  EXPECT_EQ(must(for_vm()).digest(), "22");
}

TEST_P(TemplateNames, ButNotWithBytesThatItKnowsToHaveBeenReplaced) {
  must(registry_.hold_template(a_, web("11")));
  must(registry_.drop_template(a_, "web"));
  must(registry_.hold_template(a_, web("22")));
  begin_recovery();
  EXPECT_EQ(report(a_, {"11"}), "11 conflicted");
  end_recovery();
  EXPECT_THAT(for_vm(), kConflicted);
}

TEST_P(TemplateNames, HostsThatDisagreeStopTheNameUntilAnOperatorPicks) {
  begin_recovery();
  report(a_, {"21"});
  end_recovery();
  EXPECT_EQ(report(b_, {"22"}), "22 conflicted");
  EXPECT_THAT(for_vm(), kConflicted);
  EXPECT_THAT(registry_.hold_template(c_, web("21")), kConflicted);
  EXPECT_THAT(must(registry_.conflicted_templates()), testing::ElementsAre("web"));

  EXPECT_THAT(registry_.pick_template("web", "2"), FailsWith(Code::kInvalidArgument, "several"));
  EXPECT_THAT(registry_.pick_template("web", "3"), FailsWith(Code::kNotFound, "no host"));
  must(registry_.pick_template("web", "22"));
  EXPECT_EQ(report(a_, {"21"}), "21~");
  EXPECT_EQ(must(for_vm()).digest(), "22");

  must(registry_.pick_template("web", "21"));
  EXPECT_EQ(must(for_vm()).digest(), "21");
  EXPECT_EQ(report(a_, {"21~"}), "21");
}

TEST_P(TemplateNames, OfTwoReportsAtOnceNeitherIsLost) {
  begin_recovery();
  unruly_->before_next_write([&] { report(b_, {"22"}); });
  EXPECT_EQ(report(a_, {"11"}), "11 conflicted");
}

TEST_P(TemplateNames, InARecoveryNoNameIsFreeAndNoCopyTheLast) {
  begin_recovery();
  EXPECT_THAT(registry_.find_template("web"), kWaits);
  EXPECT_THAT(registry_.hold_template(a_, web("11")), kWaits);

  report(a_, {"11"});
  EXPECT_THAT(for_vm(), kWaits);
  EXPECT_THAT(registry_.drop_template_unless_last(a_, web("11"), always_vouches), kWaits);
  must(registry_.hold_template(b_, must(registry_.find_template("web"))));
  must(registry_.drop_template_unless_last(a_, web("11"), always_vouches));
  EXPECT_EQ(report(c_, {"22"}), "22 conflicted");
}

TEST_P(TemplateNames, OtherBytesUnderTheNameDoNotStandInForTheLastCopy) {
  must(registry_.hold_template(a_, web("22")));
  report(b_, {"11", "22"});
  EXPECT_THAT(registry_.drop_template_unless_last(b_, web("11"), always_vouches),
              FailsWith(Code::kFailedPrecondition, "last copy"));
  must(registry_.drop_template_unless_last(b_, web("22"), always_vouches));
  EXPECT_THAT(must(registry_.templates_held_by("b")), testing::ElementsAre("web"));
}

TEST_P(TemplateNames, ARecordOfTheFirstReleaseKeepsItsName) {
  must(store_->transact(
      {.writes = {{keys::template_holder("web", "a"), web("11").SerializeAsString()},
                  {keys::template_on("a", "web"), "8117"}}}));
  EXPECT_EQ(must(for_vm()).digest(), "11");
  EXPECT_THAT(registry_.hold_template(b_, web("22")), FailsWith(Code::kAlreadyExists, "host 'a'"));
  EXPECT_EQ(report(b_, {"22~"}), "22~");
  EXPECT_EQ(must(for_vm()).digest(), "11");
}

}  // namespace
}  // namespace caravan
