caravan_library(link USES caravan::transfer caravan::security OpenSSL::SSL PkgConfig::zstd)
