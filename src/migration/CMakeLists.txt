caravan_library(migration USES caravan::transfer caravan::model_proto)
