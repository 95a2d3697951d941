cmake_minimum_required(VERSION 3.25)
project(caravan VERSION 0.3.0 LANGUAGES C CXX)

include(cmake/Toolchain.cmake)
include(cmake/Dependencies.cmake)
include(cmake/Targets.cmake)
enable_testing()

if(CARAVAN_SANITIZE STREQUAL "thread")
  add_subdirectory(tests/tsan)
endif()

add_subdirectory(proto)

# One library a folder. Each may use only those listed above it.
foreach(folder
    base base/accept base/json base/http base/sha256
    security
    hypervisor/memory hypervisor/disk hypervisor
    hypervisor/process/abi hypervisor/process
    hypervisor/simulated/scenario hypervisor/simulated/guest hypervisor/simulated
    hypervisor/qemu/abi hypervisor/qemu/shim hypervisor/qemu/keeper hypervisor/qemu
    migration/evidence registry
    plan
    migration/protocol migration/transfer migration/policy migration/transport migration
    migration/save
    agent/web agent/host agent/daemon
    member
    control/client control/placement control/roll
    lab/cluster lab/bench
    cli)
  add_subdirectory(src/${folder})
endforeach()
add_compile_definitions(CARAVAN_TEST)  # For the folders below. See src/base/mutex.h.
add_subdirectory(tests/explore)  # First, since ctest starts tests in this order, and these are long.
add_subdirectory(tests/boundary)
add_subdirectory(tests/fuzz)
add_subdirectory(tests/hollow)
add_subdirectory(tests/sim)
add_subdirectory(tests/outcomes)
