# The guest has no shared libraries, and the sanitizers do not support static linking.
function(handoff_add_guest_program name)
  add_executable(${name} block_file.cc memory_load.cc ${ARGN})
  target_include_directories(${name} PRIVATE ${PROJECT_SOURCE_DIR})
  target_compile_options(${name} PRIVATE -O2 -fno-sanitize=all)
  # Replaces the inherited options, which name a shared library.
  set_property(TARGET ${name} PROPERTY LINK_OPTIONS -fuse-ld=lld -static -s)
  set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
  add_dependencies(programs ${name})
endfunction()

handoff_add_guest_program(handoff-guest-load load_main.cc file_memory.cc)
handoff_add_guest_program(handoff-verifier main.cc verifier.cc)
install(TARGETS handoff-verifier)

foreach(name build-guest select-accelerator)
  configure_file(${name}.sh ${PROJECT_BINARY_DIR}/bin/handoff-${name} COPYONLY)
  if(HANDOFF_BUILD_TESTS)
    file(MAKE_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)
    file(CREATE_LINK ../bin/handoff-${name} ${PROJECT_BINARY_DIR}/test-bin/handoff-${name} SYMBOLIC)
  endif()
  install(PROGRAMS ${name}.sh TYPE BIN RENAME handoff-${name})
endforeach()

foreach(name unpack-qemu10 run-with-bridge)
  configure_file(${PROJECT_SOURCE_DIR}/scripts/${name}.sh ${PROJECT_BINARY_DIR}/bin/handoff-${name} COPYONLY)
  install(PROGRAMS ${PROJECT_BINARY_DIR}/bin/handoff-${name} TYPE BIN)
endforeach()
