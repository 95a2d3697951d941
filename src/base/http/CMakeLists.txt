caravan_library(http USES caravan::base PkgConfig::httplib)
