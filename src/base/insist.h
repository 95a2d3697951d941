#pragma once

// For what no program can do without, and no caller could do anything about: memory, chance and a
// program's first threads. Whatever else the kernel may refuse gives a Status.

#include <functional>

namespace caravan {

// Repeats `attempt`, which sets errno when it fails, until it succeeds. If the shortage lasts, the
// program says that it cannot `deed`, and exits with code 1, at which a unit starts it again.
void insist(const char* deed, const std::function<bool()>& attempt);

// From here on `new` does the same.
void insist_on_memory();

}  // namespace caravan
