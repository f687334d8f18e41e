# The guest has no shared libraries, and the sanitizers do not support static linking.
add_executable(handoff-verifier main.cc block_file.cc verifier.cc)
target_include_directories(handoff-verifier PRIVATE ${PROJECT_SOURCE_DIR})
target_compile_options(handoff-verifier PRIVATE -O2 -fno-sanitize=all)
target_link_options(handoff-verifier PRIVATE -static -s -fno-sanitize=all)
set_target_properties(handoff-verifier PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
add_dependencies(programs handoff-verifier)
install(TARGETS handoff-verifier)

configure_file(build-guest.sh ${PROJECT_BINARY_DIR}/bin/handoff-build-guest COPYONLY)
install(PROGRAMS build-guest.sh TYPE BIN RENAME handoff-build-guest)
