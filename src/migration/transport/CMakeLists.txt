caravan_library(transport USES caravan::transfer caravan::security OpenSSL::SSL PkgConfig::zstd)

if(CMAKE_SYSTEM_PROCESSOR STREQUAL "x86_64")
  find_library(IPSEC_MB IPSec_MB REQUIRED)
  target_link_libraries(caravan_transport PUBLIC ${IPSEC_MB})
endif()
