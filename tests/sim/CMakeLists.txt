# The simulator has one thread, so the thread sanitizer would have nothing to find in it.
if(CARAVAN_SANITIZE STREQUAL "thread")
  return()
endif()

caravan_simulated_time()
find_package(Boost REQUIRED COMPONENTS context)
caravan_library(sim USES caravan::host caravan::simulated caravan::guest Boost::context)
target_include_directories(caravan_sim PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_options(caravan_sim INTERFACE
  LINKER:--wrap=_ZN7caravan10FrameStore7releaseENS_7FrameIdE)  # See table_watch.h.

add_executable(simulate main.cc)
set_target_properties(simulate PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test)
target_link_libraries(simulate PRIVATE caravan::sim CLI11::CLI11)

# A seed takes some 20 ms, and ten times that under the address sanitizer. About one in seven
# restores etcd, and is held to fewer promises from then on.
if(CARAVAN_SANITIZE)
  add_test(NAME Simulation.EveryPromiseHolds COMMAND simulate --seeds 500)
  add_test(NAME Simulation.APlannerCanCostOnlyTime COMMAND simulate --seeds 50 --random-planner)
  add_test(NAME Simulation.ASaveResumesOnce COMMAND simulate --seeds 100 --saves)
else()
  add_test(NAME Simulation.EveryPromiseHolds COMMAND simulate --seeds 12000 --all-paths)
  add_test(NAME Simulation.APlannerCanCostOnlyTime COMMAND simulate --seeds 1800 --random-planner)
  add_test(NAME Simulation.ASaveResumesOnce COMMAND simulate --seeds 2000 --saves)
endif()
# Each uses every core, but need not have them to itself.
set_tests_properties(Simulation.EveryPromiseHolds Simulation.APlannerCanCostOnlyTime
  Simulation.ASaveResumesOnce PROPERTIES COST 1000 TIMEOUT ${caravan_test_timeout})

# Two runs of the program, so that nothing may hang on addresses, the real time or the other seeds.
add_test(NAME Simulation.ASeedReplaysExactly COMMAND sh -c
  [[first=$("$0" --seeds 50 --jobs 1) && test "$first" = "$("$0" --seeds 50 --jobs 2)"]]
  $<TARGET_FILE:simulate>)

add_test(NAME Simulation.MutantsStillApply COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/mutants/run.py --check)
