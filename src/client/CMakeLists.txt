caravan_library(client
  USES caravan::agent_proto caravan::registry caravan::scenario caravan::security
       nlohmann_json::nlohmann_json)
