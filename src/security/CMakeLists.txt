handoff_add_library(handoff_security handoff_io OpenSSL::SSL)
