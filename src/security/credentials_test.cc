#include "security/credentials.h"

#include <absl/strings/str_replace.h>

#include <fstream>

#include "base/file.h"
#include "security/testing.h"
#include "security/x509.h"

namespace caravan {
namespace {

namespace fs = std::filesystem;
using Role = Principal::Role;

const Principal kA{Role::kHost, "a"};

class CredentialsTest : public testing::Test {
 protected:
  CredentialsTest() { must(issue_certificate(folder_, kA)); }

  void replace(const fs::path& from, const std::string& to) {
    fs::copy_file(folder_ / from, folder_ / to, fs::copy_options::overwrite_existing);
  }
  void expect_host_refused(const std::string& why) {
    EXPECT_THAT(Keyring::of_host(folder_, "a"), FailsWith(Code::kInvalidArgument, why));
  }

  Issued latest(const Principal& holder) const {
    const std::vector<Issued> all = must(certificates_in(folder_));
    return *std::ranges::find(all, holder, &Issued::holder);
  }

  // As a machine whose clock is two days ahead renews it.
  std::string renewed_too_early(const Issued& issued) const {
    const Identity authority = must(read_identity(IdentityFiles::of_authority(folder_)));
    const OpenSsl<X509> certificate = parse_certificate(issued.pem);
    X509_gmtime_adj(X509_getm_notBefore(certificate.get()), 24h / 1s);
    X509_gmtime_adj(X509_getm_notAfter(certificate.get()), (issued.life() + 48h) / 1s);
    X509_sign(certificate.get(), authority.key.get(), EVP_sha256());
    return to_pem(*certificate);
  }

  TestAuthority authority_;
  fs::path folder_ = authority_.path();
};

TEST_F(CredentialsTest, CertificatesNameTheirHolders) {
  EXPECT_EQ(authority_.of_operator()->holder(), (Principal{Role::kOperator, "operator"}));
  for (const std::string name : {"operator", "ca", "Edge_7.b", "192.0.2.1"}) {
    EXPECT_EQ(authority_.of_host(name)->holder(), (Principal{Role::kHost, name}));
  }
  EXPECT_FALSE(Certificate::parse("").ok());
}

TEST_F(CredentialsTest, OnlyTheUserCanReadKeys) {
  for (const char* key : {"ca.key", "operator.key", "host-a.key"}) {
    EXPECT_EQ(fs::status(folder_ / key).permissions(), fs::perms{0600}) << key;
  }
}

TEST_F(CredentialsTest, AnAuthorityIsNeverOverwritten) {
  const std::string before = authority_.of_operator()->credentials()->authority;
  EXPECT_THAT(init_authority(folder_), FailsWith(Code::kAlreadyExists, "ca.crt exists"));
  EXPECT_EQ(authority_.of_operator()->credentials()->authority, before);
}

TEST_F(CredentialsTest, AHostRunsWithoutOtherKeysButCannotIssue) {
  fs::remove(folder_ / "ca.key");
  fs::remove(folder_ / "operator.key");
  must(Keyring::of_host(folder_, "a"));
  EXPECT_THAT(issue_certificate(folder_, {Role::kHost, "b"}),
              FailsWith(Code::kInvalidArgument, "ca.key"));
}

TEST_F(CredentialsTest, RefusesNamesThatAreNotPlain) {
  for (const char* name : {"../a", "a,DNS:b", ""}) {
    EXPECT_THAT(issue_certificate(folder_, {Role::kHost, name}),
                FailsWith(Code::kInvalidArgument, "not a valid host name"));
  }
}

TEST_F(CredentialsTest, RefusesMissingAndGarbledFiles) {
  std::ofstream(folder_ / "host-a.key") << "not a key";
  expect_host_refused("host-a.key is not a PEM private key");
  fs::resize_file(folder_ / "host-a.crt", 200);
  expect_host_refused("host-a.crt is not a PEM certificate");
  fs::remove(folder_ / "host-a.crt");
  expect_host_refused("host-a.crt: No such file or directory; make one with `caravan certs issue");
}

TEST_F(CredentialsTest, RefusesAnotherHoldersKeyOrIdentity) {
  authority_.of_host("A");
  replace("host-A.key", "host-a.key");
  expect_host_refused("is not the key of");
  replace("host-A.crt", "host-a.crt");
  expect_host_refused("belongs to host 'A'");
}

TEST_F(CredentialsTest, RolesDoNotPassForEachOther) {
  replace("operator.crt", "host-operator.crt");
  replace("operator.key", "host-operator.key");
  EXPECT_THAT(Keyring::of_host(folder_, "operator"),
              FailsWith(Code::kInvalidArgument, "belongs to operator 'operator'"));

  authority_.of_host("operator");
  replace("host-operator.crt", "operator.crt");
  replace("host-operator.key", "operator.key");
  EXPECT_THAT(Keyring::of_person(folder_),
              FailsWith(Code::kInvalidArgument, "belongs to host 'operator'"));
}

TEST_F(CredentialsTest, RefusesAForeignAuthority) {
  const TestAuthority foreign;
  replace(foreign.path() / "ca.crt", "ca.crt");
  expect_host_refused("was not signed by the authority in");
}

TEST_F(CredentialsTest, LivesDependOnTheRoleAndAShortOneStaysShort) {
  EXPECT_EQ(latest(kA).life(), 365 * 24h);
  EXPECT_EQ(latest({Role::kOperator, "operator"}).life(), 90 * 24h);
  for (const auto& [first, renewed] : {std::pair{8h, 8h}, {3650 * 24h, 365 * 24h}}) {
    const Issued issued = must(issue_certificate(folder_, kA, first));
    EXPECT_EQ(must(renew_certificate(folder_, issued)).life(), renewed);
  }
}

TEST(CertificateTest, IsDueInItsLastThirtyDaysOrItsLastThird) {
  const auto due = [](Duration past, Duration left) {
    return Certificate{kA, "1", unix_ms() - past / 1ms, unix_ms() + left / 1ms}.due();
  };
  EXPECT_FALSE(due(334 * 24h, 31 * 24h));
  EXPECT_TRUE(due(336 * 24h, 29 * 24h));
  EXPECT_FALSE(due(5h, 4h));
  EXPECT_TRUE(due(7h, 2h));
}

TEST_F(CredentialsTest, AnExpiredCertificateStopsAPersonButOnlyWarnsAHost) {
  must(issue_certificate(folder_, kA, -1h));
  const Security a = must(Keyring::of_host(folder_, "a"));
  EXPECT_THAT(a->warnings(), testing::ElementsAre(testing::HasSubstr("host 'a' expired at 2")));
  EXPECT_THAT(a->vet(a->credentials()->certificate), FailsWith(Code::kPermissionDenied, "expired"));
  must(issue_certificate(folder_, {Role::kOperator, "operator"}, -1h));
  EXPECT_THAT(Keyring::of_person(folder_), FailsWith(Code::kInvalidArgument, "certs renew"));
}

TEST_F(CredentialsTest, TakesOnlyALaterCertificateOfItsOwnKey) {
  const Issued old = must(issue_certificate(folder_, kA, 1h));
  const Security a = must(Keyring::of_host(folder_, "a"));
  const TestAuthority forger;
  EXPECT_FALSE(a->offer_certificate(must(renew_certificate(forger.path(), old, 9h)).pem));
  const Issued renewed = must(renew_certificate(folder_, old, 2h));
  EXPECT_FALSE(a->offer_certificate(must(issue_certificate(folder_, kA)).pem));
  EXPECT_FALSE(a->offer_certificate("rubbish"));
  EXPECT_TRUE(a->offer_certificate(renewed.pem));
  EXPECT_FALSE(a->offer_certificate(old.pem));
  EXPECT_EQ(a->credentials()->certificate, renewed.pem);
}

TEST_F(CredentialsTest, AReloadKeepsARenewalAndPassesOverHalfReplacedFiles) {
  const Issued old = must(issue_certificate(folder_, kA, 1h));
  const Security a = must(Keyring::of_host(folder_, "a"));
  ASSERT_TRUE(a->offer_certificate(must(renew_certificate(folder_, old, 2h)).pem));
  const auto renewed = a->credentials();
  std::ofstream(old.file) << old.pem;
  must(a->reload());
  EXPECT_EQ(a->credentials(), renewed);

  const Issued fresh = must(issue_certificate(folder_, kA));
  std::ofstream(old.file) << old.pem;
  EXPECT_THAT(a->reload(), FailsWith(Code::kInvalidArgument, "is not the key of"));
  EXPECT_EQ(a->credentials(), renewed);
  std::ofstream(old.file) << fresh.pem;
  must(a->reload());
  EXPECT_EQ(a->credentials()->certificate, fresh.pem);
}

TEST_F(CredentialsTest, ARevocationCoversEarlierCertificatesAndCannotBeUndoneOrForged) {
  const Security judge = authority_.of_operator();
  const Issued first = latest(kA);
  const std::string shorter = authority_.revoke(authority_.of_host("b"));
  ASSERT_TRUE(judge->offer_revocations(authority_.revoke(authority_.of_host("a"))));
  EXPECT_FALSE(judge->offer_revocations(shorter));
  for (const Issued& issued : {first, latest(kA)})
    EXPECT_THAT(judge->vet(issued.pem), FailsWith(Code::kPermissionDenied, "revoked"));
  EXPECT_THAT(renew_certificate(folder_, latest(kA)), FailsWith(Code::kInvalidArgument, "revoked"));

  const TestAuthority forger;
  const Identity forgers_key = must(read_identity(IdentityFiles::of_authority(forger.path())));
  Revocations forged{.serials = {{"1", 0}}};
  forged.sign(forgers_key);
  EXPECT_FALSE(judge->offer_revocations(forged.pem));
}

TEST_F(CredentialsTest, TakesNoCertificateThatIsNotYetValidByAnyWay) {
  const Security a = must(Keyring::of_host(folder_, "a"));
  const auto before = a->credentials();
  EXPECT_FALSE(a->offer_certificate(renewed_too_early(latest(kA))));
  for (const Issued& issued : {latest(kA), must(certificates_in(folder_)).front()}) {
    const std::string early = renewed_too_early(issued);
    std::ofstream(issued.file) << early;
    EXPECT_THAT(a->reload(), FailsWith(Code::kInvalidArgument, "is not valid until"));
    EXPECT_EQ(a->credentials(), before);
    std::ofstream(issued.file) << issued.pem;
  }
}

TEST_F(CredentialsTest, ARightRenewalMendsOneThatIsNotYetValid) {
  const Issued first = latest(kA);
  std::ofstream(first.file) << renewed_too_early(first);
  const Security by_etcd = must(Keyring::of_host(folder_, "a"));
  const Security by_hand = must(Keyring::of_host(folder_, "a"));
  const Issued right = must(renew_certificate(folder_, latest(kA)));
  EXPECT_TRUE(by_etcd->offer_certificate(right.pem));
  must(by_hand->reload());
  EXPECT_EQ(by_hand->credentials()->certificate, right.pem);
}

TEST_F(CredentialsTest, ARenewalRenewsTheKeyThatWasIssuedSinceItBegan) {
  const Issued chosen = latest(kA);
  must(issue_certificate(folder_, kA));
  const Issued renewed = must(renew_certificate(folder_, chosen));
  EXPECT_EQ(must(Keyring::of_host(folder_, "a"))->credentials()->certificate, renewed.pem);
}

TEST_F(CredentialsTest, KeepsItsKeyIfTheNewOneIsRevoked) {
  const ScratchFolder older;
  fs::copy(folder_, older.path(), fs::copy_options::recursive);
  must(revoke_certificates(folder_, {kA}));
  const Security a = authority_.of_host("a");
  const auto before = a->credentials();
  for (const char* file : {"host-a.crt", "host-a.key"}) replace(older.path() / file, file);
  EXPECT_THAT(a->reload(), FailsWith(Code::kInvalidArgument, "has been revoked"));
  EXPECT_EQ(a->credentials(), before);
}

TEST_F(CredentialsTest, AHostWithNoListButOneThatIsCutShortAdmitsOnlyMembers) {
  const std::string person = authority_.of_operator()->credentials()->certificate;
  const std::string member = authority_.of_member()->credentials()->certificate;
  const std::string list = authority_.revoke(authority_.of_viewer("noc"));
  for (size_t length = 0; length < list.size() - 1; length += 7) {
    std::ofstream(folder_ / "ca.crl") << list.substr(0, length);
    const Security a = must(Keyring::of_host(folder_, "a"));
    EXPECT_THAT(a->vet(person), FailsWith(Code::kPermissionDenied, "ca.crl")) << length;
    must(a->vet(member));
    a->offer_revocations("");
    EXPECT_FALSE(a->vet(person).ok());
    a->offer_revocations(list);
    must(a->vet(person));
    EXPECT_THAT(a->warnings(), testing::ElementsAre(testing::HasSubstr("ca.crl")));
  }
}

TEST_F(CredentialsTest, OnlyAListThatIsAbsentIsNoCauseForAlarm) {
  const std::string person = authority_.of_operator()->credentials()->certificate;
  fs::rename(folder_ / "ca.crl", folder_ / "elsewhere");
  const Security a = must(Keyring::of_host(folder_, "a"));
  must(a->vet(person));
  EXPECT_THAT(a->warnings(), testing::IsEmpty());

  fs::create_symlink("unmounted", folder_ / "ca.crl");
  must(a->reload());
  EXPECT_THAT(a->vet(person), FailsWith(Code::kPermissionDenied, "cannot read"));
  const std::string list = must(read_file(folder_ / "elsewhere", kMaxPemBytes));
  std::ofstream(folder_ / "unmounted")
      << "\xef\xbb\xbf" << absl::StrReplaceAll(list, {{"\n", "\r\n"}});
  must(a->reload());
  must(a->vet(person));
  EXPECT_THAT(a->warnings(), testing::IsEmpty());
}

TEST_F(CredentialsTest, TheListsOfAnEarlierAuthorityShutNobodyOut) {
  const Security a = must(Keyring::of_host(folder_, "a"));
  std::ofstream(folder_ / "kept.crl") << authority_.revoke(authority_.of_viewer("noc"));
  must(a->reload());
  const TestAuthority next;
  next.of_host("a");
  for (const char* file : {"ca.crt", "host-a.crt", "host-a.key"}) replace(next.path() / file, file);
  must(a->reload());
  const Security restarted = must(Keyring::of_host(folder_, "a"));
  restarted->read_revocations(folder_ / "kept.crl");
  std::ofstream(folder_ / "kept since.crl") << a->revocations().pem;
  restarted->read_revocations(folder_ / "kept since.crl");
  for (const Security& each : {a, restarted})
    must(each->vet(next.of_viewer("noc")->credentials()->certificate));
}

TEST_F(CredentialsTest, TwoCopiesOfTheFolderLoseNoRevocation) {
  const Security b = authority_.of_host("b");
  const ScratchFolder copy;
  fs::copy(folder_, copy.path(), fs::copy_options::recursive);
  must(revoke_certificates(copy.path(), {kA}));
  EXPECT_EQ(must(merge_revocations(copy.path(), authority_.revoke(b))).serials.size(), 2);
}

TEST_F(CredentialsTest, ARenewedAuthorityAndTheOldOneVouchForEachOthersCertificates) {
  const Security before = authority_.of_operator();
  must(renew_certificate(folder_, must(certificates_in(folder_)).front()));
  must(Keyring::of_host(folder_, "a"));
  EXPECT_TRUE(
      signed_by(parse_certificate(before->credentials()->authority).get(),
                parse_certificate(authority_.of_host("b")->credentials()->certificate).get()));
}

}  // namespace
}  // namespace caravan
