caravan_library(transfer USES caravan::hypervisor caravan::wire_proto PkgConfig::zstd)
