handoff_add_library(handoff_memory handoff_common)
target_link_libraries(handoff_memory PRIVATE OpenSSL::Crypto PkgConfig::isal PkgConfig::liblz4)
