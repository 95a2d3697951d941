caravan_library(transfer USES caravan::hypervisor caravan::wire_proto absl::flat_hash_map
  PkgConfig::zstd)
