caravan_library(migration
  USES caravan::policy caravan::prepared caravan::protocol caravan::transfer spdlog::spdlog)
