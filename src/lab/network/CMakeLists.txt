caravan_library(network USES caravan::base ${SLIRP})
