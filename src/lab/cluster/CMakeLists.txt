caravan_library(cluster USES caravan::client)
