caravan_library(host FOLDERS ../migrations ../templates ../vms
  USES caravan::migration caravan::transport caravan::registry caravan::json caravan::agent_proto
       caravan::sha256 spdlog::spdlog)
