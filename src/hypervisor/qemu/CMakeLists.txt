caravan_library(qemu USES caravan::process caravan::qemu_abi)
