caravan_library(kinds USES caravan::disk caravan::qemu caravan::simulated)
