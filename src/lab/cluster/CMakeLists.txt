caravan_library(cluster USES caravan::client caravan::member)
