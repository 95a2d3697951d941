caravan_library(evidence USES caravan::model_proto)
