#pragma once

// The binary form of keys and certificates, by OpenSSL's i2d_ and d2i_ functions.

#include <openssl/err.h>

#include <string>
#include <string_view>

#include "base/check.h"
#include "security/x509.h"

namespace caravan {

template <typename T>
std::string to_der(const T& value, int (*write)(const T*, unsigned char**)) {
  const int size = write(&value, nullptr);
  CHECK(size > 0);
  std::string der(static_cast<size_t>(size), '\0');
  auto* end = reinterpret_cast<unsigned char*>(der.data());
  CHECK(write(&value, &end) == size);
  return der;
}

// Null unless `der` begins with one.
template <typename T>
OpenSsl<T> from_der(std::string_view der, T* (*read)(T**, const unsigned char**, long)) {
  const auto* start = reinterpret_cast<const unsigned char*>(der.data());
  OpenSsl<T> parsed(read(nullptr, &start, std::ssize(der)));
  ERR_clear_error();
  return parsed;
}

}  // namespace caravan
