caravan_library(plan USES caravan::drain_proto caravan::registry)
