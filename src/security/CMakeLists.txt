caravan_library(security
  USES caravan::base OpenSSL::SSL PkgConfig::grpc
  TEST_USES caravan::agent_proto)
