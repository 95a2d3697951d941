caravan_library(accept USES caravan::base spdlog::spdlog)
