#pragma once
#include <atomic>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <mutex>
#include <thread>
#include <map>
#include <string>
#include <vector>
#include <pthread.h>
#include <unistd.h>
#include <sys/prctl.h>
#define X(name, d) ([] { static const long v = getenv("X_" name) ? atol(getenv("X_" name)) : (d); return v; }())
namespace xx {
inline long ns() { return std::chrono::steady_clock::now().time_since_epoch().count(); }
struct Cell { std::string name; long ns = 0, n = 0, most = 0; };
inline std::mutex mu;
inline std::vector<Cell*> cells;
inline FILE* log() { static FILE* f = [] { FILE* f = fopen((std::string(getenv("X_DIR")) + "/log").c_str(), "a"); setlinebuf(f); return f; }(); return f; }
inline std::string tname() { char n[20] = {}; prctl(PR_GET_NAME, n); return n; }
inline bool on() { static bool b = getenv("X_DIR"); return b; }
inline Cell* cell(const char* label) {
  auto* c = new Cell{tname() + ":" + label};
  std::lock_guard l(mu);
  if (cells.empty()) std::thread([] { for (;;) { usleep(100000);
    std::map<std::string, Cell> sum; const long at = ns();
    { std::lock_guard l(mu); for (auto* c : cells) { auto& s = sum[c->name]; s.ns += c->ns; s.n += c->n; s.most = std::max(s.most, c->most); } }
    std::string p = std::string(getenv("X_DIR")) + "/t." + std::to_string(getpid());
    FILE* f = fopen(p.c_str(), "a"); if (!f) continue;
    for (auto& [k, s] : sum) fprintf(f, "%s %ld %ld %ld\n", k.c_str(), s.ns, s.n, at);
    fclose(f); } }).detach();
  cells.push_back(c);
  return c;
}
struct T { Cell* c; long t = c ? ns() : 0; void stop() { if (c) { long d = ns() - t; c->ns += d; ++c->n; c->most = std::max(c->most, d); } c = nullptr; } ~T() { stop(); } };
}
#define XT(label) xx::T xt_##label{[] { static thread_local xx::Cell* c = xx::on() ? xx::cell(#label) : nullptr; return c; }()}
#define XE(label) do { if (xx::on()) fprintf(xx::log(), "E %s %ld\n", label, xx::ns()); } while (0)
