caravan_library(client
  USES caravan::agent_proto caravan::registry caravan::scenario caravan::security)
target_compile_definitions(caravan_client PRIVATE CARAVAN_VERSION="${PROJECT_VERSION}")
