caravan_library(protocol USES caravan::base)
