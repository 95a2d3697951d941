caravan_proto(save_file)
caravan_library(save USES caravan::transport caravan::save_file_proto)
