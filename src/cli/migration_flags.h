#pragma once

#include <CLI/CLI.hpp>

#include "proto/model.pb.h"

namespace caravan {

// The flags that say how to migrate: --mode, --commit, --bandwidth, --max-stall, --timeout,
// --compress and --no-sharing. Parsing fills `options`, which must outlive it.
void add_migration_flags(CLI::App& command, api::MigrationOptions& options);

}  // namespace caravan
