caravan_library(security
  USES caravan::accept OpenSSL::SSL PkgConfig::grpc protobuf::libprotobuf
  TEST_USES caravan::agent_proto)
