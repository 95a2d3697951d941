caravan_library(json
  USES absl::strings nlohmann_json::nlohmann_json protobuf::libprotobuf
  TEST_USES caravan::agent_proto)
