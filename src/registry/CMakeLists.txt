caravan_proto(etcd)
caravan_proto(generation USES caravan::records_proto)
caravan_proto(inventory USES caravan::records_proto)
caravan_proto(calls GRPC USES caravan::generation_proto caravan::inventory_proto)
caravan_proto(store GRPC)
caravan_library(registry FOLDERS calls records recovery store upgrade
  USES caravan::evidence caravan::security caravan::etcd_proto caravan::store_proto caravan::calls_proto
       caravan::fleet_proto)
