#pragma once
// Throwaway: switches and wall-clock timers.
#include <pthread.h>
#include <atomic>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <map>
#include <mutex>
#include <string>
namespace caravan::probe {
inline long env(const char* n, long d) { const char* v = std::getenv(n); return v ? std::atol(v) : d; }
inline std::mutex m;
inline std::map<std::string, std::atomic<long>> sums;
inline std::map<std::string, double> marks;
inline long ns() { return std::chrono::steady_clock::now().time_since_epoch().count(); }
inline std::atomic<long>* slot(const char* n) { char t[32]; pthread_getname_np(pthread_self(), t, 32); std::lock_guard l(m); return &sums[std::string(t) + ":" + n]; }
struct Timer { std::atomic<long>* s; long at = ns(); ~Timer() { s->fetch_add(ns() - at, std::memory_order_relaxed); } };
inline void mark(const char* n) { std::lock_guard l(m); marks.emplace(n, ns() / 1e9); }
inline void dump() { std::lock_guard l(m); if (marks.empty()) return; std::string s = "PROBE";
  for (auto& [k, v] : sums) if (v > 20e6) s += " " + k + "=" + std::to_string(v / 1e9);
  for (auto& [k, v] : marks) s += " @" + k + "=" + std::to_string(v);
  std::fprintf(stderr, "%s\n", s.c_str()); marks.clear(); }
}
#define XS(n, d) ([] { static const long v = ::caravan::probe::env("X_" #n, d); return v; }())
#define PROBE(n) static thread_local auto* probe_s##n = ::caravan::probe::slot(#n); const ::caravan::probe::Timer probe_t##n{probe_s##n}
#define TIMED(n, e) [&]() -> decltype(auto) { PROBE(n); return e; }()
#define MARK(n) ::caravan::probe::mark(#n)
