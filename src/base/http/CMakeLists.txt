caravan_library(http USES caravan::accept OpenSSL::SSL PkgConfig::httplib)
