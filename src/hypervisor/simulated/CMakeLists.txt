caravan_library(simulated
  USES caravan::hypervisor caravan::abi spdlog::spdlog
  TEST_USES caravan::guest)
