#pragma once

#include <openssl/evp.h>

#include <memory>
#include <span>
#include <string>

namespace caravan {

class Sha256 {
 public:
  static constexpr size_t kHexDigits = 64;

  Sha256();
  void add(std::span<const std::byte> bytes);
  std::string finish();  // In hexadecimal. Call it once.

 private:
  std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)> context_{EVP_MD_CTX_new(),
                                                                   EVP_MD_CTX_free};
};

}  // namespace caravan
