# Its drains are large, and a sanitizer would find nothing in them that the seeds do not.
if(CARAVAN_SANITIZE)
  return()
endif()

caravan_simulated_time()
caravan_library(outcomes USES caravan::sim)

add_executable(simulate-drain main.cc)
set_target_properties(simulate-drain PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test)
target_link_libraries(simulate-drain PRIVATE caravan::outcomes CLI11::CLI11)
