caravan_library(agent USES caravan::host caravan::web ${GRPC_REFLECTION} PkgConfig::prometheus)
target_compile_definitions(caravan_agent PUBLIC CARAVAN_VERSION="${PROJECT_VERSION}")
