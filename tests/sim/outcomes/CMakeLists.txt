caravan_library(outcomes USES caravan::sim)

add_executable(simulate-drain main.cc)
set_target_properties(simulate-drain PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test)
target_link_libraries(simulate-drain PRIVATE caravan::outcomes CLI11::CLI11)
