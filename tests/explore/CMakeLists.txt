# It has one thread and no pointers to get wrong, so a sanitizer would only make it slow.
if(CARAVAN_SANITIZE)
  return()
endif()

caravan_simulated_time()
caravan_test(explore_test
  SOURCES explore_test.cc client.cc etcd.cc fingerprint.cc host_steps.cc judge.cc power_cuts.cc
    registry_steps.cc standstill_test.cc successors.cc world.cc
  USES caravan::protocol absl::flat_hash_map)
target_include_directories(explore_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
