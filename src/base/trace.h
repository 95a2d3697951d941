#pragma once
// Throwaway.
#include <fcntl.h>
#include <pthread.h>
#include <sys/mman.h>
#include <atomic>
#include <cstdlib>
#include <cstring>
#include <string_view>
#include "base/clock.h"
namespace caravan {
struct TraceRow { int64_t at; int64_t value; char kind; char name[15]; };
inline void trace(char kind, std::string_view name, int64_t value = 0) {
  static TraceRow* const rows = []() -> TraceRow* {
    const char* path = std::getenv("TRACE");
    if (path == nullptr) return nullptr;
    return static_cast<TraceRow*>(::mmap(nullptr, 128 << 20, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_POPULATE, ::open(path, O_RDWR | O_CLOEXEC), 0));
  }();
  if (rows == nullptr) return;
  const int64_t i = std::atomic_ref(rows[0].at).fetch_add(1) + 1;
  if (i >= (128 << 20) / 32) return;
  rows[i] = {Clock::now().time_since_epoch().count(), value, kind, {}};
  std::memcpy(rows[i].name, name.data(), std::min<size_t>(15, name.size()));
}
inline void trace_thread(char kind, Duration d) {
  char name[16]; ::pthread_getname_np(::pthread_self(), name, 16);
  trace(kind, name, d.count());
}
inline long knob(const char* name, long usual) { const char* v = std::getenv(name); return v != nullptr ? std::atol(v) : usual; }
}
