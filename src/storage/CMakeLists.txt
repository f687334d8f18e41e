handoff_add_subdirectories(.)

<<<<<<< released
handoff_add_library(handoff_storage handoff_engine handoff_protocol handoff_rpc handoff_uring)
||||||| 3101ec1
handoff_add_library(handoff_storage handoff_engine handoff_protocol handoff_rpc)
=======
handoff_add_library(handoff_storage handoff_emulation handoff_engine handoff_protocol handoff_flow handoff_rpc)
>>>>>>> f59c5a9
handoff_add_protobuf_sources(handoff_storage)
handoff_add_program(handoff-storage handoff_storage handoff_daemon)
