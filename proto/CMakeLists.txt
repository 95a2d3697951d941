caravan_proto(model)
caravan_proto(agent GRPC USES caravan::model_proto)
caravan_proto(records USES caravan::model_proto)
caravan_proto(wire)
