handoff_add_library(handoff_rpc handoff_io protobuf::libprotobuf)
