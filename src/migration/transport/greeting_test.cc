#include "migration/transport/greeting.h"

#include <openssl/x509.h>
#include <unistd.h>

#include <future>
#include <thread>

#include "migration/transport/testing.h"
#include "security/x509.h"

namespace caravan {
namespace {

class Greeting : public testing::Test {
 protected:
  Greeting() {
    hello_.set_version(kWireVersion);
    hello_.set_migration("m-1");
    hello_.set_source("a");
  }

  // Host b's verdict on a caller that says `hello_`. What the caller is told goes into `welcome_`.
  Status call_as(const Security& identity) {
    auto answered = std::async(std::launch::async, [&] {
      return answer(port_.accept(), tls_of_b_, kTestPatience).status();
    });
    const auto stream = Stream::open(port_.connect(), Stream::Role::kDialled,
                                     must(make_tls_context(identity)), kTestPatience);
    if (stream.ok() && (*stream)->write(hello_).ok() && (*stream)->flush().ok()) {
      (*stream)->read(welcome_).IgnoreError();
    }
    return answered.get();
  }

  // What a caller makes of host b's answer.
  Status greet_as(const Security& identity, Duration patience = kTestPatience) {
    const std::jthread answering(
        [&] { std::ignore = answer(port_.accept(), tls_of_b_, patience); });
    return greet({"b", port_.address()}, hello_, must(make_tls_context(identity)), patience)
        .status();
  }

  // An identity of a's with other dates, which no command would sign.
  Security valid_between(long first_day, long last_day) {
    Credentials credentials = *authority_.of_host("a")->credentials();
    const Identity signer = must(read_identity(IdentityFiles::of_authority(authority_.path())));
    const OpenSsl<X509> certificate = parse_certificate(credentials.certificate);
    X509_gmtime_adj(X509_getm_notBefore(certificate.get()), first_day * (24h / 1s));
    X509_gmtime_adj(X509_getm_notAfter(certificate.get()), last_day * (24h / 1s));
    CHECK(X509_sign(certificate.get(), signer.key.get(), EVP_sha256()) > 0);
    credentials.certificate = to_pem(*certificate);
    return std::make_shared<Keyring>(credentials);
  }

  TestAuthority authority_;
  Security b_ = authority_.of_host("b");
  TlsContext tls_of_b_ = must(make_tls_context(b_));
  LoopbackPort port_;
  wire::Hello hello_;
  wire::Welcome welcome_;
};

TEST_F(Greeting, AHostSpeaksForItselfAlone) {
  EXPECT_EQ(call_as(authority_.of_host("a")), ok());
  EXPECT_THAT(call_as(authority_.of_host("c")),
              FailsWith(Code::kPermissionDenied, "c cannot speak for a"));
  EXPECT_EQ(welcome_.refusal(), "c cannot speak for a");
}

TEST_F(Greeting, OnlyTheClustersHostsAreHeard) {
  const Security foreign = authority_.trusted_by(TestAuthority().of_host("a"));
  EXPECT_THAT(call_as(foreign), FailsWith(Code::kUnavailable, "certificate verify failed"));
  EXPECT_THAT(call_as(nullptr), FailsWith(Code::kUnavailable, "TLS failed"));
  EXPECT_THAT(call_as(authority_.of_operator()),
              FailsWith(Code::kPermissionDenied, "not a host's identity"));
}

TEST_F(Greeting, AHostIsRefusedFromTheMomentThatItsRevocationIsKnown) {
  const Security a = authority_.of_host("a");
  EXPECT_EQ(call_as(a), ok());
  b_->offer_revocations(authority_.revoke(a));
  EXPECT_THAT(call_as(a), FailsWith(Code::kPermissionDenied, "host 'a' has been revoked"));
  EXPECT_EQ(call_as(authority_.of_host("a")), ok());
}

TEST_F(Greeting, ACallerIsToldWhatIsWrongWithItsCertificate) {
  const auto says = [](const char* text) { return FailsWith(Code::kUnavailable, text); };
  EXPECT_THAT(greet_as(valid_between(-2, -1)), says("this one's certificate has expired"));
  EXPECT_THAT(greet_as(valid_between(1, 2)), says("not valid yet; check both clocks"));
  EXPECT_THAT(greet_as(authority_.trusted_by(TestAuthority().of_host("a"))),
              says("this host's certificate is not from the other one's ca.crt"));
  const Security a = authority_.of_host("a");
  b_->offer_revocations(authority_.revoke(a));
  EXPECT_THAT(greet_as(a), FailsWith(Code::kPermissionDenied, "host 'a' has been revoked"));
}

TEST_F(Greeting, ACallerSaysWhatIsWrongWithTheAnswer) {
  const auto says = [](const char* text) { return FailsWith(Code::kUnavailable, text); };
  const Security a = authority_.of_host("a");
  EXPECT_THAT(greet_as(TestAuthority().of_host("a")), says("not from this one's ca.crt"));
  EXPECT_THAT(greet_as(nullptr), says("--insecure"));
  tls_of_b_ = must(make_tls_context(valid_between(-2, -1)));
  EXPECT_THAT(greet_as(a), says("expired at"));
  tls_of_b_ = must(make_tls_context(valid_between(1, 2)));
  EXPECT_THAT(greet_as(a), says("the clock here says"));
  tls_of_b_ = nullptr;
  EXPECT_THAT(greet_as(a), says("--insecure"));
}

TEST_F(Greeting, AnAgentThatStandsStillIsNotTakenForABadPath) {
  EXPECT_THAT(greet({"b", port_.address()}, hello_, nullptr, 1s).status(),
              FailsWith(Code::kDeadlineExceeded, "frozen"));
}

TEST_F(Greeting, AnotherVersionIsToldWhatToDo) {
  hello_.set_version(kWireVersion + 1);
  EXPECT_THAT(call_as(authority_.of_host("a")), FailsWith(Code::kFailedPrecondition, "version"));
  EXPECT_THAT(welcome_.refusal(), testing::HasSubstr("upgrade the older agent"));
}

TEST_F(Greeting, AnIdThatIsNotANameNeverReachesEtcd) {
  hello_.set_migration("m-1/outcome");
  EXPECT_THAT(call_as(authority_.of_host("a")), FailsWith(Code::kInvalidArgument, "migration"));
}

TEST_F(Greeting, AnIdLeavesRoomForTheNumberOfARound) {
  hello_.set_migration(std::string(kMaxNameBytes, 'm'));
  EXPECT_THAT(call_as(authority_.of_host("a")), FailsWith(Code::kInvalidArgument, "too long"));
}

TEST_F(Greeting, TheSourceChecksWhoAnswers) {
  constexpr int kStreams = 4;
  const std::jthread answering([&] {
    for (int i = 0; i < kStreams; ++i) {
      EXPECT_FALSE(answer(port_.accept(), tls_of_b_, kTestPatience).ok());
    }
  });
  Link link(0);
  EXPECT_THAT(dial(link, {"c", port_.address()}, hello_, /*bulk_streams=*/1,
                   must(make_tls_context(authority_.of_host("a"))), kTestPatience),
              FailsWith(Code::kPermissionDenied, "is the address of b"));
}

TEST_F(Greeting, ACallerThatTricklesIsCutOff) {
  constexpr uint64_t kAnnounced = 4000;  // As a prefix: a message of so many bytes, no payload.
  const Fd caller = port_.connect();
  auto answered =
      std::async(std::launch::async, [&] { return answer(port_.accept(), nullptr, 200ms).ok(); });
  CHECK(::write(caller.get(), &kAnnounced, sizeof kAnnounced) == sizeof kAnnounced);
  uint64_t sent = 0;
  while (answered.wait_for(10ms) != std::future_status::ready) {
    if (::write(caller.get(), "x", 1) == 1) ++sent;
  }
  EXPECT_FALSE(answered.get());
  EXPECT_LT(sent, kAnnounced);
}

}  // namespace
}  // namespace caravan
