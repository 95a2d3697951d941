caravan_library(migration USES caravan::protocol caravan::transfer caravan::model_proto)
