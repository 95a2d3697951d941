caravan_library(migration USES caravan::policy)
