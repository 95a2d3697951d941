caravan_proto(member GRPC)
caravan_library(member USES caravan::web caravan::member_proto)
