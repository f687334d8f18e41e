handoff_add_library(handoff_security handoff_uring OpenSSL::SSL)
target_link_libraries(handoff_security PRIVATE ${IPSEC_MB_LIBRARY})
# The library's old macro names, such as SHA1, collide with OpenSSL's functions.
target_compile_definitions(handoff_security PRIVATE NO_COMPAT_IMB_API_053)
