#include "member/tokens.h"

#include "member/renewer.h"
#include "member/token_text.h"
#include "registry/records/joining_keys.h"
#include "registry/store/memory_store.h"
#include "security/testing.h"

namespace caravan::member {
namespace {

using Role = Principal::Role;

class JoiningTest : public testing::Test {
 protected:
  Status make_token(const std::string& id, uint32_t uses, const std::string& host = "",
                    Duration life = 1h) {
    joining::Terms terms;
    terms.set_uses(uses);
    terms.set_host(host);
    terms.set_expires_unix_ms(unix_ms() + life / 1ms);
    return add_token(store_, id, terms, must(certificates_in(folder_)), member_->revocations());
  }

  Result<std::string> join(const std::string& id, const std::string& host,
                           const OpenSsl<EVP_PKEY>& key = make_key()) {
    joining::Request request;
    request.set_host(host);
    request.set_key(public_der(*key));
    return admit_host(store_, must(Signer::read(folder_)), *member_, id, request);
  }

  void revoke(const std::string& host) {
    must(revoke_certificates(folder_, {{Role::kHost, host}}, std::set{host}));
    member_->offer_revocations(must(merge_revocations(folder_, "")).pem);
  }

  void put(const std::string& key) { must(store_.transact({.writes = {{key, "1"}}})); }
  std::string get(const std::string& key) {
    return must(store_.read({KeyRange::only(key)})).value_of(key);
  }

  TestAuthority authority_;
  const std::filesystem::path folder_ = authority_.path();
  const Issued signer_ = must(issue_signer(folder_));
  const Security member_ = authority_.of_member();
  MemoryStore store_;
};

TEST_F(JoiningTest, TheSignersKeyVouchesForHostsAlone) {
  const Identity signer = must(read_identity(IdentityFiles::of_signer(folder_)));
  const OpenSsl<X509> root = parse_certificate(member_->credentials()->authority);
  for (const Role role :
       {Role::kAuthority, Role::kEtcd, Role::kOperator, Role::kViewer, Role::kHost, Role::kToken}) {
    const Identity made = make_identity({{role, "x"}, "", 1h}, &signer);
    EXPECT_EQ(signed_by(root.get(), made.certificate.get(), signer.certificate.get()),
              role == Role::kHost);
  }
  Revocations list;
  list.revoke({Role::kHost, "a"}, 0, /*closes=*/false);
  list.sign(signer);
  EXPECT_FALSE(member_->offer_revocations(list.pem));
}

TEST_F(JoiningTest, ARenewalKeepsWhatRevocationsGoBy) {
  const OpenSsl<EVP_PKEY> key = make_key();
  const std::string old = must(must(Signer::read(folder_)).certify_host("a", *key, 1h, 7, 1000));
  put(keys::host_record("a"));
  Renewer renewer(store_, member_, folder_);
  renewer.note(must(Certificate::parse(old)), old);
  must(renewer.renew_some());
  const Certificate renewal = must(Certificate::parse(get(keys::renewal("a"))));
  EXPECT_EQ(generation_of(renewal.serial), 7);
  EXPECT_EQ(renewal.key_made_unix_s, 1000);
}

TEST_F(JoiningTest, ARepeatDoesNotGetACertificateThatHasExpired) {
  const OpenSsl<EVP_PKEY> key = make_key();
  const std::string old = must(must(Signer::read(folder_)).certify_host("a", *key, -1h, 0, 1000));
  must(store_.transact({.writes = {{keys::joined("a"), old}}}));
  must(make_token("t", 1));
  EXPECT_THAT(join("t", "a", key), FailsWith(Code::kAlreadyExists, "certs revoke"));
}

TEST_F(JoiningTest, ATokenEndsAndARepeatSpendsNothing) {
  must(make_token("t", 2));
  const OpenSsl<EVP_PKEY> key = make_key();
  EXPECT_EQ(must(join("t", "a", key)), must(join("t", "a", key)));
  EXPECT_THAT(join("t", "a"), FailsWith(Code::kAlreadyExists, "another host's"));
  must(join("t", "b"));
  must(make_token("t", 2));  // A late copy.
  EXPECT_THAT(join("t", "c"), FailsWith(Code::kPermissionDenied, "used up"));
  must(make_token("old", 1, "", -1s));
  EXPECT_THAT(join("old", "c"), FailsWith(Code::kPermissionDenied, "expired"));
  EXPECT_THAT(join("none", "c"), FailsWith(Code::kPermissionDenied, "deleted"));
}

TEST_F(JoiningTest, NoTokenTakesTheNameOfAHostOrAMember) {
  authority_.of_host("issued");
  put(keys::incarnation("known"));
  must(make_token("t", 9));
  for (const char* const name : {"issued", "known"}) {
    EXPECT_THAT(join("t", name), FailsWith(Code::kAlreadyExists, "another host's"));
    EXPECT_THAT(make_token("u", 1, name), FailsWith(Code::kAlreadyExists, "another host's"));
  }
  for (const char* const name : {"etcd", "127.0.0.1", "../a", "a,IP:127.0.0.1"})
    EXPECT_THAT(join("t", name), FailsWith(Code::kInvalidArgument, name));
}

TEST_F(JoiningTest, ARevokedNameNeedsATokenThatWasMadeForItSince) {
  must(make_token("before", 1, "a"));
  revoke("a");
  must(make_token("any", 1));
  must(make_token("since", 1, "a"));
  must(make_token("twin", 1, "a"));
  EXPECT_THAT(join("before", "a"), FailsWith(Code::kAlreadyExists, "revoked"));
  EXPECT_THAT(join("any", "a"), FailsWith(Code::kAlreadyExists, "revoked"));
  EXPECT_THAT(join("since", "b"), FailsWith(Code::kInvalidArgument, "for host 'a'"));
  const OpenSsl<EVP_PKEY> key = make_key();
  const std::string pem = must(join("since", "a", key));
  must(member_->vet(pem));
  EXPECT_THAT(join("twin", "a"), FailsWith(Code::kAlreadyExists, "another host's"));
  revoke("a");
  EXPECT_FALSE(member_->vet(pem).ok());
  EXPECT_FALSE(join("since", "a", key).ok());
}

TEST_F(JoiningTest, ATokensTextSurvivesAnEditorAndNoDamage) {
  const Token token{"https://192.0.2.1:2379", must(issue_token(folder_, "t", 1h))};
  const std::string text = token.to_string();
  const std::string saved = "\xef\xbb\xbf" + text.substr(0, 76) + "\r\n" + text.substr(76) + "\r\n";
  EXPECT_EQ(must(Token::parse(saved)).credentials, token.credentials);
  for (size_t size = 0; size < text.size(); ++size)
    EXPECT_FALSE(Token::parse(text.substr(0, size)).ok());
  EXPECT_THAT(Token::parse(Token{"", must(issue_token(folder_, "t", -1min))}.to_string()),
              FailsWith(Code::kInvalidArgument, "expired"));
}

TEST_F(JoiningTest, OnlyAHostThatIsNeitherRevokedNorDeletedIsRenewed) {
  Renewer renewer(store_, member_, folder_);
  std::map<std::string, Security> hosts;
  for (const std::string name : {"kept", "revoked", "deleted"}) {
    const Security& host = hosts[name] = authority_.of_host(name);
    if (name != "deleted") put(keys::host_record(name));
    EXPECT_FALSE(Renewer::is_ripe(host->certificates().front()));
    renewer.note(host->certificates().front(), host->credentials()->certificate);
  }
  revoke("revoked");
  must(renewer.renew_some());
  EXPECT_EQ(get(keys::renewal("revoked")) + get(keys::renewal("deleted")), "");

  const std::string renewal = get(keys::renewal("kept"));
  EXPECT_EQ(must(member_->vet(renewal)).name, "kept");
  EXPECT_TRUE(
      is_key_of(*parse_key(hosts["kept"]->credentials()->key), *parse_certificate(renewal)));
  revoke("kept");  // The folder has never seen the renewal.
  EXPECT_THAT(member_->vet(renewal), FailsWith(Code::kPermissionDenied, "revoked"));
}

}  // namespace
}  // namespace caravan::member
