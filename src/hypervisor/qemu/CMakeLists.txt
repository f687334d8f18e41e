handoff_add_library(handoff_qemu_driver
  handoff_protocol handoff_uring absl::strings nlohmann_json::nlohmann_json OpenSSL::Crypto)
handoff_add_protobuf_sources(handoff_qemu_driver)
