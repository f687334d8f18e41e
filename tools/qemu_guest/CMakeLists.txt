# The guest has no shared libraries, and the sanitizers do not support static linking.
add_executable(handoff-verifier main.cc block_file.cc verifier.cc)
target_include_directories(handoff-verifier PRIVATE ${PROJECT_SOURCE_DIR})
target_compile_options(handoff-verifier PRIVATE -O2 -fno-sanitize=all)
# Replaces the inherited options, which name a shared library.
set_property(TARGET handoff-verifier PROPERTY LINK_OPTIONS -fuse-ld=lld -static -s)
set_target_properties(handoff-verifier PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
add_dependencies(programs handoff-verifier)
install(TARGETS handoff-verifier)

configure_file(build-guest.sh ${PROJECT_BINARY_DIR}/bin/handoff-build-guest COPYONLY)
if(HANDOFF_BUILD_TESTS)
  file(MAKE_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)
  file(CREATE_LINK ../bin/handoff-build-guest ${PROJECT_BINARY_DIR}/test-bin/handoff-build-guest SYMBOLIC)
endif()
install(PROGRAMS build-guest.sh TYPE BIN RENAME handoff-build-guest)

configure_file(${PROJECT_SOURCE_DIR}/scripts/unpack-qemu10.sh ${PROJECT_BINARY_DIR}/bin/handoff-unpack-qemu10 COPYONLY)
install(PROGRAMS ${PROJECT_BINARY_DIR}/bin/handoff-unpack-qemu10 TYPE BIN)
