add_executable(hollow main.cc hollow_agent.cc hollow_host.cc ../boundary/heap_guest.cc)
set_target_properties(hollow PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test)
target_include_directories(hollow PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(hollow PRIVATE caravan::daemon CLI11::CLI11)
