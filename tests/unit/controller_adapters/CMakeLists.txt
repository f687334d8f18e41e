# Debian's gRPC is not instrumented, so ThreadSanitizer reports races inside it.
if(NOT HANDOFF_SANITIZE MATCHES thread)
  handoff_add_test(controller_adapter_test handoff_cluster handoff_controller_etcd)
endif()
