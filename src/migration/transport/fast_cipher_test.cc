#include "migration/transport/fast_cipher.h"

#include <gtest/gtest.h>
#include <openssl/evp.h>
#include <openssl/provider.h>

#include <array>
#include <memory>
#include <vector>

#include "base/random.h"

namespace caravan {
namespace {

using Bytes = std::vector<uint8_t>;

Bytes noise(size_t size, uint64_t seed) {
  Bytes bytes(size);
  fill_with_noise(std::as_writable_bytes(std::span(bytes)), seed);
  return bytes;
}

struct Record {
  Bytes nonce, header, text, tag;

  bool operator==(const Record&) const = default;
};

Record record_of(size_t size) {
  return {noise(12, size), noise(5, size), noise(size, size), Bytes(16)};
}

// Makes the calls that TLS makes.
class Cipher {
 public:
  Cipher(OSSL_LIB_CTX* ciphers, bool encrypts)
      : cipher_(EVP_CIPHER_fetch(ciphers, "AES-128-GCM", kPreferFastCipher), EVP_CIPHER_free),
        encrypts_(encrypts) {
    EXPECT_EQ(EVP_CipherInit_ex(context_.get(), cipher_.get(), nullptr, noise(16, 1).data(),
                                nullptr, encrypts ? 1 : 0),
              1);
  }

  std::string provider() const {
    return OSSL_PROVIDER_get0_name(EVP_CIPHER_get0_provider(cipher_.get()));
  }

  bool apply(Record& record) {
    EVP_CIPHER_CTX* const context = context_.get();
    auto& [nonce, header, text, tag] = record;
    int done = 0;
    return (nonce.empty() ||
            EVP_CipherInit_ex(context, nullptr, nullptr, nullptr, nonce.data(), -1) == 1) &&
           (encrypts_ || tag.empty() ||
            EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_SET_TAG, 16, tag.data()) == 1) &&
           EVP_CipherUpdate(context, nullptr, &done, header.data(),
                            static_cast<int>(header.size())) == 1 &&
           EVP_CipherUpdate(context, text.data(), &done, text.data(),
                            static_cast<int>(text.size())) == 1 &&
           EVP_CipherFinal_ex(context, text.data(), &done) == 1 &&
           (!encrypts_ || EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_GET_TAG, 16, tag.data()) == 1);
  }

 private:
  std::unique_ptr<EVP_CIPHER, decltype(&EVP_CIPHER_free)> cipher_;
  std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context_{EVP_CIPHER_CTX_new(),
                                                                           EVP_CIPHER_CTX_free};
  bool encrypts_;
};

TEST(FastCipher, AgreesWithOpenSslsOwnOnRecordsOfEverySize) {
  Cipher stock(nullptr, true);
  Cipher sealer(data_path_ciphers(), true);
  Cipher opener(data_path_ciphers(), false);
  EXPECT_EQ(stock.provider(), "default");
  EXPECT_EQ(sealer.provider(), data_path_ciphers() != nullptr ? "caravan" : "default");
  for (size_t size = 1; size <= 16385; size += size < 1100 || size > 16300 ? 1 : 61) {
    Record expected = record_of(size);
    Record record = expected;
    ASSERT_TRUE(stock.apply(expected) && sealer.apply(record));
    ASSERT_EQ(record, expected) << size;
    ASSERT_TRUE(opener.apply(record));
    ASSERT_EQ(record.text, record_of(size).text) << size;
  }
}

TEST(FastCipher, RefusesARecordWithAnyByteChangedOrWithNoTag) {
  Record sealed = record_of(1000);
  ASSERT_TRUE(Cipher(nullptr, true).apply(sealed));
  Cipher opener(data_path_ciphers(), false);
  for (const auto part : {&Record::nonce, &Record::header, &Record::text, &Record::tag}) {
    for (size_t i = 0; i < (sealed.*part).size(); ++i) {
      Record changed = sealed;
      (changed.*part)[i] ^= 1 << i % 8;
      ASSERT_FALSE(opener.apply(changed)) << i;
    }
  }
  Record untagged = sealed;
  untagged.tag.clear();
  EXPECT_FALSE(Cipher(data_path_ciphers(), false).apply(untagged));
  EXPECT_TRUE(opener.apply(sealed));
}

TEST(FastCipher, SealsOnlyOneRecordWithANonce) {
  Cipher sealer(data_path_ciphers(), true);
  Record record = record_of(100);
  ASSERT_TRUE(sealer.apply(record));
  record.nonce.clear();
  EXPECT_FALSE(sealer.apply(record));
}

}  // namespace
}  // namespace caravan
