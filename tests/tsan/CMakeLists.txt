add_library(caravan_tsan_runtime OBJECT runtime.cc)
target_link_libraries(caravan_options INTERFACE
  $<TARGET_OBJECTS:caravan_tsan_runtime> caravan_tsan_runtime
  -Wl,--push-state,--no-as-needed absl::synchronization -Wl,--pop-state)
target_link_options(caravan_options INTERFACE
  -rdynamic -Wl,--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map)

caravan_test(tsan_test SOURCES runtime_test.cc USES caravan::security caravan::agent_proto)
