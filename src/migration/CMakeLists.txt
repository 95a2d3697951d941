caravan_library(migration FOLDERS loan
  USES caravan::evidence caravan::policy caravan::protocol caravan::transfer spdlog::spdlog)
