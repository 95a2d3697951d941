caravan_library(hypervisor USES caravan::memory)
