handoff_add_test(bench_test handoff_bench handoff_simulator)
target_compile_definitions(bench_test PRIVATE SCENARIO_DIRECTORY="${PROJECT_SOURCE_DIR}/scenarios")
