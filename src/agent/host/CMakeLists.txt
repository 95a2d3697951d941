caravan_library(host FOLDERS ../disks ../drain ../migrations ../saves ../templates ../vms
  USES caravan::migration caravan::transport caravan::registry caravan::json caravan::agent_proto
       caravan::disk caravan::disks_proto caravan::plan caravan::save caravan::sha256 spdlog::spdlog)
