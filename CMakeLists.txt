cmake_minimum_required(VERSION 3.25)
project(caravan VERSION 0.1.0 LANGUAGES C CXX)

include(cmake/Toolchain.cmake)
include(cmake/Dependencies.cmake)
include(cmake/Targets.cmake)
enable_testing()

add_subdirectory(proto)

# One target a folder. Each may use only those listed above it.
add_subdirectory(src/base)
add_subdirectory(src/abi)
add_subdirectory(src/scenario)
add_subdirectory(src/guest)
add_subdirectory(src/security)
add_subdirectory(src/registry)
add_subdirectory(src/client)
add_subdirectory(src/cluster)
add_subdirectory(src/bench)
if(TARGET caravan::agent)
  add_subdirectory(src/cli)
endif()
