#pragma once

// Assertions that stay on. A broken invariant stops the process, so nothing that comes from a peer,
// a guest or a user may ever be the subject of one.
#define CHECK(condition) \
  (__builtin_expect(!!(condition), 1) ? void() : ::caravan::die(__FILE__, __LINE__, #condition))

namespace caravan {

[[noreturn]] void die(const char* file, int line, const char* condition);

}  // namespace caravan
