caravan_library(client
  USES caravan::agent_proto caravan::disk caravan::plan caravan::registry caravan::scenario caravan::security)
