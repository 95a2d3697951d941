#include "security/credentials.h"

#include <fstream>

#include "security/testing.h"
#include "security/x509.h"

namespace caravan {
namespace {

namespace fs = std::filesystem;
using Role = Principal::Role;

class CredentialsTest : public testing::Test {
 protected:
  CredentialsTest() { must(issue_host_certificate(folder_, "a")); }

  void replace(const fs::path& from, const std::string& to) {
    fs::copy_file(folder_ / from, folder_ / to, fs::copy_options::overwrite_existing);
  }
  void expect_host_refused(const std::string& why) {
    EXPECT_THAT(load_host_credentials(folder_, "a"), FailsWith(Code::kInvalidArgument, why));
  }

  TestAuthority authority_;
  fs::path folder_ = authority_.path();
};

TEST_F(CredentialsTest, CertificatesNameTheirHolders) {
  EXPECT_EQ(must(principal_of(authority_.of_operator().certificate)),
            (Principal{Role::kOperator, "operator"}));
  for (const std::string name : {"operator", "ca", "Edge_7.b", "192.0.2.1"}) {
    EXPECT_EQ(must(principal_of(authority_.of_host(name).certificate)),
              (Principal{Role::kHost, name}));
  }
  EXPECT_FALSE(principal_of(authority_.of_operator().authority).ok());
  EXPECT_FALSE(principal_of("").ok());
}

TEST_F(CredentialsTest, OnlyTheUserCanReadKeys) {
  for (const char* key : {"ca.key", "operator.key", "host-a.key"}) {
    EXPECT_EQ(fs::status(folder_ / key).permissions(), fs::perms{0600}) << key;
  }
}

TEST_F(CredentialsTest, AnAuthorityIsNeverOverwritten) {
  const std::string before = authority_.of_operator().authority;
  EXPECT_THAT(init_authority(folder_), FailsWith(Code::kAlreadyExists, "ca.crt exists"));
  EXPECT_EQ(authority_.of_operator().authority, before);
}

TEST_F(CredentialsTest, AHostRunsWithoutOtherKeysButCannotIssue) {
  fs::remove(folder_ / "ca.key");
  fs::remove(folder_ / "operator.key");
  must(load_host_credentials(folder_, "a"));
  EXPECT_THAT(issue_host_certificate(folder_, "b"), FailsWith(Code::kInvalidArgument, "ca.key"));
}

TEST_F(CredentialsTest, RefusesNamesThatAreNotPlain) {
  for (const char* name : {"../a", "a,DNS:b", ""}) {
    EXPECT_THAT(issue_host_certificate(folder_, name),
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
  EXPECT_THAT(load_host_credentials(folder_, "operator"),
              FailsWith(Code::kInvalidArgument, "belongs to operator 'operator'"));

  authority_.of_host("operator");
  replace("host-operator.crt", "operator.crt");
  replace("host-operator.key", "operator.key");
  EXPECT_THAT(load_operator_credentials(folder_),
              FailsWith(Code::kInvalidArgument, "belongs to host 'operator'"));
}

TEST_F(CredentialsTest, RefusesAForeignAuthority) {
  const TestAuthority foreign;
  replace(foreign.path() / "ca.crt", "ca.crt");
  expect_host_refused("was not signed by the authority in");
}

TEST_F(CredentialsTest, RefusesAnExpiredCertificateUntilItIsRenewed) {
  const Identity issuer = must(read_identity(IdentityFiles::of_authority(folder_)));
  must(write_identity(make_identity({kHostUnit, "a", "DNS:a", -1h}, &issuer),
                      IdentityFiles::of_host(folder_, "a")));
  expect_host_refused("host-a.crt expired at 2");
  authority_.of_host("a");
}

}  // namespace
}  // namespace caravan
