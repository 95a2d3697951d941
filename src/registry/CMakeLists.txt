caravan_proto(etcd)
caravan_library(registry USES caravan::security caravan::etcd_proto caravan::records_proto)
