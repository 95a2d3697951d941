#include "registry/upgrade/old_signatures.h"

#include "registry/calls/calls_testing.h"
#include "registry/records/keys.h"
#include "security/testing.h"
#include "security/x509.h"

namespace caravan {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// As release 0.1.0 signed an order: the signature's length, its bytes, and the certificate in DER.
std::string signed_by(const Security& signer, const std::string& text) {
  const std::shared_ptr<const Credentials> own = signer->credentials();
  const std::string message = "Caravan's signed order\n" + text;
  const OpenSsl<EVP_PKEY> key = parse_key(own->key);
  const OpenSsl<X509> certificate = parse_certificate(own->certificate);
  const std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)> context(EVP_MD_CTX_new(),
                                                                        EVP_MD_CTX_free);
  std::vector<unsigned char> bytes(4096);
  size_t size = bytes.size();
  EXPECT_EQ(EVP_DigestSignInit(context.get(), nullptr, EVP_sha256(), nullptr, key.get()), 1);
  EXPECT_EQ(EVP_DigestSign(context.get(), bytes.data(), &size,
                           reinterpret_cast<const unsigned char*>(message.data()), message.size()),
            1);
  unsigned char* end = bytes.data() + size;
  EXPECT_GT(i2d_X509(certificate.get(), &end), 0);
  return std::string{static_cast<char>(size >> 8), static_cast<char>(size)} +
         std::string(bytes.data(), end);
}

class OldSignatures : public CallsFixture {
 protected:
  // What is left of a tombstone on host a for vm0 in epoch 3, whose signature is of `text`.
  std::string vetted(const Security& signer, const std::string& text = "tombstone a 1 vm0 3") {
    const std::string key = keys::tombstone("a", "1");
    must(store_->transact({.writes = {{key, "vm0\n3\n" + signed_by(signer, text)}}}));
    for (int run = 0; run < 2; ++run) must(drop_unsigned_orders(*store_, member_));
    const std::vector<records::Vm> left = must(a_.tombstones());
    return left.empty() ? "nothing" : fmt::format("{}@{}", left[0].name(), left[0].epoch());
  }

  const TestAuthority authority_;
  const Security member_ = authority_.of_member();
};

TEST_F(OldSignatures, ATombstoneStandsOnlyIfItsHostOrAnOperatorSignedThatVeryOrder) {
  EXPECT_EQ(vetted(authority_.of_operator()), "vm0@3");
  EXPECT_EQ(vetted(authority_.of_host("a")), "vm0@3");
  EXPECT_EQ(vetted(authority_.of_host("b")), "nothing");
  EXPECT_EQ(vetted(authority_.of_viewer("noc")), "nothing");
  EXPECT_EQ(vetted(TestAuthority().of_operator()), "nothing");
  for (const char* const other : {"b 1 vm0 3", "a 2 vm0 3", "a 1 vm1 3", "a 1 vm0 2"})
    EXPECT_EQ(vetted(authority_.of_operator(), fmt::format("tombstone {}", other)), "nothing");
}

TEST_F(OldSignatures, OneWhoseSignerHasBeenRevokedCanStopACopyAndNotEndIt) {
  const Security signer = authority_.of_operator();
  ASSERT_TRUE(member_->offer_revocations(authority_.revoke(signer)));
  EXPECT_EQ(vetted(signer), "vm0@0");
}

TEST_F(OldSignatures, AWordOfAnOpenMigrationStandsOnlyIfItsHostSignedIt) {
  open_migration();
  commit();
  const std::string key = keys::word("m-1", "b");
  const auto dropped = [&](const std::string& signer) {
    records::Word word = word_of({"vm0"}, {"vm1"});
    word.set_signature(signed_by(authority_.of_host(signer),
                                 "word m-1 a b\n1 vm0 0\n1 vm1 0\nalive vm0\nrefused vm1"));
    must(store_->transact({.writes = {{key, word.SerializeAsString()}}}));
    return must(drop_unsigned_orders(*store_, member_));
  };
  EXPECT_THAT(dropped("b"), IsEmpty());
  EXPECT_THAT(dropped("c"), ElementsAre(key));
  EXPECT_THAT(must(a_.decision("m-1")).words, IsEmpty());
}

}  // namespace
}  // namespace caravan
