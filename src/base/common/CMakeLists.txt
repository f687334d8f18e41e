handoff_add_library(handoff_common Boost::headers fmt::fmt tl::expected Threads::Threads)
target_link_libraries(handoff_common PRIVATE spdlog::spdlog)

add_subdirectory(production_guards)
