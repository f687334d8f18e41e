handoff_add_library(handoff_qemu_driver
<<<<<<< released
  handoff_protocol handoff_supervisor absl::strings nlohmann_json::nlohmann_json PkgConfig::mnl)
||||||| 3101ec1
  handoff_protocol handoff_supervisor absl::strings nlohmann_json::nlohmann_json)
=======
  handoff_memory_convergence handoff_nbd handoff_supervisor absl::strings nlohmann_json::nlohmann_json PkgConfig::libvirt
  pugixml ZLIB::ZLIB)
>>>>>>> f59c5a9
handoff_add_protobuf_sources(handoff_qemu_driver)
