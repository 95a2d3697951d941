# The guest program uses this library too. It calls nothing in scenario.cc, so toml++ stays out.
caravan_library(scenario USES caravan::base tomlplusplus::tomlplusplus)

# A guest's steps must come out the same on processors with and without fused multiply-add.
target_compile_options(caravan_scenario PRIVATE -ffp-contract=off)
