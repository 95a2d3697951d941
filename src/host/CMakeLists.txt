caravan_library(host
  USES caravan::migration caravan::link caravan::registry caravan::json caravan::agent_proto
       spdlog::spdlog)
