caravan_library(host FOLDERS ../migrations ../saves ../templates ../vms
  USES caravan::migration caravan::transport caravan::registry caravan::json caravan::agent_proto
       caravan::save caravan::sha256 spdlog::spdlog)
