caravan_library(migration FOLDERS loan
  USES caravan::policy caravan::protocol caravan::transfer spdlog::spdlog)
