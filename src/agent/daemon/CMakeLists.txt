caravan_proto(rivals USES caravan::generation_proto)
caravan_library(daemon FOLDERS native reports
  USES caravan::host caravan::qemu caravan::simulated caravan::templates_proto caravan::web
       caravan::rivals_proto ${GRPC_REFLECTION} PkgConfig::prometheus)
target_compile_definitions(caravan_daemon PUBLIC CARAVAN_VERSION="${PROJECT_VERSION}")
