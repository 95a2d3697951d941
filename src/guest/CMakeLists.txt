caravan_library(guest USES caravan::abi caravan::scenario)
target_compile_options(caravan_guest PRIVATE -ffp-contract=off)  # As in src/scenario.

add_executable(caravan-guest main.cc)
target_link_libraries(caravan-guest PRIVATE caravan::guest CLI11::CLI11)

add_dependencies(guest_test caravan-guest)
target_compile_definitions(guest_test PRIVATE CARAVAN_GUEST="$<TARGET_FILE:caravan-guest>")
