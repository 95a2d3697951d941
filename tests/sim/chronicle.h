#pragma once

#include <fmt/core.h>

#include <functional>
#include <set>
#include <string>
#include <string_view>

#include "sim/scheduler.h"

namespace caravan::sim {

// What a simulation has to tell: its story, the rare paths that it took, and what went wrong.
class Chronicle {
 public:
  struct Options {
    bool trace = false;
    std::function<void(const std::string&)> on_violation;  // Called for the first one only.
  };

  Chronicle(const Scheduler& scheduler, Options options)
      : scheduler_(scheduler), options_(std::move(options)) {}

  bool tracing() const { return options_.trace; }

  template <typename... Args>
  void trace(fmt::format_string<Args...> format, Args&&... args) const {
    if (tracing()) fmt::print("{}\n", stamp(fmt::format(format, std::forward<Args>(args)...)));
  }

  template <typename... Args>
  void violation(fmt::format_string<Args...> format, Args&&... args) {
    if (std::exchange(violated_, true)) return;
    options_.on_violation(stamp(fmt::format(format, std::forward<Args>(args)...)));
  }

  void reach(std::string_view path) {
    if (paths_.contains(path)) return;
    paths_.emplace(path);
    trace("reached: {}", path);
  }
  const std::set<std::string, std::less<>>& paths() const { return paths_; }

 private:
  std::string stamp(const std::string& text) const {
    return fmt::format("{:.6f} s: {}", to_seconds(scheduler_.now()), text);
  }

  const Scheduler& scheduler_;
  const Options options_;
  std::set<std::string, std::less<>> paths_;
  bool violated_ = false;
};

}  // namespace caravan::sim
