handoff_add_library(handoff_qemu_driver
  handoff_protocol handoff_supervisor absl::strings nlohmann_json::nlohmann_json PkgConfig::mnl)
handoff_add_protobuf_sources(handoff_qemu_driver)
