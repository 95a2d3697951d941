caravan_library(disk USES caravan::sha256)
