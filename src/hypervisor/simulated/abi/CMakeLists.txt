caravan_library(abi USES caravan::base)
