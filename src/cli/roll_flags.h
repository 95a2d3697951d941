#pragma once

#include <CLI/CLI.hpp>

#include "base/clock.h"
#include "proto/fleet.pb.h"

namespace caravan {

// --expect-restart and --no-restart. `options` must outlive the command's parsing.
void add_restart_flags(CLI::App& command, api::RollOptions& options);

// The flags that make a roll's options.
class RollFlags {
 public:
  // The command must outlive this, and this its parsing.
  void add_to(CLI::App& command);

  // `options`, but for the flags that were given.
  api::RollOptions over(const api::RollOptions& options);
  api::RollOptions over_defaults(uint32_t hosts);

 private:
  std::vector<CLI::Option*> flags_;
  // What the flags write to.
  api::RollOptions options_;
  api::MigrationOptions migration_;
  std::map<std::string, std::string> selector_;
};

}  // namespace caravan
