caravan_library(vm USES caravan::memory)
