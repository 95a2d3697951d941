caravan_library(memory USES caravan::abi)
