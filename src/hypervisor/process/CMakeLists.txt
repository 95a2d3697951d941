caravan_library(process USES caravan::hypervisor caravan::abi spdlog::spdlog)
