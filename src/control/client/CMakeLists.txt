caravan_library(client
  USES caravan::agent_proto caravan::plan caravan::registry caravan::scenario caravan::security)
