caravan_library(abi USES caravan::memory)
