caravan_library(guest USES caravan::abi caravan::scenario)
target_compile_options(caravan_guest PRIVATE -ffp-contract=off)  # As in src/hypervisor/simulated/scenario.

add_executable(caravan-guest main.cc)
target_link_libraries(caravan-guest PRIVATE CLI11::CLI11)
if(CARAVAN_SANITIZE)
  target_link_libraries(caravan-guest PRIVATE caravan::guest)
else()
  # A machine runs thousands of guests, and some thirty shared libraries would be most of each one's
  # start-up time and memory. Our libraries are named by file, to leave their shared ones behind.
  pkg_check_modules(statusor REQUIRED absl_statusor)
  target_sources(caravan-guest PRIVATE static/missing_parts.cc)
  add_dependencies(caravan-guest caravan_guest)
  target_link_libraries(caravan-guest PRIVATE
    caravan_options $<TARGET_FILE:caravan_guest> $<TARGET_FILE:caravan_scenario>
    $<TARGET_FILE:caravan_abi> $<TARGET_FILE:caravan_memory> $<TARGET_FILE:caravan_base>
    ${statusor_STATIC_LIBRARIES} xxhash)
  target_link_options(caravan-guest PRIVATE -static)
endif()

add_dependencies(guest_test caravan-guest)
target_compile_definitions(guest_test PRIVATE CARAVAN_GUEST="$<TARGET_FILE:caravan-guest>")
