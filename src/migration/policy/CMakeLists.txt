caravan_library(policy USES caravan::base caravan::model_proto caravan::wire_proto)
