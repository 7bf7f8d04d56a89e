coldpage_add_module(format DEPENDENCIES coldpage_btree protobuf::libprotobuf-lite)
