caravan_library(plan USES caravan::base caravan::agent_proto caravan::fleet_proto)
