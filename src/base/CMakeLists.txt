caravan_library(base
  USES absl::cleanup absl::cord absl::status absl::statusor absl::strings fmt::fmt
       PkgConfig::xxhash Threads::Threads)
set_source_files_properties(release.cc
  PROPERTIES COMPILE_DEFINITIONS CARAVAN_VERSION="${PROJECT_VERSION}")
