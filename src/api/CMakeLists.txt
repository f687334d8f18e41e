handoff_add_library(handoff_api handoff_protocol handoff_runtime gRPC::grpc++)
handoff_add_protobuf_sources(handoff_api GRPC)
