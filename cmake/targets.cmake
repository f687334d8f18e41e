# Adds every child of `parent` that has a CMakeLists.txt.
function(handoff_add_subdirectories parent)
  file(GLOB list_files CONFIGURE_DEPENDS ${CMAKE_CURRENT_SOURCE_DIR}/${parent}/*/CMakeLists.txt)
  foreach(list_file ${list_files})
    get_filename_component(directory ${list_file} DIRECTORY)
    add_subdirectory(${directory})
  endforeach()
endfunction()

# Sets `variable` to the files that match the patterns ARGN in the current directory, and in its
# subdirectories that have no CMakeLists.txt.
function(handoff_list_files variable)
  file(GLOB_RECURSE paths CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} ${ARGN})
  file(GLOB list_files RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} */CMakeLists.txt)
  foreach(list_file ${list_files})
    get_filename_component(directory ${list_file} DIRECTORY)
    list(FILTER paths EXCLUDE REGEX "^${directory}/")
  endforeach()
  list(TRANSFORM paths PREPEND ${CMAKE_CURRENT_SOURCE_DIR}/)
  set(${variable} ${paths} PARENT_SCOPE)
endfunction()

# Static library of the .cc files that handoff_list_files finds, except main.cc. ARGN: libraries to link.
function(handoff_add_library name)
  handoff_list_files(sources *.cc *.h)
  set_property(GLOBAL APPEND PROPERTY HANDOFF_LIBRARIES ${name})
  list(FILTER sources EXCLUDE REGEX "/main\\.cc$")
  add_library(${name} STATIC ${sources})
  # A library may have only headers.
  set_target_properties(${name} PROPERTIES LINKER_LANGUAGE CXX)
  target_include_directories(${name} PUBLIC ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR})
  target_link_libraries(${name} PUBLIC ${ARGN})
endfunction()

# Everything in bin/.
add_custom_target(programs)

# Builds main.cc into bin/<name>, and into test-bin/<name> with removable guards (base/common/guards.h).
function(handoff_add_program name)
  add_library(${name}-main OBJECT main.cc)
  target_link_libraries(${name}-main PUBLIC ${ARGN})
  add_executable(${name})
  target_link_libraries(${name} PRIVATE ${name}-main handoff_production_guards)
  set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
  install(TARGETS ${name})
  add_dependencies(programs ${name})
  if(HANDOFF_BUILD_TESTS)
    add_executable(${name}-test-build)
    target_link_libraries(${name}-test-build PRIVATE ${name}-main handoff_removable_guards)
    set_target_properties(${name}-test-build PROPERTIES
      OUTPUT_NAME ${name} RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)
  endif()
endfunction()

# Builds main.cc into test-bin/<name>. ARGN: libraries to link.
function(handoff_add_test_program name)
  add_executable(${name} main.cc)
  target_link_libraries(${name} PRIVATE ${ARGN})
  set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)
endfunction()

# Seconds for each test. Sanitizers make the simulations eight times slower.
if(HANDOFF_SANITIZE)
  set(HANDOFF_TEST_TIMEOUT 3600)
else()
  set(HANDOFF_TEST_TIMEOUT 900)
endif()

# GoogleTest program of the current directory's .cc files. ARGN: libraries to link.
function(handoff_add_test name)
  file(GLOB sources CONFIGURE_DEPENDS *.cc)
  add_executable(${name} ${sources})
  target_link_libraries(${name} PRIVATE ${ARGN} handoff_removable_guards GTest::gmock GTest::gtest_main)
  # As one unit, the largest program would compile for longer than the rest of a sanitizer's build.
  set_target_properties(${name} PROPERTIES
    RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin UNITY_BUILD_BATCH_SIZE 8)
  gtest_discover_tests(${name} DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60
    PROPERTIES LABELS ${name} TIMEOUT ${HANDOFF_TEST_TIMEOUT})
endfunction()

# Compiles the .proto files that handoff_list_files finds into `target`. Import and include paths are relative
# to src/. With the argument GRPC, service stubs are generated too.
function(handoff_add_protobuf_sources target)
  set(output_directory ${PROJECT_BINARY_DIR}/generated)
  file(MAKE_DIRECTORY ${output_directory})
  file(GLOB_RECURSE all_protos CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/src/*.proto)
  handoff_list_files(protos *.proto)
  foreach(proto ${protos})
    file(RELATIVE_PATH proto ${PROJECT_SOURCE_DIR}/src ${proto})
    string(REGEX REPLACE "\\.proto$" "" stem ${output_directory}/${proto})
    set(outputs ${stem}.pb.cc ${stem}.pb.h)
    set(arguments --cpp_out=${output_directory})
    if(GRPC IN_LIST ARGN)
      list(APPEND outputs ${stem}.grpc.pb.cc ${stem}.grpc.pb.h)
      list(APPEND arguments --grpc_out=${output_directory}
           --plugin=protoc-gen-grpc=$<TARGET_FILE:gRPC::grpc_cpp_plugin>)
    endif()
    add_custom_command(OUTPUT ${outputs} DEPENDS ${all_protos}
      COMMAND protobuf::protoc -I${PROJECT_SOURCE_DIR}/src ${arguments} ${proto})
    target_sources(${target} PRIVATE ${outputs})
    set_source_files_properties(${outputs} PROPERTIES COMPILE_OPTIONS -w)
  endforeach()
  target_include_directories(${target} SYSTEM PUBLIC ${output_directory})
endfunction()
