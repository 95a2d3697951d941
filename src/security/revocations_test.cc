#include "security/revocations.h"

#include <gtest/gtest-spi.h>

#include <fstream>
#include <thread>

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
  // What `copy_` issues after a revocation of its own, on a machine whose clock is an hour fast.
  Issued issued_again_too_late() {
    revoke(copy_.path(), kAda);
    const Identity authority = must(read_identity(IdentityFiles::of_authority(folder_)));
    const uint32_t generation = must(revocations_in(copy_.path())).generation_for(kAda);
    const Profile profile{kAda, "", 2h, generation, unix_ms() / 1000 + 3600};
    return must(Issued::of(*make_identity(profile, &authority).certificate, ""));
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
  judge_->offer_revocations(revoke(folder_, kAda));
  EXPECT_TRUE(refuses(ada_));
  EXPECT_FALSE(refuses(must(issue_certificate(folder_, kAda))));
}

TEST_F(RevocationsTest, AnOlderCopyCoversGenerationsThatItHasNeverHeardOf) {
  const std::string first = revoke(folder_, kAda);
  const Issued second = must(issue_certificate(folder_, kAda));
  while (unix_ms() / 1000 < second.key_made_unix_s) std::this_thread::sleep_for(10ms);
  const std::string of_the_copy = revoke(copy_.path(), kAda);
  judge_->offer_revocations(first);
  EXPECT_FALSE(refuses(second));
  EXPECT_TRUE(judge_->offer_revocations(of_the_copy));
  EXPECT_FALSE(judge_->offer_revocations(first));
  EXPECT_TRUE(refuses(second));
  std::this_thread::sleep_for(1s);
  EXPECT_TRUE(refuses(must(renew_certificate(folder_, second))));

  must(merge_revocations(folder_, of_the_copy));
  EXPECT_FALSE(refuses(must(issue_certificate(folder_, kAda))));
}

TEST_F(RevocationsTest, OneWithTheFleetsListAtHandTrustsNoClock) {
  const Issued unheard_of = issued_again_too_late();
  must(revoke_certificates(folder_, {kAda}, std::set<std::string>()));
  EXPECT_TRUE(must(revocations_in(folder_)).covers(unheard_of));
  const Issued next = must(issue_certificate(folder_, kAda));
  EXPECT_FALSE(must(revocations_in(folder_)).covers(next));

  fs::remove(revocations_file(folder_));
  judge_->offer_revocations(revoke(folder_, kAda));
  EXPECT_TRUE(refuses(ada_) && refuses(unheard_of) && refuses(next));
  EXPECT_EQ(judge_->revocations().lineages.size(), 2);
}

// Nothing but the clocks tells such a key from one that was made after the revocation.
TEST_F(RevocationsTest, KnownDefectNorDoesOneWithoutIt) {
  const Issued unheard_of = issued_again_too_late();
  judge_->offer_revocations(revoke(folder_, kAda));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(refuses(unheard_of)), "unheard_of");
}

TEST_F(RevocationsTest, RepeatsInAnOutageSpareAKeyThatIsIssuedAfterIt) {
  revoke(copy_.path(), kA);
  const std::string repeated = revoke(copy_.path(), kA);
  must(revoke_certificates(folder_, {kA}, std::set<std::string>()));
  const Issued next = must(issue_certificate(folder_, kA));
  judge_->offer_revocations(must(merge_revocations(folder_, repeated)).pem);
  EXPECT_TRUE(refuses(a_) && !refuses(next));
}

TEST_F(RevocationsTest, TheDatesInAListOfTheFirstReleaseCutNothingOff) {
  Revocations old{.lineages = {{lineage_of(kAda, 0), unix_ms() / 1000 + 3600}}};
  old.sign(must(read_identity(IdentityFiles::of_authority(folder_))));
  std::ofstream(revocations_file(folder_)) << old.pem;
  judge_->offer_revocations(revoke(folder_, kA));
  const Issued second = must(issue_certificate(folder_, kAda));
  EXPECT_LE(second.key_made_unix_s, unix_ms() / 1000);
  EXPECT_TRUE(refuses(ada_) && !refuses(second));
}

TEST_F(RevocationsTest, AFolderTakesEveryListThatTheFleetHas) {
  const std::string both = revoke(folder_, kAda) + revoke(copy_.path(), kA);
  judge_->offer_revocations(both);
  const Revocations merged = must(merge_revocations(folder_, both));
  EXPECT_TRUE(merged.covers(ada_) && merged.covers(a_));
  judge_->offer_revocations(merged.pem);
  EXPECT_EQ(judge_->revocations().pem, merged.pem);

  fs::remove(copy_.path() / "ca.key");
  EXPECT_EQ(must(merge_revocations(copy_.path(), both)).pem, both);
}

class LongLedgerTest : public RevocationsTest {
 protected:
  LongLedgerTest() {
    for (uint64_t serial = 1ULL << 60; every_serial_.serials.size() < 42'000; ++serial) {
      every_serial_.serials[fmt::format("{:x}", serial)] = 0;
      std::ofstream(ledger_of(folder_, kA) / fmt::format("{:x}", serial)).close();
    }
  }

  Revocations every_serial_{.lineages = {{lineage_of(kA, 0), 0}}};
};

TEST_F(LongLedgerTest, TheListStaysShortAndOneThatHadGrownTooLongIsMended) {
  EXPECT_LT(revoke(folder_, kA).size(), Revocations::kMaxBytes / 10);

  every_serial_.sign(must(read_identity(IdentityFiles::of_authority(folder_))));
  ASSERT_GT(every_serial_.pem.size(), Revocations::kMaxBytes);
  std::ofstream(revocations_file(folder_)) << every_serial_.pem;
  EXPECT_FALSE(authority_.of_operator()->vet(a_.pem).ok());
  const Revocations mended = must(merge_revocations(folder_, ""));
  EXPECT_LT(mended.pem.size(), Revocations::kMaxBytes / 10);
  EXPECT_TRUE(mended.covers(a_));
}

TEST_F(RevocationsTest, AListThatTheFleetCouldNotTakeIsNotWritten) {
  std::set<Principal> holders;
  std::set<std::string> hosts;
  for (int i = 0; i < 12'000; ++i)
    holders.insert({Role::kHost, *hosts.insert(std::to_string(i)).first});
  must(revoke_certificates(folder_, holders, hosts));
  EXPECT_THAT(revoke_certificates(folder_, holders, hosts),
              FailsWith(Code::kResourceExhausted, "more than a fleet can take"));
  judge_->offer_revocations(revoke(folder_, kAda));
  EXPECT_TRUE(refuses(ada_));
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
