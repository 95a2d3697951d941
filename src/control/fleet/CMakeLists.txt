caravan_library(fleet USES caravan::client caravan::fleet_proto caravan::json absl::time)
