caravan_library(base
  USES absl::cleanup absl::cord absl::status absl::statusor absl::strings fmt::fmt
       PkgConfig::xxhash Threads::Threads)
