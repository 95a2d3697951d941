caravan_library(base USES absl::status absl::statusor fmt::fmt PkgConfig::xxhash Threads::Threads)
