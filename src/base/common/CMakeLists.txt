handoff_add_library(handoff_common Boost::headers fmt::fmt tl::expected Threads::Threads)
target_link_libraries(handoff_common PRIVATE spdlog::spdlog)

add_library(handoff_production_guards OBJECT production_guards/production_guards.cc)
target_include_directories(handoff_production_guards PRIVATE ${PROJECT_SOURCE_DIR}/src)
