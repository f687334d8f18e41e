handoff_add_library(handoff_qemu_driver
  handoff_memory_convergence handoff_nbd handoff_supervisor absl::strings nlohmann_json::nlohmann_json PkgConfig::libvirt
  PkgConfig::mnl pugixml ZLIB::ZLIB)
handoff_add_protobuf_sources(handoff_qemu_driver)
