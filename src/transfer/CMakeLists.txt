caravan_library(transfer USES caravan::vm caravan::wire_proto)
