handoff_add_test(file_systems_test handoff_engine handoff_test_index handoff_simulator handoff_runtime)
target_sources(file_systems_test PRIVATE ../../unit/engine/engine_fixture.cc ../../unit/engine/log_model.cc)
