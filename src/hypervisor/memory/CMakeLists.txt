caravan_library(memory USES caravan::base)
