caravan_library(agent
  USES caravan::migration caravan::link caravan::registry caravan::web caravan::agent_proto
       ${GRPC_REFLECTION} PkgConfig::prometheus spdlog::spdlog)
target_compile_definitions(caravan_agent PUBLIC CARAVAN_VERSION="${PROJECT_VERSION}")
