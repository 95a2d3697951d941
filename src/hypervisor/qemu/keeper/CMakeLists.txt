caravan_library(keeper USES caravan::disk caravan::qemu_abi nlohmann_json::nlohmann_json)

add_executable(caravan-keeper main.cc)
target_link_libraries(caravan-keeper PRIVATE caravan::keeper CLI11::CLI11)
add_dependencies(caravan-keeper caravan-shim)
