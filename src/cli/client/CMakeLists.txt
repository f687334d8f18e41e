handoff_add_library(handoff_client handoff_api handoff_config handoff_nbd handoff_runtime nlohmann_json::nlohmann_json)
target_link_libraries(handoff_client PRIVATE tomlplusplus::tomlplusplus PkgConfig::libzstd ZLIB::ZLIB)
