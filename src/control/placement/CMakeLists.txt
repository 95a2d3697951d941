caravan_library(placement USES caravan::client caravan::fleet_proto caravan::json)
