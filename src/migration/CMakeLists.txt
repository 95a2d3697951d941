caravan_library(migration USES caravan::policy caravan::protocol caravan::transfer spdlog::spdlog)
