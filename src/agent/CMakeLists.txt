caravan_library(agent
  USES caravan::migration caravan::link caravan::registry caravan::agent_proto spdlog::spdlog)
