# Makes dependencies point one way: no library links itself, even indirectly, and a library's files include
# only headers of the libraries that it links.

# Sets `variable` to the project's libraries that `library` links, directly or indirectly.
function(handoff_list_dependencies variable library)
  get_property(libraries GLOBAL PROPERTY HANDOFF_LIBRARIES)
  set(dependencies "")
  get_target_property(pending ${library} LINK_LIBRARIES)
  while(pending)
    list(POP_FRONT pending candidate)
    if(candidate IN_LIST libraries AND NOT candidate IN_LIST dependencies)
      list(APPEND dependencies ${candidate})
      get_property(linked TARGET ${candidate} PROPERTY LINK_LIBRARIES)
      list(APPEND pending ${linked})
    endif()
  endwhile()
  set(${variable} ${dependencies} PARENT_SCOPE)
endfunction()

# Call it after the last handoff_add_library. It adds a build step that runs check_includes.cmake.
function(handoff_enforce_layering)
  get_property(libraries GLOBAL PROPERTY HANDOFF_LIBRARIES)
  set(graph "set(libraries \"${libraries}\")\n")
  foreach(library ${libraries})
    handoff_list_dependencies(dependencies ${library})
    if(library IN_LIST dependencies)
      message(SEND_ERROR "${library} is part of a dependency cycle")
    endif()
    get_target_property(directory ${library} SOURCE_DIR)
    get_target_property(sources ${library} SOURCES)
    list(FILTER sources EXCLUDE REGEX "\\.pb\\.(cc|h)$")
    list(APPEND all_sources ${sources})
    string(APPEND graph "set(\"owner_${directory}\" ${library})\n" "set(sources_${library} \"${sources}\")\n"
                        "set(visible_${library} \"${library};${dependencies}\")\n")
  endforeach()
  set(graph_path ${PROJECT_BINARY_DIR}/library_graph.cmake)
  set(script_path ${PROJECT_SOURCE_DIR}/cmake/check_includes.cmake)
  file(GENERATE OUTPUT ${graph_path} CONTENT "${graph}")
  add_custom_command(OUTPUT layering.stamp DEPENDS ${all_sources} ${graph_path} ${script_path}
    COMMAND ${CMAKE_COMMAND} -DROOT_DIRECTORY=${PROJECT_SOURCE_DIR} -DGRAPH_PATH=${graph_path} -P ${script_path}
    COMMAND ${CMAKE_COMMAND} -E touch layering.stamp
    COMMENT "Checking the direction of includes" VERBATIM)
  add_custom_target(layering ALL DEPENDS layering.stamp)
  add_dependencies(programs layering)
endfunction()
