caravan_library(qemu_abi USES caravan::abi caravan::disk)
