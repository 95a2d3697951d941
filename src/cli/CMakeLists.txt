caravan_library(cli FOLDERS views
  USES caravan::daemon caravan::bench caravan::roll caravan::member caravan::qemu_abi
       absl::strings CLI11::CLI11)

add_executable(caravan main.cc)
target_link_libraries(caravan PRIVATE caravan::cli)
add_dependencies(caravan caravan-keeper)
add_dependencies(cli_test caravan caravan-guest)
add_dependencies(cluster_test caravan)
