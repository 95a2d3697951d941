caravan_library(client
  USES caravan::agent_proto caravan::registry caravan::scenario caravan::security)
