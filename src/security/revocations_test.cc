#include "security/revocations.h"

#include "base/ids.h"
#include "security/testing.h"

namespace caravan {
namespace {

namespace fs = std::filesystem;
using Role = Principal::Role;

const Principal kA{Role::kHost, "a"};
const Principal kAda{Role::kOperator, "ada"};

// `copy_` was made when both holders had their first certificates.
class RevocationsTest : public testing::Test {
 protected:
  RevocationsTest() { fs::copy(folder_, copy_.path(), fs::copy_options::recursive); }

  static std::string revoke(const fs::path& folder, const Principal& holder) {
    must(revoke_certificates(folder, {holder}));
    return must(merge_revocations(folder, "")).pem;
  }
  bool refuses(const Issued& issued) const { return !judge_->vet(issued.pem).ok(); }

  TestAuthority authority_;
  fs::path folder_ = authority_.path();
  Security judge_ = authority_.of_operator();
  Issued a_ = must(issue_certificate(folder_, kA));
  Issued ada_ = must(issue_certificate(folder_, kAda));
  ScratchFolder copy_;
};

TEST_F(RevocationsTest, ARenewalThatBeganBeforeARevocationIsRefused) {
  revoke(folder_, kA);
  EXPECT_THAT(renew_certificate(folder_, a_), FailsWith(Code::kInvalidArgument, "revoked"));
}

TEST_F(RevocationsTest, CoversWhatAnotherCopyOfTheFolderSigns) {
  a_.file = copy_.path() / a_.file.filename();
  const Issued renewed_before = must(renew_certificate(copy_.path(), a_));
  const Issued issued_before = must(issue_certificate(copy_.path(), kA));
  judge_->offer_revocations(revoke(folder_, kA));
  EXPECT_TRUE(refuses(renewed_before));
  EXPECT_TRUE(refuses(issued_before));
  EXPECT_TRUE(refuses(must(renew_certificate(copy_.path(), a_))));
}

TEST_F(RevocationsTest, ANameCanBeGivenOutAndRevokedAgainAndAgain) {
  for (int round = 0; round < 20; ++round) {
    const Issued issued = must(issue_certificate(folder_, kA));
    const Issued renewed = must(renew_certificate(folder_, issued));
    EXPECT_FALSE(refuses(issued) || refuses(renewed));
    // The copy knows neither of them.
    must(merge_revocations(folder_, revoke(copy_.path(), kA)));
    judge_->offer_revocations(must(merge_revocations(folder_, "")).pem);
    EXPECT_TRUE(refuses(issued) && refuses(renewed));
  }
}

TEST_F(RevocationsTest, ALongerListFromAnotherCopyUndoesNothing) {
  ASSERT_TRUE(judge_->offer_revocations(revoke(folder_, kAda)));
  must(issue_certificate(copy_.path(), kA));
  ASSERT_TRUE(judge_->offer_revocations(revoke(copy_.path(), kA)));
  EXPECT_TRUE(refuses(ada_) && refuses(a_));

  // That is all that a restarted agent has to go by.
  const std::string kept = judge_->revocations().pem;
  judge_ = std::make_shared<Keyring>(*judge_->credentials());
  judge_->offer_revocations(kept);
  EXPECT_TRUE(refuses(ada_) && refuses(a_));
}

TEST_F(RevocationsTest, AHolderIsKnownFromALedgerOfEmptyFiles) {
  fs::remove_all(ada_.file.parent_path());
  fs::resize_file(folder_ / "issued/operator-ada" / ada_.serial, 0);
  EXPECT_FALSE(must(holders_in(folder_)).at(kAda));
  revoke(folder_, kAda);
  EXPECT_TRUE(must(holders_in(folder_)).at(kAda));
  must(issue_certificate(folder_, kAda));
  EXPECT_FALSE(must(holders_in(folder_)).at(kAda));
}

TEST(Generations, OneThatTheFirstReleaseWroteIntoTheNameIsNoPartOfIt) {
  const Identity made =
      make_identity({{Principal::Role::kOperator, "ada#12"}, "", 1h, 12}, nullptr);
  const Certificate read = must(Certificate::parse(to_pem(*made.certificate)));
  EXPECT_EQ(read.holder, kAda);
  EXPECT_EQ(read.lineage, lineage_of(kAda, 12));
}

}  // namespace
}  // namespace caravan
