handoff_add_test(qemu_guest_test handoff_common)
target_sources(qemu_guest_test PRIVATE
  ${PROJECT_SOURCE_DIR}/tools/qemu_guest/block_file.cc ${PROJECT_SOURCE_DIR}/tools/qemu_guest/verifier.cc)
