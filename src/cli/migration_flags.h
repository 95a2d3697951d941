#pragma once

#include <CLI/CLI.hpp>

#include "proto/model.pb.h"

namespace caravan {

// The flags that say how to migrate: --mode, --commit, --bandwidth, --max-stall, --timeout,
// --compress and --no-sharing. Parsing fills `options`, which must outlive it.
void add_migration_flags(CLI::App& command, api::MigrationOptions& options);

void add_bandwidth_flag(CLI::App& command, const std::function<void(uint64_t bits_per_s)>& set);
void add_max_stall_flag(CLI::App& command, const std::function<void(uint64_t)>& store_us);

}  // namespace caravan
