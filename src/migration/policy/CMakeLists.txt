caravan_library(policy USES caravan::protocol caravan::transfer caravan::model_proto)
