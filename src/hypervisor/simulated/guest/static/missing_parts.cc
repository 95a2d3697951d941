// What the static guest program needs, and Debian ships only in shared libraries.

#include <fmt/format-inl.h>
#include <xxhash.h>

namespace fmt::detail {

template thousands_sep_result<char> thousands_sep_impl(locale_ref);
template char decimal_point_impl(locale_ref);

}  // namespace fmt::detail

// libxxhash.a does not pick vectors at run time. The hashes are the same.
extern "C" XXH64_hash_t XXH3_64bits_withSeed_dispatch(const void* bytes, size_t size,
                                                      XXH64_hash_t seed) {
  return XXH3_64bits_withSeed(bytes, size, seed);
}
