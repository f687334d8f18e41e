handoff_add_test_program(stub_fleet handoff_controller_catalog handoff_controller_etcd handoff_controller_state
                         handoff_daemon handoff_production_guards CLI11::CLI11 nlohmann_json::nlohmann_json)
target_sources(stub_fleet PRIVATE fleet_model.cc stub_host.cc stub_server.cc)
