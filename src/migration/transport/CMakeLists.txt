caravan_library(transport USES caravan::transfer caravan::security OpenSSL::SSL PkgConfig::zstd)
