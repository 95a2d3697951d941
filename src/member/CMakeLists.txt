caravan_proto(member GRPC)
caravan_proto(joining GRPC)
caravan_library(member USES caravan::web caravan::member_proto caravan::joining_proto)
