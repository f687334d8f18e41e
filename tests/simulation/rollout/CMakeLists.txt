handoff_add_library(handoff_rollout_simulation handoff_controller_drain handoff_rollout handoff_simulator)
handoff_add_test_program(rollout_simulation handoff_rollout_simulation handoff_removable_guards CLI11::CLI11)

add_test(NAME rollout_simulation COMMAND rollout_simulation --hosts 60 --wave-size 6 --step 10s --max-moves 1.3)
set_tests_properties(rollout_simulation PROPERTIES LABELS rollout_simulation_test TIMEOUT ${HANDOFF_TEST_TIMEOUT})
