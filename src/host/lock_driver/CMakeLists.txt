# libvirtd loads it, and provides virReportErrorHelper and virThreadJobGet.
add_library(handoff_lock_driver MODULE lock_driver.cc)
target_include_directories(handoff_lock_driver PRIVATE ${PROJECT_SOURCE_DIR}/src)
target_link_libraries(handoff_lock_driver PRIVATE pugixml)
# libvirtd has no sanitizer's runtime.
target_compile_options(handoff_lock_driver PRIVATE -fno-sanitize=all)
target_link_options(handoff_lock_driver PRIVATE -fno-sanitize=all)
set_target_properties(handoff_lock_driver PROPERTIES
  PREFIX "" OUTPUT_NAME handoff LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lock-driver)
install(TARGETS handoff_lock_driver DESTINATION lib/${CMAKE_LIBRARY_ARCHITECTURE}/libvirt/lock-driver
        COMPONENT libvirt EXCLUDE_FROM_ALL)
add_dependencies(programs handoff_lock_driver)
